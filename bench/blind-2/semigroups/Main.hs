-- Counts the numerical semigroups of a given genus (OEIS A007323): the sets of natural numbers that
-- are closed under addition and leave out that many. A child removes one generator above its
-- parent's largest gap. The tree is very skewed: most subtrees die soon, and a few hold nearly all.
-- Argument: the genus (at least 2).
module Main (main) where

import Control.Parallel.Strategies (parMap, rseq)
import Data.Array.Unboxed
import Data.Word (Word8)
import System.Environment (getArgs)

data Numerical = Numerical
  { conductor :: !Int -- ^ One more than the largest gap
  , multiplicity :: !Int -- ^ The least member after 0
  , sums :: !(UArray Int Word8) -- ^ The ways to write each number as a sum of two members
  }

naturals :: Int -> Numerical
naturals genus = Numerical 1 1 (listArray (0, 3 * genus) [fromIntegral (i `div` 2 + 1) | i <- [0 .. 3 * genus]])

removable :: Numerical -> [Int]
removable s = [x | x <- [conductor s .. conductor s + multiplicity s - 1], sums s ! x == 1]

remove :: Numerical -> Int -> Numerical
remove (Numerical _ m ways) x = Numerical (x + 1) (if x == m then m + 1 else m) ways'
  where
    ways' = listArray (bounds ways) (map update (indices ways))
    update y
      | y >= x && ways ! (y - x) > 0 = ways ! y - 1
      | otherwise = ways ! y

-- | The descendants that have so many more gaps.
descendants :: Int -> Numerical -> Int
descendants 1 s = length (removable s)
descendants more s
  | more > 12 = sum (parMap rseq below (removable s))
  | otherwise = sum (map below (removable s))
  where
    below = descendants (more - 1) . remove s

main :: IO ()
main = do
  [genus] <- map read <$> getArgs
  putStrLn ("semigroups of genus " ++ show genus ++ ": " ++ show (descendants genus (naturals genus)))
