-- Ranks with NaN among them never give a table of another size.
import qualified Control.Parallel.Table as T

main :: IO ()
main = print [T.size (T.smallest 7 rank (T.fromList [(k, k `mod` 10) | k <- [1 .. n]])) | n <- [50, 100, 1000 :: Int]]
  where
    rank k v = fromIntegral (v * k) / fromIntegral v :: Double
