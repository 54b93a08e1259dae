-- Walks COUNT boxed arrays of LENGTH small records twice, so that all are live. Arguments: LENGTH COUNT.
import Data.Array
import Data.List
import System.Environment

data Point = Point !Int !Int

main :: IO ()
main = do
  [n, count] <- map read <$> getArgs
  let arrays = [listArray (1, n) [p | i <- [1 .. n], let p = Point i j, p `seq` True] | j <- [1 .. count]]
      walk start = foldl' (\t a -> foldl' (\u (Point x y) -> u * 3 + x + y) t (elems a)) start arrays
  print (walk (walk 0))
