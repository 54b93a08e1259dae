-- A memo trie of cheap values, in which one thunk logs that it has finished. The mode says which:
--   cheap    an entry that most sparks read
--   hidden   an expensive one, which late sparks reach only through five more thunks
--   waited   an expensive one behind two lazy fields, for which `main` and tasks that have made sparks wait
--   rare     an expensive one so deep in its entry that no sample sees its code
--   searched an expensive one behind two lazy fields, of which one waits for it in an attempt of `minimise`
import Control.Parallel
import Control.Parallel.Search
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import Debug.Trace
import System.Environment

data Trie a = Trie a (Trie a) (Trie a)
data Entry = Small !Int | Hard Int Int | Deep !Entry

trie :: (Int -> a) -> Trie a
trie f = go 1 where go n = Trie (f n) (go (2 * n)) (go (2 * n + 1))

at :: Trie a -> Int -> a
at t n = case find n of Trie x _ _ -> x
  where find 1 = t
        find k = case find (k `shiftR` 1) of Trie _ l r -> if even k then l else r

spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]

main :: IO ()
main = do
  [mode] <- getArgs
  let hard k = let v = spin 100000000 k in v `pseq` trace "FINISHED" v
      hidden h = let { g = spin 3 h; f = spin 4 g; e = spin 5 f; d = spin 6 e; c = spin 7 d }
                 in Hard (c + d + e + f + g + h) (h + g + f + e + d + c)
      least h = maybe 0 id (minimise (\n -> n + h) (> 1) (\n -> [n + 1, n + 2]) 0)
      entry k
        | k == 77777777 && mode == "rare" = foldl' (\e _ -> Deep e) (let h = hard k in Hard (h + 1) (h + 2)) [1 .. 100 :: Int]
        | k == 77777777 && mode == "searched" = let h = hard k in Hard (h + 1) (least h)
        | k == 77777777 = let h = hard k in if mode == "hidden" then hidden h else Hard (h + 1) (h + 2)
        | k == 55555 && mode == "cheap" = trace "FINISHED" (Small k)
        | otherwise = Small (k * k)
      memo = trie entry
      part i e = case e of Small v -> v; Hard a b -> (if even i then a else b); Deep inner -> part i inner
      field i k = part i (at memo k)
      look i = spin 2000000 (sum [field i (1 + (i * 7919 + q * 104729) `mod` 50000) | q <- [1 .. 300]] + field i (if i > 20 then 55555 else 2))
      side k = if mode == "waited" then spin 300000 k `par` spin 300001 k `par` 1 else 0
      late i = let k = look i in k `pseq` side k `pseq` k + field i (77777777 + k `div` 2000000)
      lates = map late [1 .. 40]
  print (sum (parMap rseq look [1 .. 200]))
  print $ case mode of
    "cheap" -> 0
    "waited" -> foldr par () (drop 2 lates) `pseq` sum lates
    _ -> sum (parMap rseq id lates)
