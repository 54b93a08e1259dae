{-# LANGUAGE BangPatterns, FlexibleContexts #-}
-- Searches 5x5 soups in Conway's Life, on a 32x32 torus, for the one that lives longest before it repeats.
-- Each soup is run in its own pair of STUArrays. Argument: soups.
import Control.Monad
import Control.Monad.ST
import Control.Parallel.Strategies
import Data.Array.ST
import Data.Bits
import qualified Data.IntMap.Strict as IM
import Data.Word
import System.Environment (getArgs)

type Grid s = STUArray s Int Word8

side :: Int
side = 32

cell :: Int -> Int -> Int
cell x y = (y .&. (side - 1)) * side + (x .&. (side - 1))

-- Writes the next generation, and returns its hash.
step :: Grid s -> Grid s -> ST s Int
step from to = foldM row 0 [0 .. side - 1]
  where
    column x y = do
      a <- readArray from (cell x (y - 1))
      b <- readArray from (cell x y)
      c <- readArray from (cell x (y + 1))
      return $! a + b + c
    row hash y = do
      l <- column (-1) y
      m <- column 0 y
      go y 0 l m hash
    go !y !x !l !m !hash
      | x == side = return hash
      | otherwise = do
          r <- column (x + 1) y
          self <- readArray from (cell x y)
          let new = case l + m + r of { 3 -> 1; 4 -> self; _ -> 0 }
          writeArray to (cell x y) new
          go y (x + 1) m r (if new == 0 then hash else (hash `rotateL` 5 + cell x y + 1) * 1099511628211)

-- The generation at which a soup enters its cycle, and the period.
fate :: Int -> (Int, Int)
fate soup = runST $ do
  a <- newArray (0, side * side - 1) 0
  b <- newArray (0, side * side - 1) 0
  forM_ [0 .. 24] $ \i -> when (testBit soup i) (writeArray a (cell (i `mod` 5) (i `div` 5)) 1)
  live 1 IM.empty a b

live :: Int -> IM.IntMap Int -> Grid s -> Grid s -> ST s (Int, Int)
live !t !seen a b = do
  hash <- step a b
  case IM.lookup hash seen of
    Just t0 -> return (t0, t - t0)
    Nothing -> live (t + 1) (IM.insert hash t seen) b a

batch :: Int -> ((Int, Int), IM.IntMap Int)
batch seed = (maximum [(age, s) | (s, (age, _)) <- fates], IM.fromListWith (+) [(p, 1) | (_, (_, p)) <- fates])
  where fates = [(s, fate s) | r <- take 50 (randoms seed), let s = r .&. (bit 25 - 1)]

main :: IO ()
main = do
  [soups] <- map read <$> getArgs
  let (oldest, periods) = unzip (parMap rdeepseq batch [1 .. soups `div` 50])
  putStrLn ("oldest (age, soup) " ++ show (maximum oldest))
  putStrLn ("periods " ++ show (IM.toList (IM.unionsWith (+) periods)))

randoms :: Int -> [Int]
randoms seed = map (\x -> (x `shiftR` 33) .&. 0x3fffffff) (drop 3 (iterate next seed))
  where next x = x * 6364136223846793005 + 1442695040888963407
