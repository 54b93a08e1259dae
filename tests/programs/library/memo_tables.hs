{-# LANGUAGE DeriveGeneric #-}
import Control.Parallel.Memo
import Control.Parallel.Strategies
import Data.Array.Unboxed
import qualified Data.ByteString.Char8 as B
import Data.Function (fix)
import qualified Data.Map as Map
import qualified Data.Set as Set
import Data.Word
import GHC.Generics (Generic)

data Term = Leaf | Pair Term Term | Named String Double deriving (Eq, Show, Generic)
instance Key Term

-- Its own Eq plays no part.
newtype Blurred = Blurred Int deriving (Show, Generic)
instance Eq Blurred where _ == _ = True
instance Key Blurred

fibs :: (Int -> Integer) -> Int -> Integer
fibs self n = if n < 2 then toInteger n else self (n - 1) + self (n - 2)

fib :: Int -> Integer
fib = memo (fibs fib)

distance :: String -> String -> Int
distance a b = memoFix go (a, b)
  where
    go _ ([], ys) = length ys
    go _ (xs, []) = length xs
    go self (x : xs, y : ys) = minimum [self (xs, y : ys) + 1, self (x : xs, ys) + 1, self (xs, ys) + fromEnum (x /= y)]

-- Each is a key and a value, on a miss and on a hit.
comesBack :: (Key a, Show a) => [a] -> Bool
comesBack xs = let same = memo id in show (map same (xs ++ xs)) == show (xs ++ xs)

-- It passes a dictionary.
nested :: (Key a, Show a) => Int -> a -> String
nested 0 x = memo show x
nested n x = nested (n - 1) (memo (\y -> (y, n)) x)

main :: IO ()
main = do
  print (fib 300, memoFix fibs 301, map (memoFix fibs) [0 .. 20] == map (fix fibs) [0 .. 20])
  print (sum (parMap rseq (\n -> distance (show (fib n)) (show (fib (n + 7)))) [100 .. 160]))
  print (memoFix (\self n -> if n == 0 then 0 else n + self (n - 1)) (300000 :: Int))
  print [memo (+ n) (1 :: Int) | n <- [1 .. 5]]
  print
    [ comesBack ([minBound, maxBound] ++ [s * 2 ^ n + d | s <- [-1, 1], n <- [0 .. 62], d <- [-1, 0 :: Int]])
    , comesBack [0, -0, 1 / 0, 0 / 0, 5e-324, pi :: Double]
    , comesBack [0, 255, maxBound :: Word64]
    , comesBack [()]
    , comesBack [replicate n False | n <- [0 .. 1100]]
    , comesBack [(replicate n (), ()) | n <- [0 .. 600]]
    , comesBack [s * 7 ^ n :: Integer | s <- [-1, 1], n <- [0, 9 .. 900]]
    , comesBack [B.replicate n '\0' | n <- [0 .. 70] ++ [300000]]
    , comesBack [Leaf, Pair Leaf Leaf, Pair (Named "λ" 1) Leaf, Named "" 0]
    , comesBack (map Blurred [1 .. 5])
    , comesBack [listArray (0, n) [n ..] :: UArray Int Int | n <- [-1 .. 9]]
    , comesBack [Map.fromList (zip [1 .. n] (cycle [Left 'a', Right (Just LT)])) | n <- [0 .. 9 :: Int]]
    ]
  let top = map Set.size . Set.splitRoot
      shapes = [foldr Set.insert Set.empty order | order <- [[1 .. 10], [10, 9 .. 1 :: Int]]]
  print (map top shapes, [memo (\set -> n : top set) shape | (n, shape) <- zip [0 ..] shapes])
  print (map (top . memo (shapes !!)) [0, 1])
  putStrLn (nested 3 'x')
  let partial = memo (\n -> if odd n then error "odd" else n `div` (2 :: Int))
  print [x | (n, x) <- zip [0 ..] (parMap rseq partial [0 .. 9]), even n]
  print ((memo undefined :: Int -> Int) `seq` (memoFix undefined :: Int -> Int) `seq` ())
