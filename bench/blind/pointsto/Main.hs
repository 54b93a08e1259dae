{-# LANGUAGE BangPatterns #-}
-- Andersen's field-sensitive points-to analysis of a generated program, by semi-naive saturation.
-- Each round joins the new facts, in parallel, against two growing indexes: what each variable or field may
-- point to, and where its value flows.
-- Arguments: the number of modules, a seed.
module Main (main) where

import Control.Parallel (par, pseq)
import qualified Data.IntSet as IS
import qualified Data.Map.Strict as Map
import System.Environment (getArgs)
import System.Random (mkStdGen, randomRs)

type Relation = Map.Map Int IS.IntSet

data Facts = Facts {pointsTo :: !Relation, flowsTo :: !Relation}

-- For a variable p: x = p.f, or p.f = x.
data Access = Load !Int !Int | Store !Int !Int

data Program = Program !Facts !(Map.Map Int [Access])

variables, fields :: Int
variables = 400
fields = 4

-- An object is named after the variable that it is first assigned to. Its fields have negative numbers.
cell :: Int -> Int -> Int
cell object field = -1 - (object * fields + field)

image :: Relation -> Int -> IS.IntSet
image r k = Map.findWithDefault IS.empty k r

relation :: [(Int, IS.IntSet)] -> Relation
relation = Map.fromListWith IS.union

-- A module has random statements over its own variables, and takes some constants from earlier modules.
generate :: Int -> Int -> Program
generate seed m = Program (Facts (relation news) (relation (copies ++ imports))) (Map.fromListWith (++) (loads ++ stores))
  where
    draws :: Int -> Int -> [(Int, Int, Int)]
    draws k count = take count (triples (randomRs (0, 999999999) (mkStdGen ((seed * 1000003 + m) * 8 + k))))
    triples (a : b : c : rest) = (a, b, c) : triples rest
    triples _ = []
    local a = m * variables + a `mod` variables
    news = [(local a, IS.singleton (local a)) | a <- [0 .. 99]]
    copies = [(local a, IS.singleton (local b)) | (a, b, _) <- draws 0 370]
    imports = [(c `mod` m * variables + a `mod` variables, IS.singleton (local b)) | m `mod` 4 /= 0, (a, b, c) <- draws 1 2]
    loads = [(local a, [Load (c `mod` fields) (local b)]) | (a, b, c) <- draws 2 100]
    stores = [(local a, [Store (c `mod` fields) (local b)]) | (a, b, c) <- draws 3 60]

-- Only its own module may write to an object.
writable :: Int -> Int -> Bool
writable variable object = variable `div` variables == object `div` variables

parFold :: (a -> a -> a) -> [a] -> a
parFold _ [x] = x
parFold f xs = right `par` (left `pseq` f left right)
  where
    (as, bs) = splitAt (length xs `div` 2) xs
    left = parFold f as
    right = parFold f bs

unite :: Relation -> Relation -> Relation
unite a b
  | min (Map.size a) (Map.size b) < 4000 = Map.unionWith IS.union a b
  | otherwise = high `par` (low `pseq` Map.union low (Map.insert key (maybe set (IS.union set) same) high))
  where
    (key, set) = Map.elemAt (Map.size a `div` 2) a
    (a1, a2) = Map.split key a
    (b1, same, b2) = Map.splitLookup key b
    low = unite a1 b1
    high = unite a2 b2

both :: Facts -> Facts -> Facts
both (Facts p f) (Facts p' f') = flows `par` (points `pseq` Facts points flows)
  where
    points = unite p p'
    flows = unite f f'

pieces :: Relation -> [Relation]
pieces r
  | Map.size r <= 500 = [r]
  | otherwise = let (a, b) = Map.splitAt (Map.size r `div` 2) r in pieces a ++ pieces b

-- What follows in one step from some new facts, and is not yet known.
derive :: Map.Map Int [Access] -> Facts -> Facts -> Facts
derive accesses (Facts points flows) (Facts newPoints newFlows) = Facts (fresh points (along ++ across)) (fresh flows opened)
  where
    fresh known = Map.filter (not . IS.null) . Map.mapWithKey (\k s -> IS.difference s (image known k)) . relation
    along = [(w, objects) | (v, objects) <- Map.toList newPoints, w <- IS.toList (image flows v)]
    across = [(w, objects) | (v, ws) <- Map.toList newFlows, Just objects <- [Map.lookup v points], w <- IS.toList ws]
    opened =
      [ edge
      | (v, objects) <- Map.toList newPoints
      , access <- Map.findWithDefault [] v accesses
      , o <- IS.toList objects
      , edge <- case access of
          Load f x -> [(cell o f, IS.singleton x)]
          Store f x -> [(x, IS.singleton (cell o f)) | writable v o]
      ]

saturate :: Program -> (Int, Facts)
saturate (Program start accesses) = go 0 start start
  where
    go :: Int -> Facts -> Facts -> (Int, Facts)
    go !rounds !known (Facts p f)
      | Map.null p && Map.null f = (rounds, known)
      | otherwise =
          let work = [Facts x Map.empty | x <- pieces p] ++ [Facts Map.empty x | x <- pieces f]
              new = parFold both (map (derive accesses known) work)
           in go (rounds + 1) (both known new) new

summarise :: (Int -> Int -> Int) -> Relation -> Int
summarise f = parFold f . map (Map.foldl' (\s x -> f s (IS.size x)) 0) . pieces

main :: IO ()
main = do
  [modules, seed] <- map read <$> getArgs
  let link (Program f a) (Program f' a') = Program (both f f') (Map.union a a')
      (rounds, facts) = saturate (parFold link (map (generate seed) [0 .. modules - 1]))
  putStrLn ("rounds: " ++ show rounds)
  putStrLn ("points-to facts: " ++ show (summarise (+) (pointsTo facts)))
  putStrLn ("flow edges: " ++ show (summarise (+) (flowsTo facts)))
  putStrLn ("largest set: " ++ show (summarise max (pointsTo facts)))
