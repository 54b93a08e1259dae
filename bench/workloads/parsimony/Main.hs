-- Exhaustive maximum parsimony: the Fitch score of every unrooted binary tree on
-- simulated DNA sequences. The subtrees on each small set of taxa are listed once,
-- lazily, for all the trees that contain them. Prints the low end of the
-- distribution of scores and the number of trees.
-- Arguments: taxa, blocks of 15 sites, largest set whose subtrees are kept, seed.
module Main (main) where

import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)
import Data.Array
import qualified Data.IntMap.Strict as IM

-- | Four bits for each site give the bases possible at a subtree's root.
data Sites = End | Block !Int !Sites
data Subtree = Subtree { changes :: !Int, sites :: !Sites }

fitch :: Subtree -> Subtree -> Subtree
fitch (Subtree c xs) (Subtree d ys) = go xs ys
  where
    go (Block a as) (Block b bs) =
      let both = a .&. b
          pair = both .|. both `shiftR` 2
          clash = complement (pair .|. pair `shiftR` 1) .&. 0x111111111111111
          Subtree k rest = go as bs
      in Subtree (k + popCount clash) (Block (both .|. (15 * clash .&. (a .|. b))) rest)
    go _ _ = Subtree (c + d) End

-- | Taxon t descends from taxon t/2, with one site in five redrawn.
taxon :: Int -> Int -> Int -> Subtree
taxon blocks seed t = Subtree 0 (foldr (Block . pack) End [1 .. blocks])
  where
    pack b = sum [bit (4 * i + base t (15 * b + i)) | i <- [0 .. 14]]
    base u i = let r = rand (rand seed u) i
               in if u == 0 || r `mod` 5 == 0 then r `div` 5 `mod` 4 else base (u `div` 2) i

splits :: Int -> [(Int, Int)]
splits s = [ if 2 * popCount t >= popCount s then (t, s - t) else (s - t, t)
           | t <- takeWhile (\u -> u > s - u) (tail (iterate (\u -> (u - 1) .&. s) s)) ]

main :: IO ()
main = do
  [n, blocks, keep, seed] <- map read <$> getArgs
  let full = bit (n - 1) - 1
      outgroup = taxon blocks seed (n - 1)
      kept = listArray (1, full) (map fresh [1 .. full]) :: Array Int [Subtree]
      trees s = if popCount s <= keep then kept ! s else fresh s
      fresh s | popCount s == 1 = [taxon blocks seed (countTrailingZeros s)]
              | otherwise = concatMap joined (splits s)
      joined (a, b) = let ys = trees b in [fitch x y | x <- trees a, y <- ys]
      tally (parts, b) = IM.fromListWith (+)
        [(changes (fitch outgroup (fitch x y)), 1 :: Int) | x <- joined parts, y <- trees b]
      tasks = [(parts, b) | (a, b) <- splits full, parts <- splits a]
      batches = unfoldr (\ts -> if null ts then Nothing else Just (splitAt 4 ts)) tasks
      scores = IM.unionsWith (+) (parMap rseq (IM.unionsWith (+) . map tally) batches)
  print (take 5 (IM.toList scores))
  print (sum (IM.elems scores))

-- | The i-th pseudo-random number of a seed's sequence; never negative.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral seed * 0xd1342543de82ef95 + fromIntegral i * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
