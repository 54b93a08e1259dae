-- The first leaf of a random tree that passes a rare test.
-- Arguments: how lists are sparked, the levels that spark, the most children, the depth, and one leaf in how many passes.
import Control.Monad (msum)
import Control.Parallel.Strategies
import Data.Bits
import System.Environment (getArgs)

scramble :: Int -> Int
scramble x = let y = (x `xor` (x `shiftR` 31)) * 6364136223846793005 + 1 in y `xor` (y `shiftR` 29)

main :: IO ()
main = do
  how : numbers <- getArgs
  let [levels, width, depth, rarity] = map read numbers
      children n = [scramble (n + i) | i <- [1 .. 1 + (n `shiftR` 8) `mod` width]]
      sparked = if how == "loop" then withStrategy (parList rseq) else runEval . mapM rpar
      plain :: Int -> Int -> Maybe Int
      plain 0 n = if (n `shiftR` 4) `mod` rarity == 0 then Just n else Nothing
      plain left n = msum (map (plain (left - 1)) (children n))
      search left n
        | left == depth - levels = plain left n
        | otherwise = msum (sparked (map (search (left - 1)) (children n)))
  print (search depth (scramble 1))
