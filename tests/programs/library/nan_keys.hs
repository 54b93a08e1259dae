-- A NaN among the keys breaks a Map's order. What is then found, and where, is as in GHC.
import Data.List (foldl')
import qualified Data.Map as Map
import qualified Data.Set as Set

keys :: Int -> [Double]
keys seed = [key (r `div` 65536 `mod` 13) | r <- take (seed `mod` 11) (tail (iterate next seed))]
  where
    next r = (r * 1103515245 + 12345) `mod` 2147483648
    key n = if n == 3 then 0 / 0 else fromIntegral n

report :: Show a => String -> ([Double] -> [Double] -> a) -> IO ()
report name f = putStrLn (name ++ " " ++ show (foldl' (\h c -> h * 31 + fromEnum c) 0 text))
  where text = concat [show (f (keys seed) (keys (seed * 7 + 1))) | seed <- [1 .. 3000]]

main :: IO ()
main = do
  let table ks = Map.fromList (zip ks [1 :: Int ..])
  report "fromList" (\a _ -> table a)
  report "nearest" (\a b -> [f k (table a) | k <- b, f <- [Map.lookupLT, Map.lookupLE, Map.lookupGT, Map.lookupGE]])
  report "lookupIndex" (\a b -> map (`Map.lookupIndex` table a) b)
  report "subset" (\a b -> Set.fromList (filter (> 7) a) `Set.isSubsetOf` Set.fromList (a ++ b))
  report "mconcat" (\a b -> (mconcat (map table [a, b, a]), mconcat (map Set.fromList [a, b, a])))
