{-# LANGUAGE BangPatterns #-}
-- workloads/tardy with the unboxed table of tardy.cc.
import Control.Monad
import Data.Array.Base
import Data.Array.ST
import Data.Bits
import Sched.Instance
import System.Environment

best :: Int -> Int -> Int
best n seed = table ! full
  where
    full = bit n - 1
    column f = listArray (0, n - 1) (map f (jobs n seed)) :: UArray Int Int
    (!lengths, !weights, !dues) = (column len, column weight, column due)
    table = runSTUArray $ do
      t <- newArray (0, full) 0
      forM_ [1 .. full] $ \set -> do
        let total !time 0 = time
            total time bits = total (time + unsafeAt lengths (countTrailingZeros bits)) (bits .&. (bits - 1))
            !time = total 0 set
            go !least 0 = unsafeWrite t set least
            go least bits = do
              let i = countTrailingZeros bits
              before <- unsafeRead t (set `xor` unsafeShiftL 1 i)
              go (min least (before + unsafeAt weights i * max 0 (time - unsafeAt dues i))) (bits .&. (bits - 1))
        go maxBound set
      return t

main :: IO ()
main = do
  [n, seed] <- map read <$> getArgs
  putStrLn ("n=" ++ show n ++ " seed=" ++ show seed ++ " tardiness=" ++ show (best n seed))
