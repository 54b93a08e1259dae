-- The growth of a random subgroup of SL(3, p): breadth-first levels of its Cayley graph,
-- with each level held as shards of a set.
-- usage: p generators radius shards seed
{-# LANGUAGE DeriveGeneric, DeriveAnyClass #-}
module Main where

import Control.DeepSeq
import Control.Parallel.Strategies
import Data.Array
import Data.List (foldl', intercalate, transpose)
import qualified Data.Set as Set
import GHC.Generics (Generic)
import System.Environment

data V = V !Int !Int !Int deriving (Eq, Ord, Show, Generic, NFData)
data M = M !V !V !V deriving (Eq, Ord, Show, Generic, NFData)

one :: M
one = M (V 1 0 0) (V 0 1 0) (V 0 0 1)

mul :: Int -> M -> M -> M
mul p (M a b c) (M (V x1 x2 x3) (V y1 y2 y3) (V z1 z2 z3)) = M (row a) (row b) (row c)
  where row (V x y z) = V ((x * x1 + y * y1 + z * z1) `rem` p) ((x * x2 + y * y2 + z * z2) `rem` p) ((x * x3 + y * y3 + z * z3) `rem` p)

hash :: M -> Int
hash (M a b c) = foldl' (\h (V x y z) -> (((h * 31 + x) * 37 + y) * 41 + z) `mod` 1000003) 7 [a, b, c]

-- | A product of transvections, and its inverse.
generator :: Int -> Int -> [M]
generator p seed = [prod (map (shear id) steps), prod (map (shear (p -)) (reverse steps))]
  where
    prod = foldr (mul p) one
    steps = take 9 (zip (cycle "abc") (map (\x -> 1 + x `div` 7 `mod` (p - 1)) (drop 3 (iterate (\x -> x * 16807 `mod` 2147483647) seed))))
    shear f ('a', t) = M (V 1 (f t) 0) (V 0 1 0) (V 0 0 1)
    shear f ('b', t) = M (V 1 0 0) (V 0 1 (f t)) (V 0 0 1)
    shear f (_, t) = M (V 1 0 0) (V 0 1 0) (V (f t) 0 1)

type Level = [Set.Set M]

levels :: Int -> Int -> [M] -> [Level]
levels p shards gens = map snd (iterate step (replicate shards Set.empty, map Set.fromList (scatter [one])))
  where
    scatter ms = elems (accumArray (flip (:)) [] (0, shards - 1) [(hash m `mod` shards, m) | m <- ms])
    step (old, now) = (now, new)
      where
        sent = parMap rdeepseq (\s -> scatter [mul p m g | m <- Set.toList s, g <- gens]) now
        new = zipWith3 keep (transpose sent) old now `using` parList rseq
        keep inbox a b = Set.fromList (concat inbox) `Set.difference` a `Set.difference` b

main :: IO ()
main = do
  [p, k, radius, shards, seed] <- map read <$> getArgs
  let ball = takeWhile (not . all Set.null) (take (radius + 1) (levels p shards (concatMap (generator p) [seed * 100 + 1 .. seed * 100 + k])))
      summary level = let n = sum (map Set.size level); m = maximum (concatMap (maybe [] pure . Set.lookupMax) level) in force (n, m)
      rows = map summary ball
  putStrLn (intercalate " " (map (show . fst) rows))
  print (snd (last rows))
