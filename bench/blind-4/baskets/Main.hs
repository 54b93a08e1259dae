-- Apriori: finds every set of items that many shopping baskets contain. In each round, every batch of baskets is
-- counted against one trie of candidates, and the counts are added up. usage: baskets BATCHES BATCH_SIZE SUPPORT
module Main (main) where

import Control.Parallel.Strategies
import Data.Array (Array)
import Data.Array.Unboxed
import Data.Function (on)
import Data.IntMap.Strict (IntMap)
import qualified Data.IntMap.Strict as IntMap
import qualified Data.IntSet as IntSet
import Data.List (groupBy, inits, maximumBy, tails, unfoldr)
import Data.Map.Strict (Map)
import qualified Data.Map.Strict as Map
import Data.Ord (comparing)
import System.Environment (getArgs)
import System.Random

-- In ascending order.
type Items = [Int]

data Trie = Candidate !Int | Fork !(IntMap Trie)

-- Low numbers are the more popular.
skewed :: Int -> StdGen -> [Int]
skewed limit = map (\r -> r * r * limit `div` 100000000) . randomRs (0, 9999)

recipes :: Array Int Items
recipes = listArray (0, 1999) [take (4 + i `mod` 7) (skewed 1000 (mkStdGen (-i))) | i <- [0 .. 1999]]

-- A shopper buys most of what a few recipes need.
basket :: Int -> Items
basket shopper = IntSet.toList (IntSet.fromList [item | (item, r) <- zip wanted (randomRs (0, 9 :: Int) whim), r > 0])
  where
    (menu, whim) = split (mkStdGen shopper)
    wanted = concatMap (recipes !) (take (2 + shopper `mod` 5) (skewed 2000 menu))

candidates :: Map Items Int -> [Items]
candidates frequent = concat (map extend families `using` parListChunk 200 rdeepseq)
  where
    families = groupBy ((==) `on` init) (Map.keys frequent)
    extend family = [set | a : rest <- tails family, b <- rest, let set = a ++ [last b], all (`Map.member` frequent) (subsets set)]
    subsets set = zipWith (++) (inits set) (tail (tails set))

trie :: [(Items, Int)] -> Trie
trie [([], number)] = Candidate number
trie sets =
  Fork (IntMap.fromDistinctAscList [(head (fst (head group)), trie [(tail set, n) | (set, n) <- group]) | group <- groupBy ((==) `on` (head . fst)) sets])

contained :: Trie -> Items -> [Int]
contained (Candidate number) _ = [number]
contained (Fork next) items = [n | item : rest <- tails items, Just below <- [IntMap.lookup item next], n <- contained below rest]

count :: Int -> Trie -> [[Items]] -> UArray Int Int
count size index [batch] = accumArray (+) 0 (0, size - 1) [(n, 1) | items <- batch, n <- contained index items]
count size index batches = runEval $ do
  let (front, back) = splitAt (length batches `div` 2) batches
  a <- rpar (count size index front)
  b <- rseq (count size index back)
  return (listArray (0, size - 1) (zipWith (+) (elems a) (elems b)))

main :: IO ()
main = do
  [batchCount, batchSize, support] <- map read <$> getArgs
  let batches = parMap rdeepseq (\b -> map basket [b * batchSize + 1 .. (b + 1) * batchSize]) [0 .. batchCount - 1]
      level [] = Nothing
      level sets =
        let counts = count (length sets) (trie (zip sets [0 ..])) batches
            frequent = Map.fromDistinctAscList (filter ((>= support) . snd) (zip sets (elems counts)))
         in if Map.null frequent then Nothing else Just (frequent, candidates frequent)
      levels = unfoldr level [[item] | item <- [0 .. 999]]
  putStrLn ("frequent sets by size " ++ show (map Map.size levels))
  putStrLn ("the commonest of the largest " ++ show (maximumBy (comparing snd) (Map.toList (last levels))))
