-- Mines chain rules  p(x,y), q(y,z), r(z,w) => h(x,w)  from a random knowledge
-- graph whose entities have power-law popularity. Every body is scored by
-- following sampled paths, and the best supported rules are printed.
-- Arguments: entities, facts, relations, samples per body, seed.
module Main (main) where

import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)
import qualified Data.IntMap.Strict as IM
import qualified Data.Map.Strict as M

type Fact = (Int, Int, Int)

data Graph = Graph
  { objects :: !(M.Map (Int, Int) [Int])  -- by subject and relation
  , between :: !(M.Map (Int, Int) [Int])  -- relations, by subject and object
  }

-- | Entity k is drawn with probability about proportional to 1/k.
popular :: Int -> Int -> Int
popular n r = (r `shiftR` 16) `mod` min n (bit (4 + (r .&. 65535) `mod` octaves))
  where octaves = max 1 (61 - countLeadingZeros n)

index :: [Fact] -> Graph
index facts = Graph (M.fromListWith (++) [((s, r), [o]) | (s, r, o) <- facts])
                    (M.fromListWith (++) [((s, o), [r]) | (s, r, o) <- facts])

-- | For each head relation, how many paths along the body it closes.
support :: Graph -> [Int] -> [Int] -> IM.IntMap Int
support g starts body = IM.fromListWith (+)
  [ (h, 1) | x <- starts, w <- foldl' step [x] body
           , h <- M.findWithDefault [] (x, w) (between g) ]
  where step xs r = [y | x <- xs, y <- take 3 (M.findWithDefault [] (x, r) (objects g))]

main :: IO ()
main = do
  [n, m, rels, samples, seed] <- map read <$> getArgs
  let g = index [ (popular n (rand seed i), rand (seed + 1) i `mod` rels, popular n (rand (seed + 2) i))
                | i <- [1 .. m] ]
      bodies = sequence (replicate 3 [0 .. rels - 1])
      best k body =
        let starts = [popular n (rand (seed + 3 + k) i) | i <- [1 .. samples]]
        in maximum ((0, body, 0) : [(c, body, h) | (h, c) <- IM.toList (support g starts body)])
      scored = g `seq` (zipWith best [0 ..] bodies `using` parList rdeepseq)
  mapM_ print (take 3 (sortBy (flip compare) scored))
  print (sum [c | (c, _, _) <- scored])

-- | The i-th pseudo-random number of a seed's sequence; never negative.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral seed * 0xd1342543de82ef95 + fromIntegral i * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
