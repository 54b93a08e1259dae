-- A few sparks, and then `main` makes a strict list of CELLS numbers, and reads it twice. If WAY is "linked", each cell also
-- points to the last but one. Arguments: WAY CELLS
import Control.Parallel.Strategies
import Data.List (foldl')
import System.Environment

data Braid = End | Cell !Int !Braid !Braid

spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]

total :: Int -> Braid -> Int
total a End = a
total a (Cell x next _) = let b = (a * 31 + x) `mod` 1000003 in b `seq` total b next

main :: IO ()
main = do
  [way, cells] <- getArgs
  let seed = sum (parMap rseq (spin 50000) [1 .. 16])
      second (Cell _ next _) | way == "linked" = next
      second _ = End
      braid = foldl' (\end i -> Cell (seed + i) end (second end)) End [1 .. read cells]
  print seed
  print (total (total 0 braid) braid)
