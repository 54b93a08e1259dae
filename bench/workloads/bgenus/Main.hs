-- Walks the tree of numerical semigroups to a given genus, counts them, and checks Wilf's
-- inequality. The subtrees differ in size by many orders of magnitude.
-- usage: genus grain seed
module Main (main) where

import Control.Parallel (par, pseq)
import Data.Bits
import Data.List (foldl')
import Data.Word (Word64)
import System.Environment (getArgs)

data Semigroup' = S
  { gaps :: !Integer       -- ^ a bit for each number that is missing
  , genus :: !Int
  , conductor :: !Int
  , multiplicity :: !Int
  , generators :: [Int]    -- ^ minimal, ascending
  }

children :: Semigroup' -> [Semigroup']
children s = [remove x | x <- generators s, x >= conductor s]
  where
    m = multiplicity s
    remove x
      | x == m = S gaps' (genus s + 1) (x + 1) (m + 1) [m + 1 .. 2 * m + 1]
      | otherwise = S gaps' (genus s + 1) (x + 1) m (rest ++ [x + m | not (any (\g -> member (x + m - g)) rest)])
      where
        gaps' = setBit (gaps s) x
        rest = filter (/= x) (generators s)
        member n = n > 0 && not (testBit gaps' n)

data Stats = Stats {leaves, tight, violations :: !Int, digest :: !Word64} deriving Show

instance Semigroup Stats where
  Stats a b c d <> Stats e f g h = Stats (a + e) (b + f) (c + g) (d + h)

instance Monoid Stats where
  mempty = Stats 0 0 0 0

explore :: Int -> Int -> Word64 -> Semigroup' -> Stats
explore limit grain seed = go
  where
    go s
      | genus s == limit = own {leaves = 1}
      | limit - genus s > grain && length kids > 2 = own <> fork (map go kids)
      | otherwise = foldl' (\acc k -> acc <> go k) own kids
      where
        kids = children s
        wilf = length (generators s) * (conductor s - genus s) - conductor s
        own = Stats 0 (fromEnum (wilf == 0)) (fromEnum (wilf < 0)) (rotateL (fromInteger (gaps s) * (2 * seed + 1)) (multiplicity s))
    fork [] = mempty
    fork (x : xs) = let rest = fork xs in x `par` (rest `pseq` (x <> rest))

main :: IO ()
main = do
  args <- getArgs
  case args of
    [g, grain, seed] -> print (explore (read g) (read grain) (read seed) (S 2 1 2 2 [2, 3]))
    _ -> error "usage: bgenus genus grain seed"
