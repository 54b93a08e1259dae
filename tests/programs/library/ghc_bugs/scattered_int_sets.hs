-- Random histories of operations on IntSets, in step with Data.Set. The keys mix clusters of every width, so that
-- packed keys, bitmaps and branches meet in every way. GHC 9.0's `compare` is wrong for IntSets.
import Data.Bits
import qualified Data.IntSet as I
import Data.List (foldl')
import qualified Data.Set as S

noise :: Int -> Int -> Int
noise a b = let x = (a * 0x1e3779b97f4a7c15 + b) * 0x2545f4914f6cdd1d in (x `xor` shiftR x 29) * 0x14d049bb133111eb

below :: Int -> Int -> Int -> Int
below n a b = shiftR (noise a b) 20 `mod` n

-- Each world has its own few bits in which keys differ, so its sets overlap.
key :: Int -> Int -> Int
key world seed = [0, -1, minBound, maxBound] !! below 4 world 0 `xor` foldl' xor 0 flips
  where
    flips = [bit (position i) | i <- [1 .. 3 + world `mod` 9], testBit (noise seed world) (40 + i)]
    position i = below ([8, 14, 64, 64] !! below 4 world i) i world

type Both = (I.IntSet, S.Set Int)

step :: Int -> [Both] -> Int -> Both
step world pool n = case pick 14 1 of
  0 -> (I.fromList keys, S.fromList keys)
  1 -> (foldl' (flip I.insert) a keys, foldl' (flip S.insert) a' keys)
  2 -> (foldl' (flip I.delete) a keys, foldl' (flip S.delete) a' keys)
  3 -> (I.union a b, S.union a' b')
  4 -> (I.intersection a b, S.intersection a' b')
  5 -> (I.difference a b, S.difference a' b')
  6 -> (I.filter keep a, S.filter keep a')
  7 -> (fst (I.split k a), fst (S.split k a'))
  8 -> (snd (I.split k a), snd (S.split k a'))
  9 -> (I.unions (map fst some), S.unions (map snd some))
  10 -> (I.deleteMin (I.deleteMax a), S.deleteMin (S.deleteMax a'))
  11 -> (I.unions (map I.singleton keys), S.fromList keys)
  12 -> (I.fromList (I.toDescList a), a')
  _ -> (I.singleton k, S.singleton k)
  where
    pick most = below most (1000 * world + n)
    (a, a') = pool !! pick (length pool) 2
    (b, b') = pool !! pick (length pool) 3
    keys = [key world (1000 * n + i) | i <- [1 .. pick ([4, 40, 700] !! pick 3 4) 5]]
    k = key world n
    keep x = below (2 + pick 9 6) x n /= 0
    some = take (pick 9 7) pool

agrees :: Int -> Both -> Bool
agrees k (a, a') =
  (I.toList a, I.toDescList a, I.size a, I.member k a, I.lookupLT k a, I.lookupGE k a)
    == (S.toList a', S.toDescList a', S.size a', S.member k a', S.lookupLT k a', S.lookupGE k a')
    && all (`I.member` a) a'

relate :: Both -> Both -> Bool
relate (a, a') (b, b') =
  (a == b, compare a b, I.isSubsetOf a b, I.disjoint a b)
    == (a' == b', compare a' b', S.isSubsetOf a' b', S.disjoint a' b')

-- The steps that went wrong, and the sum of the sizes.
history :: Int -> ([Int], Int)
history world = ([n | (n, new : old) <- zip [0 ..] pools, not (isRight n new old)], sum (map (I.size . fst . head) pools))
  where
    pools = scanl (\pool n -> step world pool n : take 7 pool) [(I.empty, S.empty)] [1 .. 60]
    isRight n new old = agrees (key world (-n)) new && and [relate new other && relate other new | other <- new : old]

main :: IO ()
main = mapM_ (print . history) [1 .. 36]
