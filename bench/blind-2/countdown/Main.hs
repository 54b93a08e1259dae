-- Which hand of the numbers game is best? A hand makes a target with + - * / from some of its
-- tiles, each used once, by way of whole numbers up to a limit. The best hand is the one whose
-- first impossible target is largest. A lazy trie holds the values of every hand, and an entry
-- sparks the entries of the smaller hands from which it is made.
-- Arguments: the number of different tiles, the size of a hand, and the limit.
module Main (main) where

import Control.Parallel (par)
import Control.Parallel.Strategies (parMap, rdeepseq)
import Data.IntMap.Lazy (IntMap)
import qualified Data.IntMap.Lazy as IntMap
import Data.IntSet (IntSet)
import qualified Data.IntSet as IntSet
import Data.List (foldl', sortOn, tails)
import System.Environment (getArgs)

-- | Tiles in ascending order.
type Hand = [Int]

data Trie a = Trie a (IntMap (Trie a))

tabulate :: [Int] -> (Hand -> a) -> Trie a
tabulate tiles f = Trie (f []) (IntMap.fromList [(t, tabulate rest (f . (t :))) | t : rest <- tails tiles])

at :: Trie a -> Hand -> a
at (Trie x _) [] = x
at (Trie _ next) (t : ts) = at (next IntMap.! t) ts

allTiles :: [Int]
allTiles = [1 .. 10] ++ [25, 50 .. 100] ++ [113, 126 ..]

hands :: Int -> [Int] -> [Hand]
hands 0 _ = [[]]
hands k tiles = [t : h | t : rest <- tails tiles, h <- hands (k - 1) rest]

-- | The ways to part a hand in two, each once.
splits :: Hand -> [(Hand, Hand)]
splits [] = []
splits (t : ts) = [(t : l, r) | (l, r) <- go ts, not (null r)]
  where
    go [] = [([], [])]
    go (x : xs) = concat [[(x : l, r), (l, x : r)] | (l, r) <- go xs]

results :: Int -> Int -> Int -> [Int]
results limit x y = filter (\v -> v > 0 && v <= limit) ([a + b, a - b, a * b] ++ [q | r == 0])
  where
    (a, b) = (max x y, min x y)
    (q, r) = a `quotRem` b

valuesTable :: [Int] -> Int -> Trie IntSet
valuesTable tiles limit = table
  where
    table = tabulate tiles values
    values [t] = IntSet.singleton t
    values hand = foldr par (foldl' add IntSet.empty parts) (concat [[l, r] | (l, r) <- parts])
      where
        parts = [(at table l, at table r) | (l, r) <- splits hand]
    add known (l, r) =
      foldl' (flip IntSet.insert) (IntSet.unions [known, l, r])
        [v | x <- IntSet.toList l, y <- IntSet.toList r, v <- results limit x y]

-- | The first impossible target, and the number of possible ones.
score :: IntSet -> (Int, Int)
score vs = (head (filter (`IntSet.notMember` vs) [1 ..]), IntSet.size vs)

main :: IO ()
main = do
  [n, k, limit] <- map read <$> getArgs
  let tiles = take n allTiles
      table = valuesTable tiles limit
      candidates = hands k tiles
      scores = parMap rdeepseq (score . at table) candidates
  putStrLn (show (length candidates) ++ " hands make " ++ show (sum (map snd scores)) ++ " targets")
  putStr $ unlines
    [ show hand ++ " first fails at " ++ show gap
    | (hand, (gap, _)) <- take 3 (sortOn (negate . fst . snd) (zip candidates scores))
    ]
