/* Note [Handing over] in src/store/records/merger.h, for one removal. store.pml has the merges in detail, and the
 * second round of a write; here each is one step. By symmetry, the write's two replicas are 0 and 1.
 * Defining a NO_... macro breaks one rule, and the search must then find a violation. */

#define NOBODY 3
#define BIT(r) (1 << (r))
#define MERGED(r) (merged_from[r] == 7 - BIT(r))

#ifdef NO_REMOVALS_ON_MERGED
#define COUNTS true
#else
#define COUNTS (MERGED(0) && MERGED(1) || heir_of[0] || heir_of[1])
#endif

#ifdef NO_GIVER_MERGED
#define MAY_GIVE(r) (retired & BIT(r))
#elif defined NO_RETIRING
#define MAY_GIVE(r) MERGED(r)
#else
#define MAY_GIVE(r) ((retired & BIT(r)) && MERGED(r))
#endif

/* But for `amnesiac`, each byte is a set of replicas. */
byte stored;
byte synced; /* In this life. */
byte retired;
byte merged_from[3];
byte heir_of[3];
byte amnesiac = NOBODY;
bit acknowledged;

inline restart(r) {
  merged_from[r] = 0;
  heir_of[r] = 0;
  retired = retired & ~BIT(r);
  synced = synced & ~BIT(r)
}

inline copy(r, peer) {
  stored = stored | (stored & BIT(peer) -> BIT(r) : 0)
}

inline merge(r, peer) {
  copy(r, peer);
#ifndef NO_ENDING_THE_BEQUEST
  heir_of[peer] = heir_of[peer] & ~((retired & BIT(r)) && MERGED(r) -> 0 : BIT(r));
#endif
  merged_from[r] = merged_from[r] | BIT(peer);
  amnesiac = (amnesiac == r && MERGED(r) -> NOBODY : amnesiac)
}

inline inherit(r, peer) {
  MERGED(r) && MAY_GIVE(peer);
  copy(r, peer);
  heir_of[r] = heir_of[r] | BIT(peer)
}

active [3] proctype replica() {
  do
  :: d_step { merge(_pid, (_pid + 1) % 3) }
  :: d_step { merge(_pid, (_pid + 2) % 3) }
  :: d_step { inherit(_pid, (_pid + 1) % 3) }
  :: d_step { inherit(_pid, (_pid + 2) % 3) }
  :: d_step { restart(_pid) }
  :: retired = retired | BIT(_pid)
  :: d_step { amnesiac == NOBODY || amnesiac == _pid -> restart(_pid); stored = stored & ~BIT(_pid); amnesiac = _pid }
  :: stored = stored | BIT(_pid)
  :: d_step { (stored & ~retired & BIT(_pid)) && merged_from[_pid] -> synced = synced | BIT(_pid) }
  :: d_step { (synced & 3) == 3 && COUNTS -> acknowledged = 1 }
  :: assert(!acknowledged || !heir_of[_pid] || ((stored | retired) & BIT(_pid))) /* A retired one answers no read. */
  od
}
