-- It adds slowly to a heap that it keeps, so that each snapshot builds on the files of those before.
import Data.List (foldl')
import qualified Data.Vector.Unboxed as U

grow :: Int -> [U.Vector Int] -> Int
grow x kept
  | x < 0 = sum (map U.sum kept)
  | otherwise = part `seq` grow next (part : kept)
  where
    next = foldl' (\a _ -> a * 48271 `rem` 2147483647) x [1 .. 5000000 :: Int]
    part = U.iterateN 2048 (* 6364136223846793005) (2 * next + 1)

main :: IO ()
main = print (grow 1 [U.iterateN 262144 (* 6364136223846793005) 1])
