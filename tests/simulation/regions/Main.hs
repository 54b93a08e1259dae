{-# LANGUAGE BangPatterns #-}
-- Large values, and each thing that their regions can meet.
import Control.DeepSeq
import Control.Monad.ST
import Control.Parallel (pseq)
import Control.Parallel.Search (minimise)
import Control.Parallel.Strategies
import Data.Array
import qualified Data.Array.Unboxed as U
import Data.List (foldl')
import qualified Data.Map.Lazy as L
import qualified Data.Map.Strict as M
import Data.STRef
import System.Environment (getArgs)

mix :: Int -> Int -> Int
mix a b = (a * 7919 + b * 104729 + a * b) `mod` 1000003

digest :: [Int] -> Int
digest = foldl' mix 1

row :: Int -> Int -> [Int]
row n seed = force [mix seed i | i <- [1 .. n]]

table :: Int -> Int -> M.Map Int Int
table n seed = M.fromList (zip (row n seed) [1 ..])

probe :: M.Map Int Int -> Int -> Int
probe m seed = digest [maybe 0 snd (M.lookupGE key m) | key <- row 40 seed]

waitFor :: [a] -> [a]
waitFor xs = foldr seq () xs `pseq` xs

-- One round of an exchange, given how to make an outbox and how to take a piece of it.
exchange :: NFData box => ([[Int]] -> box) -> (box -> Int -> [Int]) -> [[Int]] -> [[Int]]
exchange make piece shards = waitFor (parMap rdeepseq (\j -> concatMap (`piece` j) boxes) columns)
  where
    columns = [0 .. length shards - 1]
    boxes = waitFor (parMap rdeepseq (\xs -> make [[mix x j | x <- xs, x `mod` length shards == j] | j <- columns]) shards)

data Diagram = End | Fork !Int !Diagram !Diagram

diagram :: Int -> Diagram
diagram n = head (foldl' layer (replicate 5 End) [1 .. n])
  where layer below k = waitFor [Fork (mix k i) (below !! i) (below !! (mix i k `mod` 5)) | i <- [0 .. 4]]

descend :: Diagram -> Int -> Int
descend End !acc = acc
descend (Fork x a b) acc = descend (if even acc then a else b) (mix acc x)

data Knot = Knot !Int Knot Knot

-- Its last element is left unevaluated.
ending :: Int -> Int -> Int -> [Int]
ending n seed final = let xs = row n seed; ys = foldl' (flip (:)) [final] xs in length ys `pseq` ys

-- Every value is a chain of appends, and every element has a field that nothing has needed yet.
grouped :: Int -> (Int -> [Int]) -> Int -> M.Map Int [(Int, [Int])]
grouped n field seed = L.fromListWith (++) [(x `mod` 60, [(x, field x)]) | x <- row n seed]

main :: IO ()
main = do
  [shape, argument] <- getArgs
  let n = read argument
      shards = parMap rseq (row n) [1 .. 9]
      rounds step = print (map (digest . concat) (take 3 (iterate step shards)))
      maps = waitFor (parMap rseq (table n) [1 .. 6])
      boxes field = waitFor (parMap rseq (grouped n field) [1 .. 6])
      regroup use bs = parMap rseq (\k -> digest [use e | b <- bs, j <- [k, k + 6 .. 59], e <- M.findWithDefault [] j b]) [0 .. 5]
  case shape of
    "arrays" -> rounds (exchange (listArray (0, 8 :: Int)) (!))
    "lists" -> rounds (exchange id (!!))
    "maps" -> rounds (exchange (M.fromList . zip [0 ..]) (M.!))
    "unboxed" -> do
      let blocks = waitFor (parMap rseq (\k -> U.listArray (1, n) (row n k) :: U.UArray Int Int) [1 .. 4])
      print (parMap rseq (\k -> digest [block U.! i | block <- blocks, i <- [k, k + 97 .. n]]) [1 .. 6])
    "probes" -> print (parMap rseq (\k -> digest (map (`probe` k) maps)) [1 .. 8])
    "versions" -> do
      let next ms k = waitFor (parMap rseq (\m -> foldl' (\t x -> M.insert x (probe (head ms) k) t) m (row 20 k)) ms)
      print (map (`probe` 1) (foldl' next maps [1 .. 4]))
    -- Each result is a part of its input.
    "crumbs" -> do
      let halves = waitFor (parMap rseq (snd . M.split 300000) maps)
      print (map (digest . M.keys) (waitFor (parMap rseq (fst . M.split 800000) halves)))
    "graph" -> let [d] = waitFor (parMap rseq diagram [n]) in print (parMap rseq (descend d) [1 .. 8])
    "knot" -> do
      let knots = listArray (0, n - 1) [Knot i (knots ! ((i + 1) `mod` n)) (knots ! (if i `mod` 97 == 0 then mix i 1 `mod` n else i)) | i <- [0 .. n - 1]]
          tied = foldr (\(Knot _ a b) rest -> a `seq` b `seq` rest) (knots ! 0) (elems knots)
          wander seed = digest [x | Knot x _ _ <- take (2 * n) (scanl (\(Knot _ a b) i -> if mix seed i `mod` 9 == 0 then b else a) tied [1 ..])]
      print (tied `pseq` parMap rseq wander [1 .. 4])
    "selectors" -> do
      let (lefts, rights) = unzip (parMap (evalTuple2 rseq rseq) (\k -> (table n k, row n k)) [1 .. 6])
      print (parMap rseq (\k -> digest (map (`probe` k) lefts)) [1 .. 4], parMap rseq digest (reverse rights))
    "exits" -> do
      let ends = waitFor (parMap rseq (\k -> ending n k (digest (row (4 * n) k))) [1 .. 5])
      print (parMap rseq (\k -> mix k (digest (concat ends))) [1 .. 4])
    "state" -> do
      let counted m k = runST $ do
            reference <- newSTRef m
            mapM_ (\x -> modifySTRef' reference (M.insert x k)) (row 30 k)
            readSTRef reference
      print (map (`probe` 2) (waitFor (parMap rseq (counted (head maps)) [1 .. 6])))
    "search" -> do
      let cost path = digest (map (probe (head maps)) path) `mod` 1000
          children path = [k : path | length path < 3, k <- [1 .. 3]]
      print (maps `pseq` minimise (\path -> if length path == 3 then cost path else 0) ((== 3) . length) children [])
    "error" -> print (parMap rseq digest (waitFor (parMap rseq (\k -> ending n k (if k == 3 then error "at the end" else k)) [1 .. 5])))
    "unneeded" -> print (parMap rseq (digest . init) (waitFor (parMap rseq (\k -> ending n k (error "unread")) [1 .. 5])))
    "loop" -> let ends = parMap rseq (\k -> ending n k (digest (concat ends))) [1 .. 4] in print (digest (concat (waitFor ends)))
    "appends" -> print (regroup (digest . snd) (boxes (\x -> [x .. x + 2])))
    "appends-index" -> let index = grouped (4 * n) (replicate 2) 1 in print (index `pseq` regroup (digest . snd) [index])
    "appends-endless" -> print (regroup (digest . take 2 . snd) (boxes (\x -> if x `mod` 89 == 0 then [x ..] else cycle [x])))
    "appends-unneeded" -> print (regroup fst (boxes (\x -> if x `mod` 211 == 0 then error "unread" else [x])))
    "appends-error" -> print (regroup (digest . snd) (boxes (\x -> if x `mod` 211 == 0 then error "read" else [x])))
    "appends-state" -> print (regroup (digest . snd) (boxes (\x -> runST (newSTRef [x] >>= \r -> modifySTRef r (1 :) >> readSTRef r))))
    -- Some fields need what their own readers find.
    "appends-knot" -> do
      let bs = boxes (\x -> if x `mod` 50 == 0 then [x + sum sums] else [x])
          sums = regroup fst bs
      print (waitFor sums `pseq` regroup (digest . snd) bs)
    _ -> error "no such shape"
