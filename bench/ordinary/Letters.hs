-- Alphametics and magic squares, by drawing digits from a state over the list monad.
import Control.Monad.State
import Data.List (foldl')
import System.Environment (getArgs)

type Draw = StateT [Int] []

draw :: Draw Int
draw = StateT select
  where
    select [] = []
    select (x : xs) = (x, xs) : [(y, x : ys) | (y, ys) <- select xs]

exactly :: Int -> Draw Int
exactly x = do
  pool <- get
  guard (x `elem` pool)
  put (filter (/= x) pool)
  return x

number :: [Int] -> Int
number = foldl' (\n d -> 10 * n + d) 0

money :: Draw (Int, Int, Int)
money = do
  [s, e, n, d, m, o, r, y] <- replicateM 8 draw
  guard (s /= 0 && m /= 0)
  let (a, b, c) = (number [s, e, n, d], number [m, o, r, e], number [m, o, n, e, y])
  guard (a + b == c)
  return (a, b, c)

magic :: Int -> Draw [Int]
magic corner = do
  a <- exactly corner
  b <- draw
  c <- draw
  d <- exactly (34 - a - b - c)
  e <- draw
  i <- draw
  m <- exactly (34 - a - e - i)
  g <- draw
  j <- exactly (34 - d - g - m)
  f <- draw
  h <- exactly (34 - e - f - g)
  n <- exactly (34 - b - f - j)
  k <- draw
  l <- exactly (34 - i - j - k)
  o <- exactly (34 - c - g - k)
  p <- exactly (34 - a - f - k)
  guard (d + h + l + p == 34 && m + n + o + p == 34)
  return [a, f, k, p]

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  print (evalStateT money [0 .. 9])
  print [length (evalStateT (magic corner) [1 .. 16]) | corner <- [1 .. n]]
