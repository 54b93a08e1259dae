{-# LANGUAGE BangPatterns #-}
-- Searches random eight-state automata for the best branch predictor. Every
-- candidate replays the same long trace, which is produced lazily, and is
-- dropped once it has made too many mistakes.
-- Arguments: trace length, candidates, seed.
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)

data Branch = Branch !Int !Bool

-- | A program with eight branch sites: loops, correlated tests and noise.
trace :: Int -> [Branch]
trace seed = go 0 0
  where
    go :: Int -> Int -> [Branch]
    go !i !history = Branch site taken : go (i + 1) ((history * 2 + fromEnum taken) .&. 255)
      where
        r = rand seed i `shiftR` 8
        site = (i + (history .&. 1)) .&. 7
        taken | r `mod` 20 == 0 = testBit r 20
              | site < 4 = (i `div` 8) `mod` (site + 2) /= 0
              | site < 6 = testBit history 1 /= testBit history 3
              | otherwise = testBit (i `div` 64) (site - 6)

-- | A machine packs sixteen 3-bit transitions; states 4 to 7 predict "taken".
-- Gives the branches survived and the mistakes made.
replay :: Int -> [Branch] -> Int -> (Int, Int)
replay allowed branches machine = go 0 0 0 branches
  where
    go :: Int -> Int -> Int -> [Branch] -> (Int, Int)
    go !n !wrong !states (Branch site taken : rest)
      | wrong < allowed = go (n + 1) wrong' states' rest
      where
        s = (states `shiftR` (3 * site)) .&. 7
        s' = (machine `shiftR` (3 * (2 * s + fromEnum taken))) .&. 7
        states' = states `xor` ((s `xor` s') `shiftL` (3 * site))
        wrong' = if (s >= 4) == taken then wrong else wrong + 1
    go n wrong _ _ = (n, wrong)

main :: IO ()
main = do
  [len, count, seed] <- map read <$> getArgs
  let branches = take len (trace seed)
      machines = [rand (seed + 77) i .&. (bit 48 - 1) | i <- [1 .. count]]
      runs = parMap rdeepseq (replay (len * 2 `div` 5) branches) machines
      ranked = sort [(wrong, negate n, m) | ((n, wrong), m) <- zip runs machines]
  putStrLn ("finished " ++ show (length (filter ((== len) . fst) runs)))
  putStrLn ("replayed " ++ show (sum (map fst runs)))
  putStrLn ("best " ++ show [(w, m) | (w, _, m) <- take 3 ranked])

-- | A stateless hash: the i-th non-negative random number of a seed.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral (seed * 1000003 + i + 1) * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
