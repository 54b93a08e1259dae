-- The best decision tree of a given depth for noisy Boolean data, by the dynamic programming of DL8.
-- The best subtree depends only on the set of tests above it, so those sets are memoised in a lazy trie.
--
-- Arguments: examples, features, the depth, a seed.
module Main (main) where

import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List (foldl', insert, minimumBy)
import Data.Ord (comparing)
import System.Environment (getArgs)

-- | Literal 2f says that feature f is false, and 2f+1 that it is true. Sets of examples are bit sets.
data Sample = Sample {features :: Int, everyone :: Integer, positive :: Integer, holds :: Array Int Integer}

data Tree = Leaf !Bool | Test !Int !Tree !Tree

data Fit = Fit {cost :: !Int, tree :: !Tree}

-- | A value for each ascending list of literals.
data Memo a = Memo a (Array Int (Memo a))

tabulate :: Int -> ([Int] -> a) -> Memo a
tabulate literals f = go 0 []
  where go from path = Memo (f (reverse path)) (listArray (from, literals - 1) [go (l + 1) (l : path) | l <- [from .. literals - 1]])

recall :: Memo a -> [Int] -> a
recall (Memo x _) [] = x
recall (Memo _ next) (l : ls) = recall (next ! l) ls

-- | A test costs as much as this many mistakes, and must leave this many examples on each side.
penalty, support :: Int
penalty = 3
support = 8

learn :: Sample -> Int -> Fit
learn sample depth = best []
  where
    memo = tabulate (2 * features sample) solve
    best = recall memo
    solve path
      | cost stop <= penalty = stop
      | otherwise = minimumBy (comparing cost) (stop : splits)
      where
        here = foldl' (\set l -> set .&. holds sample ! l) (everyone sample) path
        good = here .&. positive sample
        (n, p) = (popCount here, popCount good)
        stop = leaf n p
        level = length path
        usable = [(f, k) | f <- [0 .. features sample - 1], let k = popCount (here .&. holds sample ! (2 * f + 1)), k >= support, n - k >= support]
        splits
          | level == depth - 1 = [join f (leaf (n - k) (p - q)) (leaf k q) | (f, k) <- usable, let q = popCount (good .&. holds sample ! (2 * f + 1))]
          | level < depth - 3 = parMap rseq deeper usable
          | otherwise = map deeper usable
        deeper (f, _) = join f (best (insert (2 * f) path)) (best (insert (2 * f + 1) path))
    leaf n p = Fit (min p (n - p)) (Leaf (2 * p > n))
    join f no yes = Fit (penalty + cost no + cost yes) (Test f (tree no) (tree yes))

-- | Features of varied frequency. The class is a disjunction of four terms, wrong one time in ten.
generate :: Int -> Int -> Int -> Sample
generate examples width seed = Sample width whole (bitSet label) (listArray (0, 2 * width - 1) columns)
  where
    whole = bit examples - 1
    bitSet test = foldl' setBit 0 (filter test [0 .. examples - 1])
    columns = concat [[whole `xor` set, set] | f <- [0 .. width - 1], let set = bitSet (has f)]
    has f e = noise (noise seed f) e `mod` 100 < 15 + noise seed f `mod` 50
    terms = [[noise (noise seed (-t)) k `mod` width | k <- [1 .. 2 + t `mod` 2]] | t <- [1 .. 4]]
    label e = any (all (`has` e)) terms /= (noise (noise seed (-9)) e `mod` 10 == 0)

render :: Tree -> String
render (Leaf answer) = if answer then "+" else "-"
render (Test f no yes) = "(" ++ unwords [show f, render no, render yes] ++ ")"

main :: IO ()
main = do
  [examples, width, depth, seed] <- map read <$> getArgs
  let fit = learn (generate examples width seed) depth
  putStrLn ("cost " ++ show (cost fit))
  putStrLn (render (tree fit))

-- | A non-negative pseudo-random number for each pair of numbers.
noise :: Int -> Int -> Int
noise a b = fromIntegral (stir 27 0x94d049bb133111eb (stir 30 0xbf58476d1ce4e5b9 start) `shiftR` 11)
  where
    start = stir 32 0x9e3779b97f4a7c15 (fromIntegral a + 1) + fromIntegral b * 0xd1342543de82ef95 :: Word
    stir by factor z = (z `xor` (z `shiftR` by)) * factor
