-- restrictKeys and withoutKeys take the time of the smaller argument. Otherwise this takes hours.
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet

main :: IO ()
main = do
  let visited = IntSet.fromList [0, 2 .. 400000]
      known = IntMap.fromSet id visited
      near i = IntMap.fromList [(i + d, ()) | d <- [0, 1, 2]]
  print (sum [IntMap.size (IntMap.withoutKeys (near i) visited) | i <- [1 .. 50000]])
  print (sum [IntMap.size (IntMap.restrictKeys (near i) visited) | i <- [1 .. 50000]])
  print (sum [sum (IntMap.restrictKeys known (IntMap.keysSet (near i))) | i <- [1 .. 50000]])
