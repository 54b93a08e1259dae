-- The usual recursive parallel fold: spark the rest of the list, and work on its head. Arguments: ITEMS SIZE.
import Control.Parallel
import System.Environment (getArgs)

work :: Int -> Int -> Int
work size seed = length (filter (\k -> gcd (toInteger k) (toInteger seed) == 1) [1 .. size])

total :: Int -> [Int] -> Int
total _ [] = 0
total size (x : xs) = rest `par` (own `pseq` own + rest)
  where
    rest = total size xs
    own = work size x

main :: IO ()
main = do
  [items, size] <- map read <$> getArgs
  print (total size [100000 .. 100000 + items - 1])
