-- Counts the words of weight 7 in a random binary linear code by meeting in the
-- middle: the syndromes of all triples of columns are indexed, and every
-- quadruple of later columns is looked up in the index.
-- Arguments: code length, parity checks, seed.
import Data.Array
import qualified Data.IntMap.Strict as IM
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)

data Triple = Triple !Int !Int !Int

type Columns = Array Int Int

parityMatrix :: Int -> Int -> Int -> Columns
parityMatrix n checks seed =
  listArray (0, n - 1) [(rand seed i `shiftR` 7) .&. (bit checks - 1) | i <- [0 ..]]

buildIndex :: Int -> Columns -> IM.IntMap [Triple]
buildIndex n h = IM.fromListWith (++)
  [ (h ! a `xor` h ! b `xor` h ! c, [Triple a b c])
  | a <- [0 .. n - 1], b <- [a + 1 .. n - 1], c <- [b + 1 .. n - 5] ]

-- | The codewords whose fourth and fifth positions are given.
through :: Int -> Columns -> IM.IntMap [Triple] -> (Int, Int) -> [[Int]]
through n h table (d, e) =
  [ [a, b, c, d, e, f, g]
  | f <- [e + 1 .. n - 1]
  , let s = h ! d `xor` h ! e `xor` h ! f
  , g <- [f + 1 .. n - 1]
  , Triple a b c <- IM.findWithDefault [] (s `xor` h ! g) table
  , c < d ]

summary :: [[Int]] -> (Int, Int, [[Int]])
summary ws = (length ws, sum (map (foldl' (\x p -> (x * 211 + p) `mod` 1000003) 0) ws), take 1 ws)

main :: IO ()
main = do
  [n, checks, seed] <- map read <$> getArgs
  let h = parityMatrix n checks seed
      table = buildIndex n h
      pairs = [(d, e) | d <- [3 .. n - 4], e <- [d + 1 .. n - 3]]
      found = map (summary . through n h table) pairs `using` parListChunk 16 rdeepseq
  putStrLn ("syndromes " ++ show (IM.size table))
  putStrLn ("codewords " ++ show (sum [c | (c, _, _) <- found]))
  putStrLn ("checksum " ++ show (sum [s | (_, s, _) <- found]))
  putStrLn ("first " ++ show (take 1 (concat [w | (_, _, w) <- found])))

-- | A stateless hash: the i-th non-negative random number of a seed.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral (seed * 1000003 + i + 1) * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
