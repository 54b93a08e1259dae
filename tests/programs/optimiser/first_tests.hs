-- A function's first tests may move to its callers. What an early exit leaves unevaluated stays so.
import Control.Parallel (par, pseq)
import Data.List (foldl')
import qualified Data.Map as Map

data Tree = Leaf | Node Tree !Int Tree

-- Both of the numbers are needed only while the list lasts.
strike :: Int -> Int -> [Int] -> [Int]
strike a b rows = go 1 (a + across) rows
  where
    common = gcd a b
    down = a `quot` common
    across = b `quot` common
    go _ _ [] = []
    go k x later@(mask : rest)
      | x < 0 || x >= 9 = later
      | k == down = mask - x : go (1 :: Int) (x + across) rest
      | otherwise = mask : go (k + 1) x rest

-- The last map is never needed.
fresh :: Map.Map Int () -> [Int] -> [Int]
fresh _ [] = []
fresh seen (x : xs)
  | x `Map.member` seen = fresh seen xs
  | otherwise = x : fresh (if x == 0 then error "after the end" else Map.insert x () seen) xs

-- Two exits, of which the second needs one more argument.
dive :: Int -> Int -> Integer -> Integer
dive depth width weight
  | depth == 0 = 1
  | width <= 0 = 2
  | otherwise = weight + dive (depth - 1) (width `div` (depth - 1) - 1) (weight `div` toInteger (width - 1) + 1)

weigh :: Int -> Tree -> Int
weigh _ Leaf = 0
weigh scale (Node left x right) = scale * x + weigh (scale `div` x) left + weigh (foldl' (+) scale [1 .. x]) right

grow :: Int -> Tree
grow n = if n < 0 then Leaf else Node (grow (n - 2)) n (grow (n - 3))

ping, pong :: Int -> [Int] -> Int
ping _ [] = 0
ping a (x : xs) = a + x + pong (a `rem` x) xs
pong _ [] = 1
pong a (x : xs) = a * x - ping (a `quot` x) xs

halves :: Int -> Int -> Int
halves 0 _ = 0
halves n seed = left `par` (right `pseq` left + right + seed)
  where
    left = halves (n - 1) (seed `div` (n - 1))
    right = halves (n - 1) (seed `mod` (n - 1) + 1)

main :: IO ()
main = do
  zero <- length <$> getContents
  print [strike a b rows | (a, b, rows) <- [(zero, zero, []), (undefined, undefined, replicate zero 1), (2, 4, [5 .. 11])]]
  print (take 2 (strike (zero + 2) 1 (7 : 8 : undefined)))
  print (fresh Map.empty [3, 1, 3, 2, 1, zero], fresh undefined (replicate zero 1))
  print [dive d w 1000 | d <- [zero .. 4], w <- [0, 1, 7, 90]]
  print (dive zero undefined undefined, dive (zero + 1) zero undefined)
  print (weigh undefined (grow (zero - 1)), [weigh 500 (grow n) | n <- [zero .. 8]])
  print [ping 17 xs | xs <- [[], [zero], [5, zero], [5, 3, 2, zero]]]
  print [halves n 1000 | n <- [zero .. 6]]
  print (sum [x * step | let step = 10 `div` zero, x <- replicate zero 1] :: Int)
