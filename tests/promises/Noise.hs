-- | Prints BYTES bytes that the store cannot compress, so that they take as much of its disks.
module Main (main) where

import qualified Data.ByteString as B
import System.Environment (getArgs)

-- | Longer than a chunk of the store, and no chunk begins at the same place in it as another.
noise :: B.ByteString
noise = fst (B.unfoldrN 1100001 (\x -> Just (fromIntegral (x `div` 256), x * 48271 `mod` 2147483647)) (1 :: Int))

main :: IO ()
main = do
  [bytes] <- map read <$> getArgs
  mapM_ (\done -> B.putStr (B.take (bytes - done) noise)) [0, B.length noise .. bytes]
