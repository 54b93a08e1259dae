-- The growth function of a permutation group with random generators, by
-- breadth-first search of its Cayley graph over a sharded visited set.
-- Arguments: degree (at most 15), generators, radius, shards, seed.
import Data.Array
import qualified Data.IntSet as IS
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)

-- | A permutation, four bits to a point.
type Perm = Int

data Shard = Shard { seen :: !IS.IntSet, frontier :: !IS.IntSet }

pack :: [Int] -> Perm
pack = foldr (\x p -> p * 16 + x) 0

compose :: Int -> Perm -> Perm -> Perm
compose n p q = foldl' (\r i -> r * 16 + image p (image q i)) 0 [n - 1, n - 2 .. 0]
  where image s i = (s `shiftR` (4 * i)) .&. 15

generator :: Int -> Int -> [Perm]
generator n s = [pack p, pack (map snd (sort (zip p [0 ..])))]
  where p = sortOn (rand s) [0 .. n - 1]

owner :: Int -> Perm -> Int
owner k p = (rand 0 p `shiftR` 11) `rem` k

level :: Int -> Int -> [Perm] -> [Shard] -> [Shard]
level n k gens shards = outboxes `seq` parMap rseq absorb (zip [0 ..] shards)
  where
    outboxes = map expand shards `using` parList rseq
    expand s = accumArray (flip (:)) [] (0, k - 1)
      [(owner k q, q) | p <- IS.toList (frontier s), g <- gens, let q = compose n p g]
    absorb (i, s) = Shard (IS.union (seen s) new) new
      where new = IS.fromList [q | box <- outboxes, q <- box ! i, IS.notMember q (seen s)]

main :: IO ()
main = do
  [n, count, radius, k, seed] <- map read <$> getArgs
  let gens = concatMap (generator n) [seed + 1 .. seed + count]
      unit = pack [0 .. n - 1]
      start = [Shard s s | i <- [0 .. k - 1], let s = IS.fromList [unit | owner k unit == i]]
      size = sum . parMap rseq (IS.size . frontier)
      spheres = takeWhile (> 0) (take (radius + 1) (map size (iterate (level n k gens) start)))
  putStrLn ("spheres " ++ show spheres)
  putStrLn ("ball " ++ show (sum spheres))

-- | A stateless hash: the i-th non-negative random number of a seed.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral (seed * 1000003 + i + 1) * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
