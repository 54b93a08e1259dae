-- An old array holds Ints of which one has the bits of a young address, wherever the nursery lies. Each is then replaced
-- by young lists, twice, and the last must survive the collections that follow.
import Control.Monad
import Data.Array
import Data.Array.ST
import Data.Bits

data Item = Number !Int | Items [Int]

total :: Item -> Int
total (Number n) = n
total (Items xs) = sum xs

main :: IO ()
main = print (sum (map total (elems items)))
  where
    items = runSTArray $ do
      slots <- newListArray (0, 8191 :: Int) [Number (shiftL k 26) | k <- [0 ..]]
      forM_ [0 .. 8191] $ \k -> writeArray slots k $! Number (shiftL k 26)
      forM_ [0 .. 8191] $ \k -> replicateM_ 2 $ do
        n <- total <$> readArray slots k
        let xs = reverse [n `mod` 1000 .. n `mod` 1000 + 30]
        writeArray slots k $! xs `seq` Items xs
      return slots
