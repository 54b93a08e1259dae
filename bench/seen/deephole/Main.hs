{-# LANGUAGE BangPatterns #-}
-- Deep holes of a random permutation code: rankings that are far from every codeword, by Spearman's
-- footrule. The code is a large trie, built in parallel, in which every hill climber looks up nearest codewords.
-- Arguments: length, codewords for each pair of first symbols, climbers.
import Control.DeepSeq
import Control.Parallel.Strategies
import Data.Bits
import qualified Data.IntMap.Strict as IM
import Data.List
import System.Environment (getArgs)

newtype Trie = Trie (IM.IntMap Trie)

instance NFData Trie where rnf (Trie m) = rnf m

leaf :: Trie
leaf = Trie IM.empty

add :: Trie -> [Int] -> Trie
add t [] = t
add (Trie m) (x : xs) = Trie (IM.insert x (add (IM.findWithDefault leaf x m) xs) m)

shuffle :: Int -> [Int] -> [Int]
shuffle seed = go (randoms (seed * seed `xor` seed `shiftL` 21))
  where
    go (r : rs) xs@(_ : _) = let x = xs !! (r `mod` length xs) in x : go rs (delete x xs)
    go _ _ = []

code :: Int -> Int -> Trie
code n each = branch [1 .. n] (\a -> branch (delete a [1 .. n]) (below a))
  where
    branch keys f = Trie (IM.fromList (zip keys (parMap rseq f keys)))
    below a b = foldl' add leaf [shuffle ((a * n + b) * each + i) ([1 .. n] \\ [a, b]) | i <- [1 .. each]]

-- The distance to the nearest codeword, or the limit if that is less.
nearest :: Trie -> Int -> [Int] -> Int
nearest root limit word = go root word 0 limit
  where
    go _ [] !d !_ = d
    go (Trie m) (x : xs) d best = IM.foldlWithKey' try best m
      where try b y t = let d' = d + abs (x - y) in if d' < b then go t xs d' b else b

-- Exchange two consecutive ranks for as long as that leads further from the code.
climb :: Int -> Trie -> [Int] -> (Int, [Int])
climb n trie start = go (nearest trie (n * n) start) start
  where
    go d w = case [v | k <- [1 .. n - 1], let v = map (exchange k) w, nearest trie (d + 1) v > d] of
      v : _ -> go (d + 2) v
      [] -> (d, w)
    exchange k x | x == k = k + 1
                 | x == k + 1 = k
                 | otherwise = x

main :: IO ()
main = do
  [n, each, climbers] <- map read <$> getArgs
  let trie = code n each
      holes = [climb n trie (shuffle (1000000007 + i) [1 .. n]) | i <- [1 .. climbers]] `using` parListChunk 4 rdeepseq
  trie `seq` putStrLn ("depths " ++ show (IM.toList (IM.fromListWith (+) [(d, 1 :: Int) | (d, _) <- holes])))
  putStrLn ("deepest " ++ show (maximum holes))

randoms :: Int -> [Int]
randoms seed = map (\x -> (x `shiftR` 33) .&. 0x3fffffff) (drop 3 (iterate next seed))
  where next x = x * 6364136223846793005 + 1442695040888963407
