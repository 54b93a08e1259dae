-- Sparks read a vector of short slices of four long byte strings, which take 13 MB.
import Control.DeepSeq
import Control.Parallel.Strategies
import qualified Data.ByteString as B
import qualified Data.Vector as V

spin :: Int -> Int -> Int
spin 0 x = x
spin n x = spin (n - 1) $! x * 6364136223846793005 + 1

main :: IO ()
main = do
  let texts = zipWith B.replicate [1500000, 3145728, 3145728, 5000000] [1 ..]
      slice r i = let text = texts !! (i `mod` 4) in B.take 6 (B.drop (spin 1 (i + r) `mod` (B.length text - 6)) text)
      score slices i = spin 300000 i + V.foldl' (\a b -> a * 31 + fromIntegral (B.last b)) i slices
      play r = let slices = V.generate 30000 (slice r) in slices `deepseq` sum (parMap rseq (score slices) [1 .. 24])
  mapM_ (print . play) [1 .. 3]
