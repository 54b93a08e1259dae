-- Finds homometric sets: k points on a cycle of n that have the same distances as another set, without being
-- a rotation or a reflection of it (Patterson's cyclotomic sets; Z-related chords in music theory).
-- The bracelets are enumerated lazily, and a second stage regroups them by their interval vectors.
-- Arguments: n (at most 60) and k (4 to 15).
module Main (main) where

import Control.Monad (forM_)
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List (foldl', tails)
import qualified Data.Map.Strict as Map
import System.Environment (getArgs)

-- How often each distance occurs, in four bits each.
data Intervals = Intervals !Int !Int deriving (Eq, Ord)

data Chord = Chord !Intervals !Int

-- How many families there are of some size, and the least set in any of them.
data Tally = Tally !Int !Int

instance Semigroup Tally where
  Tally a x <> Tally b y = Tally (a + b) (min x y)

buckets :: Int
buckets = 256

bucket :: Intervals -> Int
bucket (Intervals a b) = ((a + 31 * b) * 0x2545F4914F6CDD1D) `shiftR` 56 .&. (buckets - 1)

-- The ways to write a total as so many gaps, none below the least.
compositions :: Int -> Int -> Int -> [[Int]]
compositions least 1 total = [[total] | total >= least]
compositions least parts total =
  [g : rest | g <- [least .. total - least * (parts - 1)], rest <- compositions least (parts - 1) (total - g)]

canonical :: Int -> [Int] -> Bool
canonical k gaps = leastOf gaps && leastOf (reverse gaps)
  where
    leastOf xs = all (gaps <=) (take k (tails (xs ++ xs)))

-- The bracelets as sequences of gaps, in one stream for each choice of the first three.
bracelets :: Int -> Int -> [[[Int]]]
bracelets n k =
  [ filter (canonical k) (map ([a, b, c] ++) (compositions a (k - 3) (n - a - b - c)))
  | a <- [1 .. n `div` k], b <- [a .. n - a * (k - 1)], c <- [a .. n - b - a * (k - 2)] ]

chord :: Int -> [Int] -> Chord
chord n gaps = Chord (foldl' count (Intervals 0 0) distances) (foldl' setBit 0 points)
  where
    points = init (scanl (+) 0 gaps)
    distances = [min (q - p) (n - q + p) - 1 | p : later <- tails points, q <- later]
    count (Intervals a b) d
      | d < 15 = Intervals (a + bit (4 * d)) b
      | otherwise = Intervals a (b + bit (4 * (d - 15)))

scatter :: [Chord] -> Array Int [Chord]
scatter chords = accumArray (flip (:)) [] (0, buckets - 1) [(bucket v, c) | c@(Chord v _) <- chords]

families :: [Chord] -> Map.Map Int Tally
families chords = Map.fromListWith (<>) [(length sets, Tally 1 (minimum sets)) | sets <- Map.elems grouped]
  where
    grouped = Map.fromListWith (++) [(v, [set]) | Chord v set <- chords]

main :: IO ()
main = do
  [n, k] <- map read <$> getArgs
  let scattered = parMap rseq (scatter . map (chord n)) (bracelets n k)
      tallies = parMap rseq (\i -> families (concatMap (! i) scattered)) [0 .. buckets - 1]
  forM_ (Map.toList (Map.unionsWith (<>) tallies)) $ \(size, Tally count set) ->
    putStrLn (show count ++ " families of " ++ show size ++ ", such as that of " ++ show (filter (testBit set) [0 .. n - 1]))
