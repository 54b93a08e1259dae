-- A chain of 30 nodes, each STEP dearer than the last, leads to the winner. Left of the winner are 2^50 nodes that cost
-- 1 more, and take WORK steps each. If PLACE is "far", they cost much more and lie left of the chain, and one node that
-- never ends takes their place.
import Control.Parallel.Search
import Data.Bits
import System.Environment

data Node = Chain Int | Loser Int Int | Endless | Winner deriving (Show)

spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin 0 a = a
spin n a = a `seq` spin (n - 1) ((a `xor` (a `shiftR` 29)) * 6364136223846793005 + n)

main :: IO ()
main = do
  [stepText, workText, place] <- getArgs
  let step = read stepText
      work = read workText
      isFar = place == "far"
      bound (Chain i) = i * step
      bound Winner = 31 * step
      bound (Loser _ _) | isFar = 1000 * step
      bound _ = 31 * step + 1
      isSolution Winner = True
      isSolution Endless = spin maxBound step == 0
      isSolution (Loser _ k) = spin work k == -1
      isSolution _ = False
      children (Chain 0) | isFar = [Loser 0 0, Chain 1]
      children (Chain 30) = [if isFar then Endless else Loser 0 0, Winner]
      children (Chain i) = [Chain (i + 1)]
      children (Loser level k) | level < 50 = [Loser (level + 1) (2 * k), Loser (level + 1) (2 * k + 1)]
      children _ = []
  print (minimise bound isSolution children (Chain 0))
