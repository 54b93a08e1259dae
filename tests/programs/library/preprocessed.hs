{-# LANGUAGE CPP #-}
#if __GLASGOW_HASKELL__ >= 708
{-# LANGUAGE LambdaCase #-}
#endif
#include "MachDeps.h"
#ifndef MIN_VERSION_base
#error it's not defined
#elif MIN_VERSION_base(4,16,0) || !MIN_VERSION_containers(0,6,4) /* a comment */
#include "absent.h"
#else
#  define GREETING "two  spaces, // é"
#endif
#define NAMED(t) instance Named t where { \
  name _ = "t" }
#define JOIN(a,b) a/**/b
#define TWICE(x) (x + x)
#define N 3
/* A comment of C's,
#error in two lines */

class Named a where name :: a -> String

NAMED(Bool)
NAMED (Char)

(//) :: Int -> Int -> Int
a // b = q + r where q = div a b
                     r = N
{-# INLINE (//)
  #-}

main :: IO ()
main = do
  let xy = TWICE(TWICE(N))
      x' = 'N'
  print (length GREETING, name True, name x', "N")
  print (JOIN(x,y), 7 // 2, (\case { 0 -> N; n -> n }) 0, WORD_SIZE_IN_BITS, __LINE__, '"', "\"N")
#undef N
#ifdef N
  print ()
#endif
