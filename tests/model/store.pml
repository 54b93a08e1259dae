/* One record in the store of docs/store.md: a write, a later read, merges, and any number of restarts and lost
 * disks. With one record, an old disk, an empty one and a snapshot are the same.
 * Any message may be late or lost.
 * The record may be a job, a revocation or a tombstone: to admit a user, or to show a job, is to deny one of
 * those two. A replica whose disk is full may read a peer's log and leave the record out, and then serve: so
 * here a replica acknowledges and answers from its start.
 * By symmetry, the two acknowledgements that count come from replicas 0 and 1.
 * Defining a NO_... macro breaks one rule, and the search must then find a violation. */

#define NOBODY 3
#define BIT(r) (1 << (r))
#define MERGED(r) (merged_from[r] == 7 - BIT(r))

#ifdef NO_MAJORITY
#define QUORUM 1
#else
#define QUORUM 3
#endif

#ifdef NO_DENY_ONLY_WHEN_MERGED
#define MAY_DENY(r) true
#else
#define MAY_DENY(r) MERGED(r)
#endif

#ifdef NO_ADMIT_FROM_MAJORITY
#define ENOUGH_DENIALS(r) true
#else
#define ENOUGH_DENIALS(r) (denials != 0 && denials != BIT(r))
#endif

/* Each byte below is a set of replicas. */
bit stored[3];
byte merged_from[3];     /* In this life. */
byte amnesiac = NOBODY;  /* The one that has lost its disk, and not yet merged from both peers. */

byte replying[3];        /* The peers whose replies to a first merge are on their way. */
byte carrying[3];        /* Those of them that carry the record. */

byte undelivered = 7;    /* The write has yet to reach these. */
byte synced;             /* These have acknowledged it. */
byte restarted;          /* These have begun a new life since they acknowledged it. */
byte confirmed;
bit acknowledged;
byte denials;            /* These have told the read, which follows the write, that there is no record. */

inline restart(r) {
  merged_from[r] = 0;
  restarted = restarted | (synced & BIT(r));
#ifndef NO_ECHO
  replying[r] = 0;
  carrying[r] = 0;
#endif
}

/* A machine that is resumed from a snapshot with its memory finds a gap in its clock, and begins a new life as
 * after a lost disk. Without that rule it would go on in a life that it believes to be merged. */
inline go_back(r) {
#ifndef NO_LIFE_AFTER_GAP
  restart(r);
#endif
  stored[r] = 0
}

inline merge(r, peer) {
  if
  :: merged_from[r] & BIT(peer) -> stored[r] = stored[r] || stored[peer]
  :: !((merged_from[r] | replying[r]) & BIT(peer)) ->
     replying[r] = replying[r] | BIT(peer);
     carrying[r] = carrying[r] | (stored[peer] << (peer))
  :: else ->
     stored[r] = stored[r] || (carrying[r] & BIT(peer));
     merged_from[r] = merged_from[r] | BIT(peer);
     replying[r] = replying[r] & ~BIT(peer);
     carrying[r] = carrying[r] & ~BIT(peer);
     amnesiac = (amnesiac == r && MERGED(r) -> NOBODY : amnesiac)
  fi
}

inline leave_out(r, peer) {
  replying[r] = replying[r] & ~BIT(peer);
#ifdef NO_MERGED_ONLY_WHEN_WHOLE
  merged_from[r] = merged_from[r] | BIT(peer);
#endif
  carrying[r] = carrying[r] & ~BIT(peer)
}

inline acknowledge() {
  acknowledged = 1;
  synced = 0;
  restarted = 0;
  confirmed = 0
}

active [3] proctype replica() {
  do
  :: d_step { merge(_pid, (_pid + 1) % 3) }
  :: d_step { merge(_pid, (_pid + 2) % 3) }
  :: d_step { carrying[_pid] & BIT((_pid + 1) % 3) -> leave_out(_pid, (_pid + 1) % 3) }
  :: d_step { carrying[_pid] & BIT((_pid + 2) % 3) -> leave_out(_pid, (_pid + 2) % 3) }
  :: d_step { restart(_pid) }
  :: d_step {
       amnesiac == NOBODY || amnesiac == _pid ->
       go_back(_pid);
       amnesiac = _pid;
       assert(!acknowledged || stored[0] || stored[1] || stored[2])
     }
  :: d_step {
       undelivered & BIT(_pid) ->
       undelivered = undelivered & ~BIT(_pid);
       stored[_pid] = 1;
       synced = synced | (!acknowledged -> BIT(_pid) & QUORUM : 0)
     }
#ifdef NO_CONFIRM
  :: d_step { synced == QUORUM -> acknowledge() }
#else
  :: d_step { synced == QUORUM -> confirmed = confirmed | (BIT(_pid) & QUORUM & ~restarted) }
  :: d_step { confirmed == QUORUM -> acknowledge() }
#endif
  :: d_step {
       acknowledged && !stored[_pid] && MAY_DENY(_pid) ->
       assert(!ENOUGH_DENIALS(_pid));
       denials = BIT(_pid)
     }
  od
}
