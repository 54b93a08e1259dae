-- The growth of a wreath product: spheres in the Cayley graph of a lamplighter on a ring of streets.
-- Each sphere is a sharded set, made from the last two.
-- usage: LAMPS RADIUS SHARDS SEED
module Main (main) where

import Control.DeepSeq
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List
import qualified Data.Set as S
import System.Environment

-- Where the lamplighter stands, and lamps of four brightnesses.
data Element = Element !Int !Int deriving (Eq, Ord)
instance NFData Element where rnf e = e `seq` ()

neighbours :: Int -> Int -> Element -> [Element]
neighbours n jump (Element p lamps) =
  [Element ((p + d) `mod` n) lamps | d <- [1, -1, jump, -jump]] ++ [Element p (turn d) | d <- [1, 3]]
  where
    now = (lamps `shiftR` (2 * p)) .&. 3
    turn d = lamps `xor` ((now `xor` ((now + d) .&. 3)) `shiftL` (2 * p))

type Sphere = [S.Set Element]

grow :: Int -> (Element -> [Element]) -> (Sphere, Sphere) -> (Sphere, Sphere)
grow shards moves (inner, this) = (this, outer)
  where
    posted = parMap rdeepseq post this
    post s = accumArray (flip (:)) [] (0, shards - 1) [(shardOf shards e, e) | x <- S.toList s, e <- moves x]
    collect (i, a, b) = (S.fromList (concatMap (! i) posted) S.\\ a) S.\\ b
    outer = posted `deepseq` parMap rseq collect (zip3 [0 ..] inner this)

shardOf :: Int -> Element -> Int
shardOf shards (Element p lamps) = mix (lamps * 31 + p) `mod` shards

main :: IO ()
main = do
  [n, radius, shards, seed] <- map read <$> getArgs
  let jump = 3 + head (randoms seed) `mod` 4
      origin = Element 0 0
      start = (replicate shards S.empty, [S.fromList [origin | i == shardOf shards origin] | i <- [0 .. shards - 1]])
      spheres = map snd (iterate (grow shards (neighbours n jump)) start)
      -- The size, and how many have the lamplighter at home by an even lamp.
      summary s = force (sum (map S.size s), sum (parMap rseq (S.foldl' (\k (Element p l) -> k + fromEnum (p == 0 && even l)) 0) s))
      (sizes, home) = unzip (map summary (take (radius + 1) spheres))
  print (sizes :: [Int])
  print (foldl' (+) 0 home)

mix :: Int -> Int
mix z0 = let z1 = (z0 `xor` (z0 `shiftR` 30)) * 0x3f58476d1ce4e5b9
             z2 = (z1 `xor` (z1 `shiftR` 27)) * 0x14d049bb133111eb
         in (z2 `xor` (z2 `shiftR` 31)) .&. 0x3fffffffffffffff

randoms :: Int -> [Int]
randoms s = map mix (iterate (+ 0x1e3779b97f4a7c15) (mix (s + 1)))
