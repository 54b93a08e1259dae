-- It makes 200 kB of random numbers, and then only reads them.
import Data.Array.Unboxed

main :: IO ()
main = print (walk (3000000 :: Int) 1)
  where
    table = listArray (0, 24999) (iterate (* 6364136223846793005) 3) :: UArray Int Int
    walk 0 x = x
    walk n x = walk (n - 1) $! table ! (x `mod` 25000) + n
