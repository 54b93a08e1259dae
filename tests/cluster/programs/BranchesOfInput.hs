-- Sparks take subtrees of an input that a memo trie points to, so they are sent by their paths.
{-# LANGUAGE BangPatterns #-}
import Control.Parallel
import Data.Array.Unboxed
import Data.Bits
import Data.List (foldl')
import System.Environment

mix :: Int -> Int -> Int
mix a b = let c = (a `xor` (a `shiftR` 29) + b) * 6364136223846793005 + 1442695040888963407 in c `xor` (c `shiftR` 31)
spin :: Int -> Int -> Int
{-# NOINLINE spin #-}
spin steps seed = foldl' mix seed [1 .. steps]

-- Plain, strict input.
data Rules = None | Rules !Int !Int !Rules !Rules
rules :: Int -> Int -> Rules
rules 0 _ = None
rules d k = Rules (mix k 1) (mix k 2) (rules (d - 1) (mix k 3)) (rules (d - 1) (mix k 4))
total :: Rules -> Int
total None = 1
total (Rules a b l r) = a + b + total l + total r
below :: Int -> Int -> Rules -> Rules
below d k (Rules _ _ l r) | d > 0 = below (d - 1) (k `shiftR` 1) (if even k then l else r)
below _ _ r = r

-- A memo trie, each of whose nodes points to the input.
data Trie = Trie Rules Int Trie Trie
grow :: Rules -> Int -> Trie
{-# NOINLINE grow #-}
grow rs n = Trie rs (spin 300 n) (grow rs (2 * n)) (grow rs (2 * n + 1))
at :: Trie -> Int -> Int
at t n = case find n of Trie _ x _ _ -> x
  where find 1 = t
        find k = case find (k `shiftR` 1) of Trie _ _ l r -> if even k then l else r

data Case = Case Rules (UArray Int Int) | Empty
judge :: Trie -> Rules -> Case -> Int -> Int -> Int
{-# NOINLINE judge #-}
judge t rs c price i = let own = spin 1000000 (sum [at t k | k <- [1 .. 40]] + i) in own `pseq` own + price + size c + first rs
size :: Case -> Int
{-# NOINLINE size #-}
size (Case r a) = case r of { None -> a ! 0; Rules k _ _ _ -> k }
size Empty = 0
first :: Rules -> Int
{-# NOINLINE first #-}
first r = case r of { None -> 0; Rules k _ _ _ -> k }
dear :: Rules -> Int
{-# NOINLINE dear #-}
dear r = spin 1000000 (total r)

round' :: Int -> Int
round' s = rs `pseq` length jobs `pseq` foldr par () jobs `pseq` foldl' mix 0 jobs
  where
    rs = rules 9 s
    t = grow rs 1
    jobs = concatMap job [1 .. 40]
    job i = case below (4 + i `mod` 4) (mix s i) rs of
      x@(Rules _ _ left _) -> let { !notes = listArray (0, 20000) [i ..]; !c = keep (Case x notes); price = dear left } in offer t rs c price i
offer :: Trie -> Rules -> Case -> Int -> Int -> [Int]
{-# NOINLINE offer #-}
offer t rs c price i = [judge t rs c price i]
keep :: a -> a
{-# NOINLINE keep #-}
keep x = x

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  mapM_ (print . round') [1 .. n]
