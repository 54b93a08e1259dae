-- A top-level stream that only a loop reads. GHC unrolls the loop, and runs this in a few megabytes.
import Control.Monad
import Data.List (foldl')
import System.Environment

stream :: [Int]
stream = 1 : 1 : zipWith (\a b -> (a + b) `mod` 1000003) stream (tail stream)

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  forM_ [10, 100, n] $ \k -> print (foldl' (+) 0 (take k stream))
