-- The nearest keys of an IntMap and an IntSet, beside those of a list, as keys are removed.
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet
import Data.List (nub, sort)
import Data.Maybe (listToMaybe)

families :: [[Int]]
families =
  [ [], [0], [minBound], [maxBound], [minBound, -1, 0, maxBound], [-40 .. 40], [250 .. 260] ++ [511, 512, 4095, 4096]
  , take 90 (iterate (\x -> x * 6364136223846793005 + 1442695040888963407) 1)
  , [x * x * x `rem` 5000 - 2000 | x <- [1 .. 120]]
  , [sign * 2 ^ n | sign <- [1, -1], n <- [0, 3 .. 62 :: Int]]
  ]

mistakes :: [Int] -> IntMap.IntMap Int -> IntSet.IntSet -> [Int]
mistakes keys m s = [probe | probe <- probes, not (and (zipWith3 (agree probe) wanted inMap inSet))]
  where
    probes = [minBound, maxBound, 0] ++ [key + step | key <- keys, step <- [-256, -16, -1, 0, 1, 16, 256]]
    wanted = [\p -> reverse (filter (< p) keys), \p -> reverse (filter (<= p) keys), \p -> filter (> p) keys, \p -> filter (>= p) keys]
    inMap = [IntMap.lookupLT, IntMap.lookupLE, IntMap.lookupGT, IntMap.lookupGE]
    inSet = [IntSet.lookupLT, IntSet.lookupLE, IntSet.lookupGT, IntSet.lookupGE]
    agree p list f g = let key = listToMaybe (list p) in f p m == fmap (\k -> (k, negate k)) key && g p s == key

shrinking :: [Int] -> [Bool]
shrinking family = go keys (entries keys) (IntSet.fromList keys)
  where
    keys = sort (nub family)
    entries ks = IntMap.fromList [(k, negate k) | k <- ks]
    go left m s = (null (mistakes left m s) && m == entries left) : case splitAt (length left * 2 `div` 3) left of
      (before, key : after) -> go (before ++ after) (IntMap.update (const Nothing) key (IntMap.alter id (key + 5) m)) (IntSet.delete key s)
      _ -> []

main :: IO ()
main = mapM_ (\family -> let checks = shrinking family in print (length checks, and checks)) families
