-- A mutable array is filled with N rows of 2 kB. Now and then an earlier row is replaced, so its bale is opened again.
import Control.Monad
import Data.Array
import Data.Array.ST
import System.Environment

row :: Int -> [Int]
{-# NOINLINE row #-}
row seed = let xs = [seed .. seed + 80] in sum xs `seq` xs

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  print $ sum $ map sum $ elems $ runSTArray $ do
    slots <- newArray (1, n) []
    forM_ [1 .. n] $ \i -> do
      writeArray slots i $! row i
      when (i `mod` 50 == 0) (writeArray slots (i `div` 4) $! row (2 * i))
    return slots
