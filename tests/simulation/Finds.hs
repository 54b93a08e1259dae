-- Searches whose finds `status` shows. The argument says which. Those with `endless` run until they are stopped.
import Control.Parallel (par, pseq)
import Control.Parallel.Search
import Control.Parallel.Strategies (parMap, rdeepseq)
import Data.Bits
import Data.List (foldl', transpose)
import System.Environment (getArgs)
import System.IO

stir :: Int -> Int -> Int
{-# NOINLINE stir #-}
stir work x = foldl' (\h i -> let y = (h + i) * 0x2545F4914F6CDD1D in y `xor` (y `shiftR` 31)) x [1 .. work]

data Node = Node {depth, cost, seed :: !Int}

-- Every solution costs at least the root.
search :: (Int -> Int) -> Int -> Int -> Int
search price levels least = maybe 0 cost $
  minimiseShowing (\node -> "cost " ++ show (cost node)) cost ((== 0) . depth) children (Node levels least least)
  where
    children (Node d c s) = [Node (d - 1) (c + price next `mod` 100) next | i <- [1 .. 4], let next = stir 1 (s + i)]

endless :: Int -> Int -> Int
endless work = search (stir work) 60

find :: (Int -> String) -> Int -> Int -> Bool
find display work start = parAnyShowing display (\x -> stir work x /= 0) [start]

-- Each spark reads all the results of the round before, so this loses by spreading over a slow link.
exchange :: [Int] -> [Int]
exchange states = parMap rdeepseq (stir 3000 . sum . concat) (transpose (parMap rdeepseq send states))
  where
    send state = let s = stir 3000 state in [[s * (to + i) | i <- [1 .. 60]] | to <- [1 .. length states]]

main :: IO ()
main = do
  [kind] <- getArgs
  let small = length kind
      slow x = "seed " ++ show x ++ if stir 3000000 x == 0 then "" else " passes"
  case kind of
    -- The first search gives up a node whose bound is a search, and the second one an element.
    "abandoned" -> do
      print (minimise (\n -> if n == 1 then endless 9 small else n) (/= 0) (const [-1, 1]) 0)
      print (parAny (\n -> n == 2 || endless 10 small < 0) [1, 2 :: Int])
      print (endless 1 100000)
    "useless" -> let unread = endless 9 small in unread `par` stir 3000000 small `pseq` print (endless 1 100000)
    "ended" -> print (parAny (\n -> n == 2 || endless 10 small < 0) [1, 2 :: Int])
    "dear" -> print (endless 4000 100000)
    "slow text" -> print (find show 1 small, find slow 3000000 101)
    "no text" -> print (find show 1 small, find (error "no text") 1 101)
    "later" -> print (search (stir 100) 9 small) >> print (endless 100 100000)
    "series" -> print (parMap rdeepseq id (stir 100000 small : map (search (stir 20000) 3) [1, 2, 3])) >> print (endless 100 100000)
    "after losing" -> do
      print (sum (foldl' (\states _ -> let next = exchange states in sum next `pseq` next) [1 .. 16] [1 .. 100 :: Int]))
      print (find (("seed " ++) . show) small 7)
    "misuse" -> hPutStrLn stderr "about to write" >> writeFile "../up" "x"
