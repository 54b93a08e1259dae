-- Breaks a substitution cipher by restarted hill climbing, scoring keys with
-- the 5-gram counts of a corpus whose words follow Zipf's law.
-- Arguments: corpus letters, restarts, steps per restart, seed.
import Data.Array
import qualified Data.IntMap.Strict as IM
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)

type Key = Array Int Int

-- | Endless text over 0..19; the word of rank r has probability about 1/r.
text :: Int -> Int -> [Int]
text seed stream = concatMap (word . rank . rand (seed + stream)) [0 ..]
  where
    rank r = let b = bit (r `mod` 16) in b + (r `shiftR` 8) `mod` b
    word k = [letter (rand seed (k * 16 + j)) | j <- [1 .. 2 + k `mod` 6]]
    letter r = min (r `mod` 20) ((r `shiftR` 20) `mod` 20)

grams :: [Int] -> [Int]
grams = drop 5 . scanl (\g c -> (g * 32 + c) .&. 0x1ffffff) 0

score :: IM.IntMap Int -> [Int] -> Key -> Int
score model cipher key = foldl' add 0 (grams (map (key !) cipher))
  where add s g = s + IM.findWithDefault 0 g model

swapAt :: Key -> Int -> Key
swapAt k r = k // [(i, k ! j), (j, k ! i)]
  where (i, j) = (r `mod` 20, (r `shiftR` 16) `mod` 20)

shuffled :: Int -> Key
shuffled s = foldl' swapAt (listArray (0, 19) [0 ..]) [rand s (-i) | i <- [1 .. 60]]

climb :: (Key -> Int) -> Int -> Int -> (Int, [Int])
climb f steps s = go 0 (f (shuffled s)) (shuffled s)
  where
    go i best k
      | i == steps = (best, elems k)
      | v >= best = go (i + 1) v k'
      | otherwise = go (i + 1) best k
      where k' = swapAt k (rand s i)
            v = f k'

main :: IO ()
main = do
  [size, restarts, steps, seed] <- map read <$> getArgs
  let counts = IM.fromListWith (+) [(g, 1 :: Int) | g <- grams (take size (text seed 1))]
      model = IM.map (\c -> 66 - countLeadingZeros c) counts
      cipher = map (shuffled seed !) (take 300 (text seed 2))
      runs = parMap rdeepseq (climb (score model cipher) steps) [seed + 9 + r | r <- [1 .. restarts]]
  putStrLn ("5-grams " ++ show (IM.size model))
  putStrLn ("best " ++ show (maximum runs))
  putStrLn ("total " ++ show (sum (map fst runs)))

-- | A stateless hash: the i-th non-negative random number of a seed.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral (seed * 1000003 + i + 1) * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
