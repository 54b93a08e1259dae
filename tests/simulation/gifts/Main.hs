-- A lazy tree that sparks walk again and again, a level deeper each time. Its labels are what a gift may meet.
module Main (main) where

import Control.Monad.ST
import Control.Parallel
import Data.Array.Unboxed
import Data.Bits
import Data.STRef
import Debug.Trace (trace)
import System.Environment (getArgs)

data Tree a = Node a (Tree a) (Tree a)

-- Takes time in proportion to its first argument.
stir :: Int -> Int -> Int
stir 0 x = x .&. 0xffff
stir n x = stir (n - 1) (x * 6364136223846793005 `xor` shiftR x 29 + 1)

grow :: (Int -> a) -> Int -> Tree a
grow label key = Node (label key) (grow label (2 * key)) (grow label (2 * key + 1))

walk :: (a -> Int) -> Int -> Tree a -> Int
walk score levels (Node x l r)
  | levels == 1 = score x
  | levels > 2 = b `par` (a `pseq` both)
  | otherwise = both
  where
    a = walk score (levels - 1) l
    b = walk score (levels - 1) r
    both = stir 20 (score x + 3 * a + 5 * b)

walks :: Int -> (a -> Int) -> Tree a -> [Int]
walks n score tree = [walk score levels tree | levels <- [n - 2, n - 2, n - 1, n - 1, n, n]]

at :: Tree a -> Int -> Tree a
at tree 1 = tree
at tree key = case at tree (key `div` 2) of Node _ l r -> if even key then l else r

labelOf :: Tree a -> a
labelOf (Node x _ _) = x

data Ring = Ring Int (Tree Ring)

program :: String -> Int -> [Int]
program "lazy" n = walks n id (grow (stir 30) 1)
-- The costly labels move unevaluated, while `main` points to them too.
program "shared" n = walks n (const 1) tree ++ map (stir 1) aside ++ walks n id tree
  where
    aside = [let y = stir 6000 key in y `pseq` trace ("once " ++ show key) y | key <- [0 .. 7]]
    pick key = case drop (key `mod` 16) aside of
      x : _ -> Node x (pick (2 * key)) (pick (2 * key + 1))
      [] -> Node key (pick (2 * key)) (pick (2 * key + 1))
    tree = pick 1
-- It keeps subtrees, and reads them between the walks.
program "inside" n = concat [[walk id levels tree, sum (map (walk id 2) kept)] | levels <- [n - 2, n - 1, n - 1, n]]
  where
    tree = grow (stir 30) 1
    kept = [at tree key | key <- [7, 13, 27, 30]]
program "kinds" n = walks n score (grow label 1)
  where
    label key = (3 ^ (40 + key `mod` 50) :: Integer, listArray (0, key `mod` 9) [key ..] :: UArray Int Int, (+ key))
    score (big, array, add) = fromInteger (big `mod` 1009) + sum (elems array) + add 1
program "selectors" n = walks n fst tree ++ walks n snd tree
  where tree = grow (\key -> let (a, b) = stir 30 key `divMod` 7 in (a, b)) 1
program "knot" n = walks n (\(Ring key up) -> case labelOf up of Ring other _ -> key + other) tree
  where tree = grow (\key -> Ring key (at tree (max 1 (key `div` 4)))) 1
program "state" n = runST $ do
  refs <- mapM newSTRef [0 .. 7 :: Int]
  let tree = grow (\key -> (stir 30 key, refs !! (key `mod` 8))) 1
      step (key, total) = let ref = snd (labelOf (at tree key)) in total `pseq` modifySTRef' ref (+ total)
  mapM_ step (zip [15, 27, 7, 30, 13, 31] (walks n (\(x, ref) -> ref `seq` x) tree))
  mapM readSTRef refs
program "error" n = walks n id (grow (\key -> if key == 2 ^ n - 3 then error (show (stir 900 key)) else stir 30 key) 1)
program "loop" n = walks n id tree
  where tree = grow (\key -> if key == 2 ^ n - 3 then labelOf (at tree key) + 1 else stir 30 key) 1
program name _ = error ("no program " ++ name)

main :: IO ()
main = do
  [name, n] <- getArgs
  print (program name (read n))
