-- Zaremba's problem: which numbers up to a limit are the denominator of a continued fraction whose
-- partial quotients are all small? Each subtree of the tree of continued fractions gives a set of
-- denominators, and the sets are merged on the way up, the large ones in parallel.
-- Arguments: the largest partial quotient, and the limit.
module Main (main) where

import Control.Parallel (par, pseq)
import Data.List (foldl')
import Data.Set (Set)
import qualified Data.Set as Set
import System.Environment (getArgs)

-- | The denominators of the last two convergents.
data Fraction = Fraction !Int !Int

extensions :: Int -> Int -> Fraction -> [Fraction]
extensions top limit (Fraction p q) = [Fraction q r | a <- [1 .. top], let r = a * q + p, r <= limit]

-- | A union that parts large sets at a pivot, and merges the two sides in parallel.
parUnion :: Set Int -> Set Int -> Set Int
parUnion a b
  | min (Set.size a) (Set.size b) < 20000 = Set.union a b
  | otherwise = high `par` (low `pseq` Set.union low (Set.insert pivot high))
  where
    pivot = Set.elemAt (Set.size a `div` 2) a
    (lowA, highA) = Set.split pivot a
    (lowB, highB) = Set.split pivot b
    low = parUnion lowA lowB
    high = parUnion highA highB

parUnions :: [Set Int] -> Set Int
parUnions [] = Set.empty
parUnions [s] = s
parUnions sets = right `par` (left `pseq` right `pseq` parUnion left right)
  where
    (front, back) = splitAt (length sets `div` 2) sets
    left = parUnions front
    right = parUnions back

denominators :: Int -> Int -> Fraction -> Set Int
denominators top limit = search
  where
    search f@(Fraction _ q)
      | q * 5000 > limit = collect Set.empty f
      | otherwise = Set.insert q (parUnions (map search (extensions top limit f)))
    collect seen f@(Fraction _ q) = foldl' collect (Set.insert q seen) (extensions top limit f)

main :: IO ()
main = do
  [top, limit] <- map read <$> getArgs
  let found = denominators top limit (Fraction 0 1)
      missing = filter (`Set.notMember` found)
  putStrLn ("denominators " ++ show (Set.size found) ++ ", with sum " ++ show (Set.foldl' (+) 0 found))
  putStrLn ("first missing " ++ show (take 8 (missing [1 .. limit])))
  putStrLn ("last missing " ++ show (take 4 (missing [limit, limit - 1 .. 1])))
