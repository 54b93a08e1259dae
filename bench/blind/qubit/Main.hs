{-# LANGUAGE BangPatterns #-}
-- Approximates random rotations of one qubit by words in the Clifford and T gates, meeting in the middle.
-- All short words, as unit quaternions, go into a k-d tree that is built in parallel. Every target then asks
-- the tree for the nearest completion of each of its possible prefixes.
-- Arguments: syllables in the table, syllables in a prefix, the number of targets.
module Main (main) where

import Control.Parallel (par, pseq)
import Control.Parallel.Strategies
import Data.List (foldl', nubBy, partition)
import System.Environment (getArgs)
import System.Random (mkStdGen, randomRs)
import Text.Printf (printf)

data Quaternion = Q !Double !Double !Double !Double

-- An operator, and the number of T gates in its word.
data Entry = Entry !Quaternion !Int

data Tree = Leaf ![Entry] | Split !Int !Double !Tree !Tree

-- A squared distance, and the T count of the word that achieves it.
data Match = Match !Double !Int

times :: Quaternion -> Quaternion -> Quaternion
times (Q a b c d) (Q e f g h) =
  Q (a * e - b * f - c * g - d * h) (a * f + b * e + c * h - d * g) (a * g - b * h + c * e + d * f) (a * h + b * g - c * f + d * e)

inverse :: Quaternion -> Quaternion
inverse (Q a b c d) = Q a (-b) (-c) (-d)

scale :: Double -> Quaternion -> Quaternion
scale k (Q a b c d) = Q (k * a) (k * b) (k * c) (k * d)

-- q and -q are the same rotation.
upper :: Quaternion -> Quaternion
upper q = if coordinate 0 q < 0 then scale (-1) q else q

coordinate :: Int -> Quaternion -> Double
coordinate axis (Q a b c d) = case axis of 0 -> a; 1 -> b; 2 -> c; _ -> d

distance2 :: Quaternion -> Quaternion -> Double
distance2 (Q a b c d) (Q e f g h) = square (a - e) + square (b - f) + square (c - g) + square (d - h)

square :: Double -> Double
square x = x * x

one, gateH, gateS, gateT :: Quaternion
one = Q 1 0 0 0
gateH = Q 0 (sqrt 0.5) 0 (sqrt 0.5)
gateS = times gateT gateT
gateT = Q (sqrt (2 + sqrt 2) / 2) 0 0 (sqrt (2 - sqrt 2) / 2)

cliffords :: [Quaternion]
cliffords = until ((== 24) . length) (\qs -> nubBy same (qs ++ [times g q | q <- qs, g <- [gateH, gateS]])) [one]
  where
    same p q = min (distance2 p q) (distance2 p (scale (-1) q)) < 1e-9

-- Matsumoto and Amano's normal forms: up to so many syllables HT or SHT, before an ending.
normalForms :: Int -> Quaternion -> [Entry]
normalForms limit ending = go 0 ending []
  where
    ht = times gateH gateT
    sht = times gateS ht
    go !k !q rest
      | k == limit = Entry (upper q) k : rest
      | otherwise = Entry (upper q) k : go (k + 1) (times ht q) (go (k + 1) (times sht q) rest)

-- The entries come in pieces, so that large nodes can be partitioned in parallel too.
build :: Int -> [[Entry]] -> Tree
build depth pieces
  | size <= 8 || depth > 48 = Leaf (concat pieces `using` evalList rseq)
  | large = right `par` (left `pseq` Split axis pivot left right)
  | otherwise = Split axis pivot left right
  where
    axis = depth `mod` 4
    large = depth < 10
    along (Entry q _) = coordinate axis q
    each :: Strategy b -> ([Entry] -> b) -> [b]
    each strategy f = if depth < 5 then parMap strategy f pieces else map f pieces
    totals = each rdeepseq (\p -> (length p, foldl' (\s x -> s + along x) 0 p))
    size = sum (map fst totals)
    pivot = sum (map snd totals) / fromIntegral size
    (lows, highs) = unzip (each (evalTuple2 (evalList r0) (evalList r0)) (partition ((< pivot) . along)))
    subtree ps = build (depth + 1) (if large then ps else [concat ps])
    left = subtree lows
    right = subtree highs

nearest :: Int -> Quaternion -> Tree -> Match -> Match
nearest spent q = go
  where
    go (Leaf entries) !best = foldl' closer best entries
    go (Split axis pivot low high) !best =
      let gap = coordinate axis q - pivot
          (near, far) = if gap < 0 then (low, high) else (high, low)
       in case go near best of
            found@(Match d _) -> if square gap < d then go far found else found
    closer best@(Match d _) (Entry p k) = let d' = distance2 p q in if d' < d * 0.999999 then Match d' (spent + k) else best

approximate :: Tree -> [Entry] -> Quaternion -> Match
approximate tree prefixes goal = foldl' try (Match 4 0) prefixes
  where
    try best (Entry p k) =
      let q = upper (times (inverse p) goal)
       in case nearest k q tree best of
            found@(Match d _) -> if square (coordinate 0 q) < d then nearest k (scale (-1) q) tree found else found

target :: Int -> Quaternion
target seed = go (randomRs (-1, 1) (mkStdGen seed))
  where
    go (a : b : c : d : rest) =
      let r = a * a + b * b + c * c + d * d
       in if r > 0.01 && r <= 1 then scale (1 / sqrt r) (Q a b c d) else go rest
    go _ = one

main :: IO ()
main = do
  [stored, searched, count] <- map read <$> getArgs
  let tree = build 0 (map (normalForms stored) cliffords)
      prefixes = concat [[e, Entry (times gateT q) (k + 1)] | e@(Entry q k) <- normalForms searched one]
      matches = tree `pseq` parMap rseq (approximate tree prefixes . target) [1 .. count]
      errors = [sqrt d | Match d _ <- matches]
  printf "mean error %.8f, worst %.8f\n" (sum errors / fromIntegral count) (maximum errors)
  putStrLn ("T gates in all: " ++ show (sum [k | Match _ k <- matches]))
