-- On one dead path LLVM finds that a range's step is 0, and keeps a call there whose operands are poison.
import System.Environment

down :: Word -> Word -> Word
down next limit = sum [maxBound, next .. limit]

across :: Int -> Int -> Int
across first limit = sum [first, minBound .. limit]

main :: IO ()
main = do
  k <- length <$> getArgs
  let xs = map (maxBound -) [fromIntegral k + 1, 4, 9]
  print [down next limit | next <- xs, limit <- xs]
  print [across first limit | first <- [k, k - 5], limit <- [minBound, k]]
