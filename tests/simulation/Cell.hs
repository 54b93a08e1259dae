-- A lazy array of cheap cells. One, which one spark reads and later all, takes as many steps as the argument says.
-- Its value is endless, so it cannot be pushed.
import Control.Parallel
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Debug.Trace (trace)
import System.Environment (getArgs)

stir :: Int -> Int -> Int
stir 0 x = x .&. 0xffff
stir n x = stir (n - 1) (x * 6364136223846793005 `xor` shiftR x 29 + 1)

main :: IO ()
main = do
  [steps] <- map read <$> getArgs
  let table = listArray (0, 999) (map cell [0 ..]) :: Array Int [Int]
      cell i = if i == 777 then let y = stir steps i in y `pseq` trace "once costly" [y ..] else let x = stir 300 i in x `seq` [x]
      turn places = sum (parMap rseq (\k -> let w = stir 20000 k in w `pseq` w + sum [head (table ! i) | i <- places k]) [1 .. 8])
  print ([turn (\k -> [64 * r + 8 * k + j | j <- [0 .. 7]]) | r <- [0 .. 9]] ++ [turn (\k -> [777 | k == 7]), turn (\k -> [777, k]), length (table ! 0)])
