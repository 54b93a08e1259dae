-- Sparks factorise ranges of numbers by one lazy stream of primes, and each takes its own start from a second stream.
-- Arguments: SPARKS RANGE.
import Control.Parallel.Strategies
import System.Environment (getArgs)

primes :: [Int]
primes = 2 : filter (\n -> all (\p -> n `rem` p /= 0) (takeWhile (\p -> p * p <= n) primes)) [3, 5 ..]

factors :: Int -> Int
factors = go primes
  where
    go ps@(p : rest) n
      | p * p > n = fromEnum (n > 1)
      | n `rem` p == 0 = 1 + go ps (n `quot` p)
      | otherwise = go rest n

main :: IO ()
main = do
  [sparks, size] <- map read <$> getArgs
  let starts = iterate (\x -> x + x `div` 97 + factors x) (10 ^ (10 :: Int))
  print (sum (parMap rseq (\from -> sum (map factors [from .. from + size])) (take sparks starts)))
