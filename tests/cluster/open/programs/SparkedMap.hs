-- A fallback is sparked in case the quick method fails. It does not fail, so nothing demands the fallback, which allocates without end.
import Control.Parallel
import Control.Parallel.Strategies
import Data.Bits
import System.Environment

slow :: Int -> Int -> Int
slow 0 x = x
slow k x = slow (k - 1) $! (x `xor` (x `shiftR` 29) + k) * 6364136223846793005

-- A breadth-first search for 0, which keeps the states seen. Each level is expanded by the given map.
search :: ((Int -> [Int]) -> [Int] -> [[Int]]) -> Int -> Int
search mapper start = go [] [start]
  where
    go seen level | 0 `elem` level = length (concat seen)
                  | otherwise = let next = concat (mapper (\x -> [slow 20 (x + i) .|. 1 | i <- [1 .. 1000]]) level)
                                    more = next : seen
                                 in sum next `pseq` go more (take 8 next)

main = do
  [mode, n] <- getArgs
  let fallback = search (if mode == "parMap" then parMap rdeepseq else map) (length n)
      quick = slow (read n) 1
  print (fallback `par` quick `pseq` if quick /= 0 then quick else fallback)
