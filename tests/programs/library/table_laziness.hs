-- What a table does not need has no effect, and values are combined as Data.Map combines them.
import qualified Control.Parallel.Table as T
import qualified Data.Map as Map

endless :: Int -> Int
endless n = length (show (product [toInteger n ..]))

-- Level 3 is large enough to have shards.
branches :: (Int -> [Int]) -> Int -> [Int]
branches beyond n = if n >= 2 ^ (15 :: Int) then beyond n else [32 * n + i | i <- [0 .. 31]]

main :: IO ()
main = do
  print (map T.size (take 4 (T.levels (branches (error "not needed")) [1])))
  print (map T.size (take 4 (T.levels (branches (\n -> [endless n])) [1])))
  print (T.shortestPath (branches (error "not needed")) (== 40000) [1])
  print (T.shortestPath (\n -> if n == 1 then error "not needed" else [n]) (== 2) [1, 2 :: Int])
  print (T.fromListWith (error "not needed") [(1 :: Int, 'a'), (2, 'b')])
  print (T.size (T.regroup (+) (error "not needed") (T.empty :: T.Table () ()) :: T.Table Int Int))
  -- The function is associative, and takes the later value first.
  let pairs = [(n `mod` 3, [n]) | n <- [1 .. 200000 :: Int]]
  print (Map.fromList (T.toList (T.fromListWith (++) pairs)) == Map.fromListWith (++) pairs)
  print (T.toList (T.fromList [(n `mod` 3, n) | n <- [1 .. 200000 :: Int]]))
  let many = T.fromList [(n, ()) | n <- [1 .. 50000 :: Int]]
  print (T.lookup () (T.regroup (++) (\n () -> [((), [n])]) many) == Just (reverse (T.keys many)))
  -- Entries that are heavier than a block, and one that makes most of the pairs.
  print [(k, sum v) | (k, v) <- T.toList (T.mapWithKey (\n () -> [1 .. n * 90000]) (T.fromList [(n, ()) | n <- [0 .. 4 :: Int]]))]
  print (T.reduce (+) 0 (*) (T.regroup (+) (\n () -> [(i `div` 2, n) | i <- [0 .. if n == 7 then 1200000 else n `mod` 2]]) many))
