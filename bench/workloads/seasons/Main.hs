-- Plays seasons of matches between teams whose strengths are simulated once, in a memo trie. Each is needed by
-- several sparks. Arguments: TEAMS WORK SEASONS.
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import System.Environment

data Memo a = Memo a (Memo a) (Memo a)

memo :: (Int -> a) -> Int -> a
memo f = \n -> walk table (n + 1)
  where
    table = go 0 1
    go k step = Memo (f (k + step - 1)) (go k (2 * step)) (go (k + step) (2 * step))
    walk (Memo x l r) n | n == 1 = x
                        | otherwise = walk (if even n then l else r) (n `shiftR` 1)

simulate :: Int -> Int -> Int
simulate work seed = foldl' (\a i -> (a * 6364136223846793005 + i) `xor` (a `shiftR` 31)) seed [1 .. work] .&. 1023

main :: IO ()
main = do
  [keys, work, sparks] <- map read <$> getArgs
  let strength = memo (\k -> simulate work k + (if k < 2 then 0 else strength (k `div` 3) `div` 2))
      season s = sum [strength (simulate 3 (s * 1000 + m) * simulate 4 (s + m * 77) `mod` keys) | m <- [1 .. 200]]
  print (sum (parMap rseq season [1 .. sparks]))
