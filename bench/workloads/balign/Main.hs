-- Exact sum-of-pairs alignment of three related sequences. The cube of scores is cut into
-- tiles; the tiles of one anti-diagonal plane run in parallel and pass on their faces.
-- usage: tilesPerSide tileSize seed
{-# LANGUAGE BangPatterns, NamedFieldPuns, MultiWayIf, FlexibleContexts #-}
module Main (main) where

import Control.DeepSeq (NFData (..))
import Control.Monad (forM_)
import Control.Parallel.Strategies
import Data.Array.ST
import Data.Array.Unboxed
import Data.Bits
import Data.List (foldl')
import qualified Data.Map.Strict as M
import System.Environment

type Sequence = UArray Int Char
type Face = UArray (Int, Int) Int

data Tile = Tile {east, north, top :: !Face}

instance NFData Tile where rnf t = t `seq` ()

noise :: Int -> [Int]
noise = map (\x -> (x `shiftR` 20) .&. 0xffffff) . tail . iterate (\x -> x * 2862933555777941757 + 3037000493)

descendant :: Int -> Int -> String -> Sequence
descendant n seed = listArray (1, n) . concat . zipWith change (noise seed)
  where
    change r c = case r `mod` 16 of
      0 -> []
      1 -> [c, residue (r `div` 16)]
      k | k < 5 -> [residue (r `div` 16)]
      _ -> [c]

residue :: Int -> Char
residue r = "ACDEFGHIKLMNPQRSTVWY" !! (r `mod` 20)

gap :: Int
gap = -3

similar :: Char -> Char -> Int
similar a b = if a == b then 5 else -1

tile :: (Sequence, Sequence, Sequence) -> Int -> M.Map (Int, Int, Int) Tile -> (Int, Int, Int) -> Tile
tile (xs, ys, zs) b before (ti, tj, tk) =
  Tile {east = face (\j k -> (b, j, k)), north = face (\i k -> (i, b, k)), top = face (\i j -> (i, j, b))}
  where
    face f = listArray ((0, 0), (b, b)) [cube ! f u v | u <- [0 .. b], v <- [0 .. b]]
    side f key = maybe (\_ -> 0) (\t -> (f t !)) (M.lookup key before)
    west = side east (ti - 1, tj, tk)
    south = side north (ti, tj - 1, tk)
    bottom = side top (ti, tj, tk - 1)
    cube = runSTUArray $ do
      a <- newArray ((0, 0, 0), (b, b, b)) 0
      forM_ [0 .. b] $ \i -> forM_ [0 .. b] $ \j -> forM_ [0 .. b] $ \k ->
        writeArray a (i, j, k) =<< if
          | i == 0 -> pure (west (j, k))
          | j == 0 -> pure (south (i, k))
          | k == 0 -> pure (bottom (i, j))
          | otherwise -> do
              let !x = xs ! (ti * b + i)
                  !y = ys ! (tj * b + j)
                  !z = zs ! (tk * b + k)
                  from di dj dk s = (+ s) <$> readArray a (i - di, j - dj, k - dk)
              options <- sequence
                [ from 1 1 1 (similar x y + similar x z + similar y z)
                , from 1 1 0 (similar x y + 2 * gap), from 1 0 1 (similar x z + 2 * gap), from 0 1 1 (similar y z + 2 * gap)
                , from 1 0 0 (2 * gap), from 0 1 0 (2 * gap), from 0 0 1 (2 * gap) ]
              pure (maximum options)
      return a

main :: IO ()
main = do
  [t, b, seed] <- map read <$> getArgs
  let ancestor = map residue (noise seed)
      child k = descendant (t * b) (seed + k) ancestor
      seqs = (child 1, child 2, child 3)
      plane d = [(i, j, k) | i <- [0 .. t - 1], j <- [0 .. t - 1], let k = d - i - j, inRange (0, t - 1) k]
      wave before d = M.fromList (zip (plane d) (parMap rdeepseq (tile seqs b before) (plane d)))
      [Tile {top}] = M.elems (foldl' wave M.empty [0 .. 3 * (t - 1)])
  putStrLn ("score " ++ show (top ! (b, b)) ++ ", face " ++ show (sum (elems top)))
