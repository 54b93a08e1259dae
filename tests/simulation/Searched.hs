-- A trie of cheap values. One entry has two lazy fields that share an expensive thunk, and one of them needs it only
-- in the attempts of a search.
import Control.Parallel
import Control.Parallel.Search
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import Debug.Trace

data Trie a = Trie a (Trie a) (Trie a)
data Entry = Small !Int | Hard Int Int

trie :: (Int -> a) -> Trie a
trie f = go 1 where go n = Trie (f n) (go (2 * n)) (go (2 * n + 1))

at :: Trie a -> Int -> a
at t n = case find n of Trie x _ _ -> x
  where
    find 1 = t
    find k = case find (k `shiftR` 1) of Trie _ l r -> if even k then l else r

spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]

entry :: Int -> Entry
entry k
  | k == 77777777 = Hard (hard + 1) (maybe 0 id (minimise (+ hard) (> 1) (\n -> [n + 1, n + 2]) 0))
  | otherwise = Small (k * k)
  where
    hard = let v = spin 800000 k in v `pseq` trace "once costly" v

main :: IO ()
main = do
  let table = trie entry
      field i k = case at table k of Small v -> v; Hard a b -> if even i then a else b
      look i = spin 8000 (sum [field i (1 + (i * 7919 + q * 104729) `mod` 5000) | q <- [1 .. 30]])
      late i = let k = look i in k `pseq` k + field i (77777777 + k `div` 2000000)
  print (sum (parMap rseq look [1 .. 100]))
  print (sum (parMap rseq late [1 .. 40]))
