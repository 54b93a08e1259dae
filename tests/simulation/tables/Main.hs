-- Tables, and each thing that they can meet. The simulator makes them tiny, so these have many shards and blocks.
import Control.Monad.ST
import Control.Parallel.Search (minimise)
import Control.Parallel.Strategies
import qualified Control.Parallel.Table as T
import Data.STRef
import qualified Data.Set as Set
import System.Environment (getArgs)

next :: Int -> Int -> [Int]
next size s = [(s * s + 1) `mod` size, (3 * s + 2) `mod` size, s `div` 2]

numbers :: Int -> T.Table Int Int
numbers n = T.fromList [(i, i * i) | i <- [1 .. n]]

-- It is neither associative nor commutative.
lopsided :: Int -> Int -> Int
lopsided a b = 3 * a - b

shuffle :: Int -> T.Table Int Int -> T.Table Int Int
shuffle size = T.regroup lopsided (\k v -> (0, v) : [(j, v + k) | j <- next size k])

digest :: T.Table Int Int -> Int
digest = T.reduce lopsided 0 (+)

endless :: Int -> Int
endless n = if n < 0 then n else endless (n `mod` 1000 + 1)

main :: IO ()
main = do
  [shape, argument] <- getArgs
  let n = read argument
  case shape of
    "levels" -> print (map T.size (T.levels (next n) [0]))
    "undirected" -> do
      let moves s = [(s + 1) `mod` n, (s - 1) `mod` n, 3 * s `mod` n, head [t `div` 3 | t <- [s, s + n, s + 2 * n], t `mod` 3 == 0]]
      print [(T.size level, T.reduce (+) 0 const level) | level <- T.levelsUndirected moves [1]]
    "beam" -> print (map digest (take 3 (iterate (T.smallest n (\_ v -> v `mod` 7) . shuffle (4 * n)) (numbers n))))
    "path" -> print (T.shortestPath (map show . next n . read) (== show (n - 2)) ["0"])
    -- Owners begin to expand the last level that is demanded.
    "guess" -> do
      let moves s | s < 3 * n = [s + n, s `div` 2] | even s = [endless s] | otherwise = error "not needed"
      print [(T.size level, T.reduce (+) 0 const level) | level <- take 4 (T.levels moves [0 .. n - 1])]
    "rounds" -> print (map digest (take 4 (iterate (shuffle n) (numbers n))))
    "burst" -> print (digest (T.regroup lopsided (\k _ -> [(k * j `mod` n, j) | j <- [1 .. n]]) (numbers 3)))
    "lists" -> print (T.toList (T.regroup (++) (\k v -> [(k `mod` 5, [v])]) (numbers n)))
    -- Equal sets of different shapes are one key.
    "shapes" -> print (T.toList (T.regroup lopsided (\k v -> [(Set.fromList (take 6 (iterate (\x -> (x + 1) `mod` 7) (k `mod` 7))), v)]) (numbers n)))
    "joins" -> do
      let (a, b) = (shuffle n (numbers n), T.filterWithKey (\k _ -> even k) (numbers (4 * n)))
      print (map digest [T.unionWith lopsided a b, T.intersectionWith lopsided a b, T.mapWithKey (+) (T.difference a b)])
      print [T.lookup k a | k <- [0, 7 .. n]]
    "sparks" -> do
      let shared = shuffle n (numbers n)
          pair i = let own = shuffle (n + i) shared in (own, digest own)
          (tables, digests) = unzip (parMap (evalTuple2 rseq rseq) pair [1 .. 3])
      print (digests, map (T.lookup 0) tables)
    "nested" -> print (digest (T.mapWithKey (\k v -> if k `mod` 10 == 0 then digest (shuffle k (numbers 12)) else v) (numbers n)))
    "state" -> print $ runST $ do
      table <- newSTRef (numbers n)
      modifySTRef' table (shuffle n . T.mapWithKey (\k v -> runST (newSTRef k >>= \r -> modifySTRef r (+ v) >> readSTRef r)))
      digest <$> readSTRef table
    "search" -> print (minimise (\path -> digest (shuffle (9 + sum path) (numbers n)) `mod` 50) ((== 2) . length) (\path -> [1 : path, 2 : path]) [])
    -- The first entry in the table's order counts.
    "error" -> do
      let first = T.keys (numbers n) !! (n `div` 2)
          later = Set.fromList (drop (n `div` 2) (T.keys (numbers n)))
          value k | k == first = error ("at " ++ show k) | k `Set.notMember` later = k | even k = endless k | otherwise = error "later"
      print (digest (T.regroup (+) (\k _ -> [(k `mod` 9, value k)]) (numbers n)))
    "unneeded" -> do
      let broken = T.regroup (+) (\k v -> [(k, if k == 5 then error "not needed" else v)]) (numbers n)
      print (fst (withStrategy (evalTuple2 r0 rpar) (digest (shuffle n (numbers n)), broken)))
    "loop" -> let knot = T.mapWithKey (\k v -> if k == n then T.size knot else v) (numbers n) in print (T.size knot)
    _ -> error "no such shape"
