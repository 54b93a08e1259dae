{-# LANGUAGE CPP #-}
#include "MachDeps.h"
#define DEBUG 0
#define N 10 /* cells */
#define TWICE(x) (2 * (x))
#define NEW MIN_VERSION_base(4,9,0)
#define NAME "a /* b"

main :: IO ()
main = do
#if DEBUG
  putStrLn "debugging"
#elif TWICE(N) > 15 && NEW && linux_HOST_OS && WORD_SIZE_IN_BITS == 64 && HAVE_LONG_LONG && defined(NAME) /* a comment
  over two lines */
  print (TWICE(N), NAME, __GLASGOW_HASKELL__)
#else -- it isn't
  putStrLn "small"
#endif
#define DOUBLE TWICE
#define SHOWN(x) ("x", x)
#define BOTH(a,b) (a, b)
  print (DOUBLE (3), SHOWN(N + 1), VERSION_base, BOTH(1,
    2))
#undef N
#if N || defined N
  putStrLn "still there"
#endif
