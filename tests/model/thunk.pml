/* One thunk and three threads that enter it, as in Note [Sharing thunks] in src/machine/waits.cc. The memory is
 * that of x86: a thread's stores wait in its buffer, in order, for any length of time; it reads its own; and a
 * locked instruction first empties its buffer.
 * The thunk must be evaluated once, from its true variable; every thread must get its value; and none may sleep
 * for ever, even if the owner then runs on without end.
 * Defining a NO_... macro breaks one rule, and the search must then find a violation. */

#define THREADS 3
#define DEPTH 5

/* Addresses. A thread runs one task, so only the owner's lock, runner, requests and limit matter. */
#define HEADER 0
#define WORD 1
#define LOCK 2
#define IS_RUNNING 3
#define REQUESTS 4 /* A set of threads. */
#define LIMIT 5    /* 1 if it has been lowered. */
/* The thunk is in the nursery of thread 0, as in src/machine/private_thunks.h. */
#define IS_PRIVATE 6
#define IS_ASKED 7
#define CLAIMS_PLAINLY 8
#define ADDRESSES 9

#define THUNK 0
#define BLACKHOLE 1
#define WATCHED 2
#define INDIRECTION 3

#define VARIABLE 0
#define WATCH 1
#define VALUE 2

typedef Buffer {
  byte address[DEPTH];
  byte value[DEPTH];
  byte size
};

byte memory[ADDRESSES];
Buffer buffers[THREADS];
byte watchers; /* Sets of threads. Who may touch this one follows from the memory above. */
byte woken;
byte evaluations;
byte finished;
hidden byte i;

#define OWN buffers[me]

inline load(from, into) {
  d_step {
    into = memory[from];
    for (i : 0 .. DEPTH - 1) {
      if
      :: i < OWN.size && OWN.address[i] == from -> into = OWN.value[i]
      :: else
      fi
    }
    skip
  }
}

inline store(to, what) {
  d_step { OWN.size < DEPTH -> OWN.address[OWN.size] = to; OWN.value[OWN.size] = what; OWN.size++ }
}

inline exchange(to, what) { d_step { OWN.size == 0 -> memory[to] = what } }
inline lock() { d_step { OWN.size == 0 && memory[LOCK] == 0 -> memory[LOCK] = 1 } }
inline unlock() { store(LOCK, 0) }

inline add_watchers(set) {
  store(WORD, WATCH);
  store(HEADER, WATCHED);
  watchers = watchers | set
}

inline serve_requests() {
  load(REQUESTS, word);
  load(HEADER, header);
  if
  :: word != 0 && header != INDIRECTION -> add_watchers(word)
  :: else -> woken = woken | word
  fi;
  store(REQUESTS, 0)
}

inline safe_point() {
#ifndef NO_RAISING_THE_LIMIT_FIRST
  exchange(LIMIT, 0);
#endif
  load(REQUESTS, word);
  if
  :: word != 0 -> lock(); serve_requests(); unlock()
  :: else
  fi;
#ifdef NO_RAISING_THE_LIMIT_FIRST
  exchange(LIMIT, 0);
#endif
}

inline evaluate() {
  d_step { evaluations++; assert(evaluations == 1 && word == VARIABLE) }
  if
  :: safe_point()
  :: lock(); serve_requests(); store(IS_RUNNING, 0); unlock();
     lock(); store(IS_RUNNING, 1); unlock(); safe_point()
  :: skip
  fi;

  load(HEADER, header);
  if
  :: header == WATCHED -> load(WORD, word); assert(word == WATCH); woken = woken | watchers
  :: else
  fi;
#ifdef NO_VALUE_BEFORE_HEADER
  store(HEADER, INDIRECTION);
  store(WORD, VALUE);
#else
  store(WORD, VALUE);
  store(HEADER, INDIRECTION);
#endif

  finished++;
end:
  do
  :: memory[LIMIT] == 1 -> safe_point()
  :: memory[REQUESTS] == 0 && memory[IS_RUNNING] == 1 -> /* It may stop, but nobody can count on that. */
     lock(); serve_requests(); store(IS_RUNNING, 0); unlock()
  od
}

inline wait() {
  lock();
#ifndef NO_SECOND_LOOK
  load(HEADER, header);
#endif
  load(IS_RUNNING, word);
#ifdef NO_ASKING_THE_OWNER
  word = 0;
#endif
  if
  :: header == INDIRECTION -> woken = woken | 1 << me
  :: header != INDIRECTION && word == 0 -> add_watchers(1 << me)
  :: else -> load(REQUESTS, word);
     exchange(REQUESTS, word | 1 << me);
     if
     :: word == 0 -> exchange(LIMIT, 1)
     :: else
     fi
  fi;
  unlock();
  d_step { woken & 1 << me -> woken = woken & ~(1 << me); header = 0; word = 0 }
}

inline share() {
  load(IS_PRIVATE, header);
  if
  :: header -> exchange(IS_ASKED, 1);
#ifndef NO_WAITING_TO_BE_NOTICED
     memory[CLAIMS_PLAINLY] == 0;
#endif
     store(IS_PRIVATE, 0)
  :: else
  fi
}

proctype thread(byte me) {
  byte header, word;
  if
  :: me == 0 -> exchange(CLAIMS_PLAINLY, 1);
     load(IS_ASKED, word);
     if
     :: word -> store(CLAIMS_PLAINLY, 0)
     :: else -> load(HEADER, header); load(WORD, word);
        assert(header == THUNK);
        store(HEADER, BLACKHOLE);
        store(CLAIMS_PLAINLY, 0);
        evaluate()
     fi
  :: else
  fi;
  do
  ::
#ifdef NO_HEADER_BEFORE_VALUE
     load(WORD, word);
     load(HEADER, header);
#else
     load(HEADER, header);
     load(WORD, word);
#endif
     if
     :: header == INDIRECTION -> assert(word == VALUE); break
     :: header == THUNK -> share();
#ifdef NO_COMPARE_AND_SWAP
        store(HEADER, BLACKHOLE);
        header = THUNK;
#else
        d_step {
          OWN.size == 0 -> header = memory[HEADER];
          memory[HEADER] = (header == THUNK -> BLACKHOLE : header)
        }
#endif
        if
        :: header == THUNK -> evaluate()
        :: else
        fi
     :: else -> wait()
     fi
  od;
  finished++
}

init {
  byte me;
  atomic {
    memory[IS_RUNNING] = 1;
    memory[IS_PRIVATE] = 1;
    for (me : 0 .. THREADS - 1) { run thread(me) }
    me = 0
  }
  do
  :: atomic {
       if
       :: buffers[0].size > 0 -> me = 0
       :: buffers[1].size > 0 -> me = 1
       :: buffers[2].size > 0 -> me = 2
       fi;
       d_step {
         memory[OWN.address[0]] = OWN.value[0];
         for (i : 1 .. DEPTH - 1) { OWN.address[i - 1] = OWN.address[i]; OWN.value[i - 1] = OWN.value[i] }
         OWN.address[DEPTH - 1] = 0;
         OWN.value[DEPTH - 1] = 0;
         OWN.size--;
         me = 0
       }
     }
  :: timeout -> assert(finished == THREADS); break
  od
}
