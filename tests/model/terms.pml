/* Whole folders that are put back, from Note [Terms] in src/store/records/epochs.h.
 * The store begins just after all three folders were put back. Folders of the history that this abandoned are
 * still about, with the same term as those or a later one. One or two of them may take a replica's place once
 * later data has been written, and no record of theirs may then reach a folder that has that data.
 * Any replica may crash at any step, and no other folder may be set aside.
 * Defining a NO_... macro breaks one rule, and the search must then find a violation. */

#define NEXT(r) (((r) + 1) % 3)
#define LAST(r) (((r) + 2) % 3)
#define AT(r, peer) (3 * (r) + (peer))
#define PUT_BACK 1  /* Terms. */
#define ABANDONED 2
#define NEW 3

#define LATER_DATA 1
#define ABANDONED_DATA 2

/* At AT(r, r) is a folder's term, and at AT(r, peer) what it knows the peer to have synced. */
byte memory[9] = PUT_BACK;
byte disk[9] = PUT_BACK;
byte data[3];
bit has_term[3];  /* These two are of this life. */
bit settled[3];
byte swaps;

#define TERM(r) memory[AT(r, r)]
#ifdef NO_NOTING_WHAT_PEERS_SYNCED
#define OUTDATES(judge, r) (TERM(judge) > TERM(r))
#else
#define OUTDATES(judge, r) (memory[AT(judge, r)] > TERM(r))
#endif
#define AGREE(a, b) (!OUTDATES(a, b) && !OUTDATES(b, a))
#define HAS_NOTED(r) (disk[AT(r, 0)] == NEW && disk[AT(r, 1)] == NEW && disk[AT(r, 2)] == NEW)

#ifdef NO_WAITING_FOR_THE_NOTES
#define MAY_SETTLE true
#else
#define MAY_SETTLE (HAS_NOTED(0) && HAS_NOTED(1) && HAS_NOTED(2))
#endif

#define COPY(to, r, from, source) \
  to[AT(r, 0)] = from[AT(source, 0)]; to[AT(r, 1)] = from[AT(source, 1)]; to[AT(r, 2)] = from[AT(source, 2)]

inline restart(r) {
  COPY(memory, r, disk, r);
  has_term[r] = 0;
  settled[r] = 0
}

inline learn(r, peer) {
  TERM(r) = (TERM(peer) > TERM(r) -> TERM(peer) : TERM(r));
  memory[AT(r, peer)] = (disk[AT(peer, peer)] > memory[AT(r, peer)] -> disk[AT(peer, peer)] : memory[AT(r, peer)])
}

/* Every write takes the note to the disk. */
inline store(r, records) {
  COPY(disk, r, memory, r);
  data[r] = data[r] | records;
  assert(data[r] != (LATER_DATA | ABANDONED_DATA))
}

/* It begins empty, and joins the judge. */
inline set_aside(r, judge) {
  assert(data[r] == ABANDONED_DATA);
  data[r] = 0;
  COPY(disk, r, memory, judge);
  disk[AT(r, r)] = TERM(judge);
  restart(r)
}

inline swap(r, term) {
  swaps++;
  data[r] = ABANDONED_DATA;
  disk[AT(r, 0)] = term;
  disk[AT(r, 1)] = term;
  disk[AT(r, 2)] = term;
  restart(r)
}

#define MAY_SWAP (swaps < 2 && ((data[0] | data[1] | data[2]) & LATER_DATA))
#define JUDGES(judge, third) (OUTDATES(judge, _pid) && TERM(judge) >= TERM(third))

active [3] proctype replica() {
  do
  :: d_step { AGREE(_pid, NEXT(_pid)) -> learn(_pid, NEXT(_pid)) }
  :: d_step { AGREE(_pid, LAST(_pid)) -> learn(_pid, LAST(_pid)) }
  :: d_step { AGREE(_pid, NEXT(_pid)) -> store(_pid, data[NEXT(_pid)]) }
  :: d_step { AGREE(_pid, LAST(_pid)) -> store(_pid, data[LAST(_pid)]) }
  :: d_step { store(_pid, 0) }
  :: d_step { restart(_pid) }
#ifdef NO_TERMS
  :: d_step { settled[_pid] = 1 }
#else
  :: d_step { AGREE(_pid, NEXT(_pid)) && AGREE(_pid, LAST(_pid)) -> has_term[_pid] = 1; TERM(_pid) = NEW }
  :: d_step { has_term[_pid] && MAY_SETTLE -> settled[_pid] = 1 }
#endif
  :: d_step { settled[_pid] && settled[NEXT(_pid)] -> store(_pid, LATER_DATA) }
  :: d_step { JUDGES(NEXT(_pid), LAST(_pid)) -> set_aside(_pid, NEXT(_pid)) }
  :: d_step { JUDGES(LAST(_pid), NEXT(_pid)) -> set_aside(_pid, LAST(_pid)) }
  :: d_step { MAY_SWAP -> swap(_pid, PUT_BACK) }
  :: d_step { MAY_SWAP -> swap(_pid, ABANDONED) }
  od
}
