-- Arguments: BAD WAIT. The first child costs 5; its test is a right fold, with no end, over a shared stream.
-- The second costs 1 and wins. Afterwards main reads the stream once, in constant space if it were alone.
import Control.Parallel.Search (minimise)
import System.Environment
slow :: Int -> Int -> Int
slow 0 x = x
slow k x = slow (k - 1) $! (x * 1103515245 + 12345) `mod` 2147483647
plus :: Int -> Int -> Int
{-# NOINLINE plus #-}
plus a b = if a < 0 then 0 else a + b
main = do
  [bad, wait, count] <- map read <$> getArgs
  let stream = map (slow 3000) [1 ..]
      -- Some lazy steps for each element of the stream.
      total (x : xs) = x `seq` go 100 where
        go 0 = total xs
        go k = plus x (go (k - 1 :: Int))
      isSolution 0 = False
      isSolution 1 = slow wait 1 >= 0
      isSolution _ = bad == 1 && total stream < 0
  print (minimise id isSolution (\n -> if n == 0 then [5, 1] else []) (0 :: Int))
  print (sum (take count stream))
