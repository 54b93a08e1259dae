-- Sparks in a rolling buffer return lazy strings, which main sums up. Arguments: CHARACTERS.
import Control.Parallel.Strategies
import Data.List (foldl')
import System.Environment (getArgs)

modulus :: Integer
modulus = 2 ^ 521 - 1

-- About a third of a millisecond.
scramble :: Integer -> Integer
scramble x = foldl' (\a _ -> (a * a + x) `mod` modulus) x [1 .. 1000 :: Int]

pieces :: String -> [String]
pieces [] = []
pieces s = take 70 s : pieces (drop 70 s)

number :: String -> Integer
number = foldl (\a c -> 256 * a + toInteger (fromEnum c)) 1

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  let text = unlines (map (show . scramble . number) (pieces (take n (cycle ['a' .. 'z']))) `using` parBuffer 100 rseq)
  print (foldl' (\a c -> 31 * a + fromEnum c) 0 text)
