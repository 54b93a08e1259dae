-- Eight sparks each begin a lazy list of LENGTH cells whose tail is their first field. `main` reads them all.
import Control.Parallel.Strategies
import System.Environment

data List = Nil | Snoc List Int

upto :: Int -> Int -> List
{-# NOINLINE upto #-}
upto i n = if i > n then Nil else Snoc (upto (i + 1) n) (i * i `mod` 1009)

total :: Int -> List -> Int
total a Nil = a
total a (Snoc rest x) = (total $! (a * 3 + x) `mod` 1000003) rest

spin :: Int -> Int -> Int
spin 0 a = a
spin n a = spin (n - 1) $! (a * 31 + n) `mod` 1000003

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  print (map (total 0) (parMap rseq (\k -> upto (spin 30000000 k `mod` 8) n) [1 .. 8]))
