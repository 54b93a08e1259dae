/* The founding of an epoch, from Note [Epochs] in src/store/records/epochs.h.
 * Three bare folders of an earlier release hold one acknowledged record, on two of them. Any replica may crash
 * at any step. One at a time may lose its disk, or get its bare file back. Answers may be late, or lost.
 * The record must never be lost, and no two epochs may be founded that both keep a folder.
 * Defining a NO_... macro breaks one rule, and the search must then find a violation. */

#define NOBODY 3
#define NEXT(r) (((r) + 1) % 3)
#define LAST(r) (((r) + 2) % 3)
#define AT(r, peer) (3 * (r) + (peer))
#define SILENT 4   /* An answer is this, NOT_LIVE, UNSYNCED or an epoch. */
#define NOT_LIVE 5
#define UNSYNCED 6
#define IS_EPOCH(answer) ((answer) > 0 && (answer) < SILENT)

bit stored[3];
bit original[3];
byte synced[3];   /* The epoch on the disk, or 0. */
byte joined[3];   /* In memory. */
byte epochs;      /* Founded so far. */
byte founders[4]; /* For each epoch, whether one of its founders had the record. That is their digest. */
byte merged_from[3];
byte amnesiac = NOBODY;

byte answers[9];  /* To the round of questions in hand. */
bit had_record;   /* Those that replica 0 has had. */
byte met[3];      /* The peers whose present lives it has heard of. */

inline end_round(r) {
  answers[AT(r, NEXT(r))] = 0;
  answers[AT(r, LAST(r))] = 0;
  had_record = (r == 0 -> 0 : had_record)
}

inline restart(r) {
  joined[r] = synced[r];
  merged_from[r] = 0;
  end_round(r);
  met[NEXT(r)] = met[NEXT(r)] & ~(1 << r);
  met[LAST(r)] = met[LAST(r)] & ~(1 << r)
}

inline ask(r, peer) {
#ifndef NO_QUIET_ROUND
  if
  :: !(met[peer] & (1 << r)) -> end_round(peer)
  :: else
  fi;
#endif
  met[peer] = met[peer] | (1 << r);
#ifdef NO_JOINING_ONLY_THE_SYNCED
  answers[AT(r, peer)] = (joined[peer] -> joined[peer] : NOT_LIVE);
#else
  answers[AT(r, peer)] = (synced[peer] -> synced[peer] : (joined[peer] -> UNSYNCED : NOT_LIVE));
#endif
  had_record = had_record || (r == 0 && stored[peer])
}

inline join(r, epoch) {
#ifdef NO_LIST_OF_FOUNDERS
  stored[r] = 0;
#else
  stored[r] = stored[r] && founders[epoch];
#endif
  joined[r] = epoch;
  end_round(r)
}

inline merge(r, peer) {
  synced[r] = joined[r];
  stored[r] = stored[r] || stored[peer];
  merged_from[r] = merged_from[r] | (1 << peer);
  amnesiac = (amnesiac == r && merged_from[r] == 7 - (1 << r) -> NOBODY : amnesiac)
}

#ifdef NO_SINGLE_FOUNDER
#define MAY_FOUND(r) true
#else
#define MAY_FOUND(r) (r == 0)
#endif

#ifdef NO_MEETING_ALL_THREE
#define ALLOWS_FOUNDING(answer) ((answer) == NOT_LIVE || (answer) == SILENT)
#else
#define ALLOWS_FOUNDING(answer) ((answer) == NOT_LIVE)
#endif

#define FIRST answers[AT(_pid, NEXT(_pid))]
#define SECOND answers[AT(_pid, LAST(_pid))]
#define RIVALS(a, b) (synced[a] && synced[b] && synced[a] != synced[b])

active [3] proctype replica() {
  if
  :: _pid == 2 -> atomic {
       if
       :: original[0] = 1; original[1] = 1
       :: original[1] = 1; original[2] = 1
       fi;
       stored[0] = original[0]; stored[2] = original[2]; stored[1] = 1
     }
  :: else -> original[1] && stored[1]
  fi;
  do
  :: d_step { !joined[_pid] && !FIRST -> ask(_pid, NEXT(_pid)) }
  :: d_step { !joined[_pid] && !SECOND -> ask(_pid, LAST(_pid)) }
  :: d_step { !joined[_pid] && !FIRST -> FIRST = SILENT }
  :: d_step { !joined[_pid] && !SECOND -> SECOND = SILENT }
  :: d_step { FIRST && SECOND -> end_round(_pid) }
  :: d_step { IS_EPOCH(FIRST) && SECOND -> join(_pid, FIRST) }
  :: d_step { IS_EPOCH(SECOND) && FIRST -> join(_pid, SECOND) }
  :: d_step {
       MAY_FOUND(_pid) && epochs < 3 && ALLOWS_FOUNDING(FIRST) && ALLOWS_FOUNDING(SECOND) ->
       epochs++;
       founders[epochs] = had_record || stored[_pid] || _pid != 0;
       joined[_pid] = epochs;
       end_round(_pid)
     }
  :: d_step { synced[_pid] = joined[_pid] }
  :: d_step { joined[_pid] && joined[_pid] == joined[NEXT(_pid)] -> merge(_pid, NEXT(_pid)) }
  :: d_step { joined[_pid] && joined[_pid] == joined[LAST(_pid)] -> merge(_pid, LAST(_pid)) }
  :: d_step { restart(_pid) }
  :: atomic {
       amnesiac == NOBODY || amnesiac == _pid ->
       if
       :: stored[_pid] = 0
       :: stored[_pid] = original[_pid]
       fi;
       synced[_pid] = 0;
       amnesiac = _pid;
       restart(_pid)
     }
  :: assert((stored[0] || stored[1] || stored[2]) && !RIVALS(_pid, NEXT(_pid)))
  od
}
