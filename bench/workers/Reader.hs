-- Reader list|arrays N: a spark reads data from the root, which is busy for ever with something else.
import Control.Parallel
import Data.Array.Unboxed
import Debug.Trace
import System.Environment

data List a = Nil | Cons !a !(List a)

build :: (Int -> a) -> Int -> List a
build make = go Nil
  where
    go list 0 = list
    go list n = let longer = Cons (make n) list in longer `seq` go longer (n - 1)

total :: (a -> Int) -> List a -> Int
total weigh = go 0
  where
    go sofar Nil = sofar
    go sofar (Cons x rest) = sofar `seq` go (sofar + weigh x) rest

noise :: Int -> Int
noise n = (n * 6364136223846793005 + 1) * (n * 2862933555777941757 + 3)

-- 800 kB that do not compress.
block :: Int -> UArray Int Int
block n = listArray (0, 99999) [noise (noise (n * 100000 + i)) | i <- [0 .. 99999]]

spin :: Int -> Int
spin n = if n == 0 then 0 else spin (n * 6364136223846793005 + 2)

readElsewhere :: (a -> Int) -> List a -> Int
readElsewhere weigh list = list `seq` (done `par` (spin 1 `pseq` done))
  where
    done = let result = total weigh list in result `seq` trace "read" result

main :: IO ()
main = do
  [kind, size] <- getArgs
  print $ case kind of
    "list" -> readElsewhere id (build noise (read size))
    _ -> readElsewhere (! 0) (build block (read size))
