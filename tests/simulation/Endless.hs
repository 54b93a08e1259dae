-- Sparks give lazy trees without end. `main` reads their tops, works for STEPS, and reads a little more.
import Control.Parallel
import Control.Parallel.Strategies
import Data.List (foldl')
import System.Environment

data Tree = Fork Tree !Int Tree

spin :: Int -> Int -> Int
spin n s = foldl' (\a x -> (a * 31 + x) `mod` 1000003) s [1 .. n]

grow :: Int -> Tree
grow s = Fork (grow (spin 3000 s)) s (grow (spin 3001 s))

at :: Int -> Tree -> Int
at path (Fork l x r) = if path <= 1 then x else at (path `div` 2) (if even path then l else r)

main :: IO ()
main = do
  [steps] <- map read <$> getArgs
  let trees = parMap rseq (grow . spin 500000) [1 .. 32]
      path = 2 + spin steps (sum (map (at 1) trees)) `mod` 2
  print (sum (map (at path) trees))
