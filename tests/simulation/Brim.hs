-- COUNT tiny sparks make closures over thunks. `main` calls them all, and then further sparks do.
import Control.Parallel
import Control.Parallel.Strategies
import Data.List (foldl')
import System.Environment

data Fun = Fun !Int (Int -> Int)

mix :: Int -> Int -> Int
mix a b = (a * 31 + b) `mod` 1000003

spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin n s = foldl' mix s [1 .. n]

make :: Int -> Fun
{-# NOINLINE make #-}
make s = let table = [(i, spin 20 (s + i)) | i <- [0 .. 5]] in Fun s (\k -> maybe 0 id (lookup (k `mod` 6) table))

call :: Fun -> Int
call (Fun _ f) = f 3

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  let total = foldl' mix 0
      xs = map make [1 .. n]
      join x@(Fun i f) = case make (spin 6000 i) of Fun j g -> Fun j (f . g)
      ys = parMap rseq join (total (map call xs) `pseq` xs)
  print (total (map call ys))
  print (total (parMap rseq call ys))
