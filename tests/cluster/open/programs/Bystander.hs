-- Arguments: BAD SIZE WORK. The winner (1) reads a shared table of SIZE entries, which takes about a second to make.
-- With BAD = 1 the losers (8 to 5) allocate without end, after a shared set-up of 0.2 s. They never touch the table.
import Control.Parallel.Search (minimise)
import Data.Array.Unboxed
import Data.List (foldl', iterate')
import qualified Data.Map.Strict as M
import System.Environment
slow :: Int -> Int -> Int
slow 0 x = x
slow k x = slow (k - 1) $! (x * 1103515245 + 12345) `mod` 2147483647
main = do
  [bad, size, work] <- map read <$> getArgs
  let table = foldl' (\m k -> M.insert k (slow (if k > size - 10 then work else 0) k) m) M.empty [1 .. size]
      setUp = slow (2 * work) 1
      row n = listArray (0, 20000) [n ..] :: UArray Int Int
      isSolution 0 = False
      isSolution 1 = M.member 1 table
      isSolution n = setUp >= 0 && bad == 1 && foldr (\r s -> r ! (s `mod` 7)) 0 (iterate' (\r -> row (r ! 1)) (row n)) < 0
  print (minimise id isSolution (\n -> if n == 0 then [8, 7, 6, 5, 1] else []) (0 :: Int))
