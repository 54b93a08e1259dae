-- Like Main.hs, for a tree that stays lazy and is searched unevenly. Arguments: LEVELS DEPTH SEED ROUNDS.
-- The tree has no end. Its first LEVELS levels are grown and kept, with as many live thunks below them:
-- 30 levels are 2.1 billion objects, and 69 GB. The subtrees of level 6 are its keys. A few are far busier
-- than the rest, as Zipf's law says: each node of the busiest is tried in 17 variants, and most are in one.
module Main (main) where

import Control.Monad (when)
import Control.Parallel (par, pseq)
import Data.Bits (complementBit, popCount, shiftL, shiftR, xor)
import Data.Word (Word64)
import System.Environment (getArgs)

type Sequence = Word64

data Tree = Node !Sequence Tree Tree

mix :: Word64 -> Word64
mix x = fold 31 (0x94d049bb133111eb * fold 27 (0xbf58476d1ce4e5b9 * fold 30 (x + 0x9e3779b97f4a7c15)))
  where
    fold k z = z `xor` (z `shiftR` k)

energy :: Sequence -> Int
energy s = sum [c * c | k <- [1 .. 63], let c = 64 - k - 2 * popCount ((s `xor` (s `shiftR` k)) `shiftL` k)]

grow :: Word64 -> Sequence -> Tree
grow seed parent = Node s (grow (mix (seed + 1)) s) (grow (mix (seed + 2)) s)
  where
    flipped = complementBit parent (fromIntegral (seed `mod` 64))
    s = if energy flipped <= energy parent + 64 then flipped else parent

-- | How many variants a node is tried in. The root's key is 1, and its children's are 2 and 3.
variants :: Int -> Word64
variants key = if key < 64 then 1 else 1 + 16 `div` fromIntegral (1 + (37 * key + 11) `mod` 64)

-- | Folds so many levels, and sparks the top ones. Nothing below them is evaluated.
search :: Int -> Int -> (Int -> Sequence -> a) -> (a -> a -> a) -> Tree -> a
search levels depth try join = go 0 1
  where
    go level key (Node s l r)
      | level + 1 == levels = try key s
      | level < depth = b `par` (a `pseq` both)
      | otherwise = a `seq` b `seq` both
      where
        a = go (level + 1) (if key < 64 then 2 * key else key) l
        b = go (level + 1) (if key < 64 then 2 * key + 1 else key) r
        both = join (try key s) (join a b)

inVariants :: (Sequence -> a) -> (a -> a -> a) -> Int -> Sequence -> a
inVariants try join key s = go (variants key - 1) (try s)
  where
    go 0 found = found
    go n found = go (n - 1) $! join found (try (s `xor` n))

data Best = Best {lowest :: !Int, winner :: !Sequence}
  deriving (Eq, Ord, Show)

data Rivals = Rivals {rivals :: !Int, totalDistance :: !Int}
  deriving (Show)

rounds :: Int -> Word64 -> Int -> Int -> Tree -> IO ()
rounds n mask levels depth tree = do
  let champion = search levels depth (inVariants (\s -> Best (energy (s `xor` mask)) s) min) min tree
      rival s
        | energy (s `xor` mask) <= 2 * lowest champion = Rivals 1 (popCount (s `xor` winner champion))
        | otherwise = Rivals 0 0
      add (Rivals a b) (Rivals c d) = Rivals (a + c) (b + d)
      others = search levels depth (inVariants rival add) add tree
      next = mix (mask + winner champion + fromIntegral (totalDistance others))
  print champion
  print others
  when (n > 1) (rounds (n - 1) next levels depth tree)

main :: IO ()
main = do
  [levels, depth, seed, count] <- map read <$> getArgs
  let r = mix (fromIntegral seed)
      tree = grow r (mix r)
  print (search levels depth (\_ _ -> 1 :: Int) (+) tree)
  rounds count 0 levels depth tree
