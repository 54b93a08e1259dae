-- Searches the towers of Hanoi, with four pegs and ever more discs. Arguments: the first number of discs, how many
-- searches are sparked, and how many are needed.
import Control.Parallel.Strategies
import qualified Control.Parallel.Table as T
import Data.Bits
import System.Environment

moves :: Int -> Int -> [Int]
moves n s = [s + (to - from) `shiftL` (2 * d) | (from, d) <- tops, (to, e) <- tops, d < e]
  where tops = [(peg, head ([d | d <- [0 .. n - 1], s `shiftR` (2 * d) .&. 3 == peg] ++ [n])) | peg <- [0 .. 3]]

main :: IO ()
main = do
  [discs, sparks, needed] <- map read <$> getArgs
  mapM_ print (take needed ([length (T.levels (moves n) [0]) | n <- [discs ..]] `using` parBuffer sparks rseq))
