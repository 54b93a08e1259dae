-- The first Costas array of each order: a permutation in which no two pairs of dots have the same displacement.
--
-- Arguments: the number of columns that are tried in parallel, then the orders.
import Control.Monad (forM_, msum)
import Control.Parallel.Strategies
import Data.Bits
import System.Environment (getArgs)

-- The dots, the latest first. The k-th also has the differences that occur between columns k apart.
data Dots = None | Dot !Int !Int !Dots

rows :: Dots -> [Int]
rows None = []
rows (Dot row _ rest) = row : rows rest

-- The rows in which the next dot would repeat a difference. Differences are stored plus 31.
forbidden :: Dots -> Int
forbidden None = 0
forbidden (Dot row differences rest) = bit row .|. differences `shiftR` (31 - row) .|. forbidden rest

place :: Int -> Dots -> Dots
place new = go new
  where
    go carried None = Dot carried 0 None
    go carried (Dot row differences rest) = Dot carried (setBit differences (new - row + 31)) (go row rest)

members :: Int -> [Int]
members 0 = []
members set = countTrailingZeros set : members (set .&. (set - 1))

solve :: Int -> Int -> Int -> Dots -> Maybe Dots
solve n depth column dots
  | column == n = Just dots
  | column < depth = msum (map try free `using` parList rseq)
  | otherwise = msum (map try free)
  where
    free = members ((bit n - 1) .&. complement (forbidden dots))
    try row = solve n depth (column + 1) (place row dots)

main :: IO ()
main = do
  depth : orders <- map read <$> getArgs
  forM_ orders $ \n ->
    putStrLn ("order " ++ show n ++ ": " ++ maybe "none" (show . map (+ 1) . reverse . rows) (solve n depth 0 None))
