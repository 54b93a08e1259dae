{-# LANGUAGE BangPatterns #-}
-- Things that a snapshot may find under way. Each takes a few seconds.
import Control.Monad
import Control.Monad.ST
import Control.Parallel
import Data.Array.ST
import Data.STRef
import System.Environment

churn :: Int -> Int -> Int
{-# NOINLINE churn #-}
churn 0 !x = x
churn n !x = churn (n - 1) ((x * 48271 + 1) `rem` 2147483647)

-- A loop first uses it near its end, and until then its frame may hold the constant's slot.
late :: Int
{-# NOINLINE late #-}
late = length (show (product [1 .. 300 :: Integer]))

loop :: Int -> Int -> Int
{-# NOINLINE loop #-}
loop 0 !total = total
loop n !total = loop (n - 1) (churn 1000 total + if n < 5 then late else 0)

-- Sparks choose among references, so other nodes hold their keys.
state :: Int -> Int
state rounds = runST $ do
  table <- newArray (0, 99999) 1 :: ST s (STUArray s Int Int)
  counters <- mapM newSTRef [1 .. 50]
  forM_ [1 .. rounds] $ \turn -> do
    let chosen = [counters !! (churn 300000 (16 * turn + k) `mod` 50) | k <- [0 .. 15]]
    foldr par (return ()) chosen
    forM_ [1 .. 99999] $ \i -> liftM2 (\a b -> (3 * a + b + turn) `rem` 1000003) (readArray table (i - 1)) (readArray table i) >>= writeArray table i
    top <- readArray table 99999
    forM_ chosen $ \counter -> modifySTRef' counter (\n -> (7 * n + top) `rem` 1000003)
  sum <$> mapM readSTRef counters

deep :: Int -> Int
deep 0 = 0
deep n = let !rest = deep (n - 1) in churn 400 (rest + n)

main :: IO ()
main = getArgs >>= \[what] -> case what of
  "constant" -> print (loop 1200000 1)
  "state" -> print (state 400)
  "stack" -> print (deep 3000000)
  "integers" -> mapM_ (\k -> print ((3 ^ (6000000 + k) `div` 7 ^ (2000000 :: Int)) `mod` (1000000007 :: Integer))) [1 .. 40 :: Int]
  _ -> interact (unlines . map show . scanl (\total line -> churn 3000 (total + read line)) 0 . lines)
