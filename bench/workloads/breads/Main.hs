-- Maps noisy reads to a genome with repeats: backtracking search with
-- substitutions, insertions and deletions over its suffix automaton (a DAG).
-- usage: genome reads readLength edits seed
{-# LANGUAGE RecordWildCards, FlexibleContexts, ScopedTypeVariables #-}
module Main (main) where

import Control.Monad
import Control.Monad.ST
import Control.Parallel (pseq)
import Control.Parallel.Strategies
import Data.Array.ST
import Data.Array.Unboxed
import Data.Bits
import Data.Int
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet
import Data.STRef
import Data.Word
import System.Environment

data Base = A | C | G | T deriving (Eq, Ord, Enum, Bounded, Ix, Show)

mix :: Int -> Int -> Int
mix a b = fromIntegral (f 31 1 (f 27 0x94d049bb133111eb (f 30 0xbf58476d1ce4e5b9 z)) `shiftR` 2)
  where
    z = fromIntegral a * 0x9e3779b97f4a7c15 + fromIntegral b :: Word64
    f s m x = (x `xor` (x `shiftR` s)) * m

baseAt :: Int -> Int -> Base
baseAt seed i
  | mix (seed + 1) block `mod` 5 == 0 && mix (seed + 2) i `mod` 20 /= 0 = pick (mix (seed + 3) (offset + 200 * (block `mod` 7)))
  | otherwise = pick (mix seed i)
  where
    (block, offset) = i `divMod` 200
    pick = toEnum . (.&. 3)

data Automaton = Automaton {edges :: !(UArray (Int, Base) Int32), states :: !Int}

build :: Int -> [Base] -> Automaton
build n text = runST go
  where
    go :: forall s. ST s Automaton
    go = do
      next <- newArray ((0, A), (2 * n, T)) (-1) :: ST s (STUArray s (Int, Base) Int32)
      link <- newArray (0, 2 * n) (-1) :: ST s (STUArray s Int Int)
      len <- newArray (0, 2 * n) 0 :: ST s (STUArray s Int Int)
      count <- newSTRef 1
      let fresh l = do
            v <- readSTRef count
            writeSTRef count $! v + 1
            writeArray len v l
            return v
          redirect c from to p
            | p < 0 = return p
            | otherwise = do
                t <- readArray next (p, c)
                if fromIntegral t /= (from :: Int)
                  then return p
                  else writeArray next (p, c) (fromIntegral (to :: Int)) >> readArray link p >>= redirect c from to
          extend lst c = do
            cur <- fresh . succ =<< readArray len lst
            p <- redirect c (-1) cur lst
            if p < 0 then writeArray link cur 0 else do
              q <- fromIntegral <$> readArray next (p, c)
              lp <- readArray len p
              lq <- readArray len q
              if lp + 1 == lq then writeArray link cur q else do
                clone <- fresh (lp + 1)
                forM_ [minBound ..] $ \b -> readArray next (q, b) >>= writeArray next (clone, b)
                readArray link q >>= writeArray link clone
                void (redirect c q clone p)
                mapM_ (\v -> writeArray link v clone) [q, cur]
            return cur
      foldM_ extend 0 text
      Automaton <$> freeze next <*> readSTRef count

-- | The states where the read ends after at most k edits.
matches :: Automaton -> Int -> [Base] -> IntSet.IntSet
matches Automaton {..} k0 = IntSet.fromList . go k0 0
  where
    out v = [(b, fromIntegral w) | b <- [A .. T], let w = edges ! (v, b), w >= 0]
    go _ v [] = [v]
    go k v r@(x : xs) =
      concat [go k w xs | (b, w) <- out v, b == x]
        ++ if k == 0 then [] else
             concat [go (k - 1) w xs | (b, w) <- out v, b /= x] ++ go (k - 1) v xs ++ concat [go (k - 1) w r | (_, w) <- out v]

main :: IO ()
main = do
  [n, count, len, edits, seed] <- map read <$> getArgs
  let index = build n (map (baseAt seed) [0 .. n - 1])
      noisy r = [if mix (seed + r) i `mod` 14 == 0 then toEnum (mix r i .&. 3) else baseAt seed (start + i) | i <- [0 .. len - 1]]
        where start = mix (seed + 4) r `mod` (n - len)
      place r = case [(k, IntSet.size m) | k <- [0 .. edits], let m = matches index k (noisy r), not (IntSet.null m)] of
        hit : _ -> hit
        [] -> (-1, 0)
      placed = index `pseq` withStrategy (parListChunk 16 rdeepseq) (map place [1 .. count])
  print (states index)
  print (IntMap.toList (IntMap.fromListWith (+) [(k, 1 :: Int) | (k, _) <- placed]), sum (map snd placed))
