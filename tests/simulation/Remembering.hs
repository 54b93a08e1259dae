-- Memo tables that are short of memory.
import Control.Parallel.Memo
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import System.Environment (getArgs)

-- The orders of a set, with some left out. It needs an entry for nearly every subset.
orders :: (Int -> Int) -> Int -> Int
orders _ 0 = 1
orders self s = sum [self (clearBit s j) | j <- [0 .. 63 - countLeadingZeros s], testBit s j, j * popCount s `mod` 7 /= 3] .&. 0xffffff

program :: String -> Int -> [Int]
program "own" n = take n (parMap rseq (\k -> memoFix (\self s -> orders self s + k) (bit k - 1)) [1 .. 40])
program "shared" n = let f = memoFix orders in take n (parMap rseq (\k -> f (shiftL (bit k - 1) (max 0 (k - n) * 3))) [1 .. 24])
program "alone" n = [memoFix orders (bit n - 1)]
program "long" n = take 1 (memoFix (\self s -> replicate 150 (orders ((.&. 0xffffff) . head . self) s + bit 62)) (bit n - 1))
program "layers" n = take 1 (memoFix step (8, 0))
  where step self (depth, i) = replicate 150 (bit 62 + (i + sum [head (self (depth - 1, j)) | j <- below depth i]) `mod` 1000003)
        below :: Int -> Int -> [Int]
        below 0 _ = []
        below 8 _ = [0 .. n - 1]
        below depth i = [(i * 7919 + j * i * i + depth * j * 131) `mod` n | j <- [1, 2]]
program "sweeps" n = [memoFix (\self k -> if k < n then k * k else sum [self (i `mod` n) | i <- [1 .. 160 * n]]) n]
program "chains" n = [sum [f (20 * i `mod` n + 19) | i <- [1 .. 8 * n]]]
  where f = memoFix (\self k -> if k `mod` 20 == 0 then k else 1 + self (k - 1))
program "inner-chains" n = [memoFix step (-1)]
  where step self k | k < 0 = sum [self (20 * i `mod` n + 19) | i <- [1 .. 8 * n]]
                    | otherwise = if k `mod` 20 == 0 then k else 1 + self (k - 1)
program "many" n = [foldl' (\x f -> f (x .&. 1)) k fs | k <- [1, 2]]
  where fs = [memo (+ i) | i <- [1 .. n]] :: [Int -> Int]
program "deep" n = [memoFix (\self k -> if k == 0 then 0 else 1 + self (k - 1)) n]
program name _ = error ("no program " ++ name)

main :: IO ()
main = do
  [name, n] <- getArgs
  print (program name (read n))
