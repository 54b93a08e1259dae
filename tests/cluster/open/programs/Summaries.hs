import Control.Monad
import Control.Monad.ST
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List
import Data.STRef
import System.Environment
mix :: Int -> Int -> Int
mix a b = let c = (a + b) * 6364136223846793005 + 1 in c `xor` (c `shiftR` 31)
box :: Int -> Int -> Array Int Int
box k s = let xs = take k (iterate (mix 1) s) in foldl' (flip seq) () xs `seq` listArray (1, k) xs
-- Builds a table, and gives its first entry and a lazy summary.
summary :: Int -> Int -> (Int, Int)
{-# NOINLINE summary #-}
summary m s = let t = box m s in t `pseq` (t ! 1, foldl' mix s (elems t))
main = do
  [how, mb, m] <- getArgs
  let z = sum (parMap rseq (\i -> foldl' mix i [1 .. 1000000]) [1 .. 8])
      n = read mb * 1048576 `div` (read m * 24)
      step i = case summary (read m) (z + i) of (_, s) -> return s
  ts <- z `pseq` case how of
    "forM" -> forM [1 .. n] step
    "traverse" -> traverse step [1 .. n]
    "replicateM" -> return (runST (newSTRef 0 >>= \i -> replicateM n (modifySTRef' i (+ 1) >> readSTRef i >>= step)))
    _ -> reverse <$> foldM (\acc i -> (: acc) <$> step i) [] [1 .. n]
  print (foldl' mix 0 ts)
