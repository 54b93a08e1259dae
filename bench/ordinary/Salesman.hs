{-# LANGUAGE BangPatterns, ScopedTypeVariables #-}
-- Exact travelling salesman by Held-Karp, against the nearest-neighbour tour.
-- Arguments: cities, seed.
module Main where

import Control.Monad
import Data.Array.ST
import Data.Array.Unboxed
import Data.Bits
import Data.Function (on)
import Data.Int
import Data.List
import Data.Word
import Numeric (showFFloat)
import System.Environment

type Matrix = UArray (Int, Int) Int32

xorshift :: Word32 -> Word32
xorshift = step shiftL 5 . step shiftR 17 . step shiftL 13
  where step f k x = x `xor` f x k

distances :: Int -> Word32 -> Matrix
distances n seed = array ((0, 0), (n - 1, n - 1))
  [((i, j), round (sqrt ((x - u) ^ 2 + (y - v) ^ 2))) | (i, (x, y)) <- pts, (j, (u, v)) <- pts]
  where
    coords :: [Double] = map (fromIntegral . (`mod` 1000)) (tail (iterate xorshift seed))
    pts = zip [0 ..] (zip (take n coords) (drop n coords))

-- | Paths from city m through a set of cities, ending at a given one.
heldKarp :: Int -> Matrix -> UArray (Int, Int) Int32
heldKarp m d = runSTUArray $ do
  best <- newArray ((0, 0), (bit m - 1, m - 1)) maxBound
  forM_ [1 .. bit m - 1] $ \set -> forM_ [0 .. m - 1] $ \j -> when (testBit set j) $ do
    let prev = clearBit set j
        go !acc 0 = return acc
        go !acc s = do
          let i = countTrailingZeros s
          v <- readArray best (prev, i)
          go (min acc (v + d ! (i, j))) (s .&. (s - 1))
    writeArray best (set, j) =<< if prev == 0 then return (d ! (m, j)) else go maxBound prev
  return best

main :: IO ()
main = do
  [n, seed] <- fmap read <$> getArgs
  let m = n - 1
      d = distances n (fromIntegral seed)
      table = heldKarp m d
      follow cost = m : unfoldr (pick cost) (bit m - 1, m)
      pick _ (0, _) = Nothing
      pick cost (set, at) = Just (j, (clearBit set j, j))
        where j = minimumBy (compare `on` cost set at) (filter (testBit (set :: Int)) [0 .. m - 1])
      exact = follow (\set at j -> table ! (set, j) + d ! (j, at))
      greedy = follow (\_ at j -> d ! (at, j))
      len t = sum (zipWith (curry (d !)) t (tail (cycle t)))
  putStrLn (intercalate " -> " (map show exact) ++ ": " ++ show (len exact))
  putStrLn ("greedy ratio " ++ showFFloat (Just 4) (on (/) (fromIntegral . len) greedy exact :: Double) "")
