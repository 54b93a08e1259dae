{-# LANGUAGE BangPatterns #-}
-- Every spark walks one cyclic graph, a few of whose labels nobody has forced.
import Control.Parallel.Strategies
import Data.Array
import qualified Data.Array.Unboxed as U
import qualified Data.ByteString.Char8 as B
import Data.List (foldl')

spin :: Int -> Int -> Int
spin n s = foldl' (\a i -> (a * 31 + i) `mod` 1000003) s [1 .. n]
h :: Int -> Int -> Int
h a b = (a * 1000003 + b * 7919 + 13) `mod` 2147483647
hs :: [Int] -> Int
hs = foldl' h 1

data P = PN | PI !Int | PD !Double Int | PB B.ByteString | PG Integer | PF (Int -> Int) | PA (Array Int N) | PU (U.UArray Int Int) | PL Int | PE Int | PS [Int]
data N = N !Int P [N]
graph :: Int -> Int -> Int -> Array Int N
graph lazy s n = a where
  a = listArray (0, n - 1) [N i (p i) [a ! ((i + 1) `mod` n), a ! (h s i `mod` n), a ! (i `div` 2)] | i <- [0 .. n - 1]]
  p i | lazy > 0 && i `mod` lazy == 7 = case i `mod` 3 of {0 -> PL (spin 100 i); 1 -> PE (error "unread"); _ -> PS (iterate (h s) i)}
      | otherwise = case h i s `mod` 11 of
    0 -> PN
    1 -> PD (fromIntegral i / 3) $! (maxBound - i)
    2 -> PB $! B.replicate (if i `mod` 50 == 0 then 3000 else i `mod` 40) 'x'
    3 -> PG $! (toInteger (i + s) ^ (i `mod` 30))
    4 -> let !t = a ! (i `div` 3) in PF (\x -> case t of N j _ _ -> j + x + i)
    5 -> let xs = [a ! ((i + j) `mod` n) | j <- [0 .. (if i `mod` 200 == 0 then 300 else i `mod` 4) - 1]] in foldr seq () xs `seq` (PA $! listArray (1, length xs) xs)
    6 -> PU $! U.listArray (1, i `mod` 9) [i ..]
    7 -> let c = i : s : c in PS c
    _ -> PI (minBound + i)
pv :: Bool -> P -> Int
pv deep p = case p of
  PN -> 0; PI i -> i; PD d i -> truncate d + i; PB b -> B.length b; PG g -> fromInteger g; PF f -> f 3
  PA a -> sum [i | N i _ _ <- elems a]; PU u -> sum (U.elems u); PL x -> if deep then x else 0; PE _ -> 1; PS xs -> sum (take (if deep then 9 else 3) xs)
forced :: Array Int N -> Array Int N
forced a = hs [i + pv False p + sum [j | N j _ _ <- ns] | N i p ns <- elems a] `seq` a
walk :: Int -> Int -> N -> Int
walk 0 !acc _ = acc
walk k !acc (N i p ns) = let b = h acc (i + pv True p) in walk (k - 1) b (ns !! (b `mod` 3))

main :: IO ()
main = start `seq` print (hs (parMap rseq (\k -> spin 1000000 k + walk 50000 k start) [1 .. 32]))
  where start = forced (graph 4000 899 58323) ! 0
