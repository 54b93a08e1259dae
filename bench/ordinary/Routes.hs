{-# LANGUAGE FlexibleContexts, RecordWildCards #-}
-- A* between random points of a weighted grid. Arguments: side, queries, seed.
module Main (main) where

import Control.Monad
import Control.Monad.ST
import Control.Monad.State.Strict
import Data.Array.ST
import Data.Array.Unboxed
import Data.Bits
import Data.Maybe (catMaybes)
import qualified Data.Set as Set
import Data.Word
import System.Environment
import Text.Printf

type Cell = (Int, Int)
data World = World { side :: Int, terrain :: UArray Cell Word8 }

uniform :: Int -> State Word64 Int
uniform n = do
  modify' (\s -> s * 6364136223846793005 + 1442695040888963407)
  gets (\s -> fromIntegral (s `shiftR` 33) `mod` n)

randomWorld :: Int -> State Word64 World
randomWorld side = do
  costs <- replicateM (side * side) (fromIntegral <$> uniform 6)
  let terrain = listArray ((1, 1), (side, side)) costs
  pure World{..}

astar :: World -> Cell -> Cell -> Maybe Int
astar World{..} from to@(tx, ty) = runST $ do
  dist <- newArray (bounds terrain) maxBound :: ST s (STUArray s Cell Int)
  writeArray dist from 0
  let h (x, y) = abs (x - tx) + abs (y - ty)
      open c = inRange (bounds terrain) c && terrain ! c > 0
      relax g queue c = do
        let g' = g + fromIntegral (terrain ! c)
        old <- readArray dist c
        if g' < old
          then Set.insert (g' + h c, c) queue <$ writeArray dist c g'
          else pure queue
      loop queue = case Set.minView queue of
        Nothing -> pure Nothing
        Just ((_, c@(x, y)), rest) -> do
          g <- readArray dist c
          if c == to then pure (Just g) else
            loop =<< foldM (relax g) rest (filter open [(x+1,y), (x-1,y), (x,y+1), (x,y-1)])
  loop (Set.singleton (h from, from))

main :: IO ()
main = do
  [n, q, seed] <- map read <$> getArgs
  let cell = (,) <$> (succ <$> uniform n) <*> (succ <$> uniform n)
      (world, trips) = flip evalState (fromIntegral seed) $
        (,) <$> randomWorld n <*> replicateM q (liftM2 (,) cell cell)
      found = catMaybes [astar world a b | (a, b) <- trips]
  printf "%d of %d reachable, longest %d\n" (length found) q (maximum found)
  printf "mean %.3f\n" (fromIntegral (sum found) / fromIntegral (length found) :: Double)
