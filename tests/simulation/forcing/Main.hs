-- Sparks that share a large map of lazy lists, and each thing that forcing it can meet.
-- Arguments: the shape, the number of entries, and the look-ups of each spark.
import Control.DeepSeq
import Control.Monad.ST
import Control.Parallel (par, pseq)
import Control.Parallel.Search (minimise)
import Control.Parallel.Strategies
import qualified Data.Array.Unboxed as U
import Data.List (foldl', sort)
import qualified Data.Map.Lazy as M
import Data.STRef
import Debug.Trace (trace)
import System.Environment (getArgs)

mix :: Int -> Int -> Int
mix a b = (a * 7919 + b * 104729 + a * b) `mod` 1000003

digest :: [Int] -> Int
digest = foldl' mix 1

spin :: Int -> Int
spin x = if x < 0 then x else spin (mix x 1)

best :: Int -> Int
best x = maybe 0 cost (minimise cost ((== 2) . length) children [])
  where
    cost path = if length path == 2 then digest (x : path) else 0
    children path = [k : path | length path < 2, k <- [1 .. 3]]

main :: IO ()
main = do
  [shape, entries, lookups] <- getArgs
  let n = read entries :: Int
      -- No spark reads a multiple of 8.
      keys spark = [1 + mix spark k `mod` n `div` 8 * 8 + k `mod` 7 | k <- [1 .. read lookups]]
      score index key = foldl' mix (digest (take 4 (M.findWithDefault [] key index))) [1 .. 40]
      search index = sum (parMap rseq (digest . map (score index) . keys) [1 .. 32])
      run index = print (index `pseq` search index)
      plain k = [mix k j | j <- [0 .. k `mod` 3]]
      table value = M.fromList [(k, value k) | k <- [1 .. n]]
      pairs = force [(mix i 1 `mod` n, [i]) | i <- [1 .. 3 * n]]
      -- `rare-` puts it in two entries that nothing reads, and `often-` in all of those.
      (often, kind) = drop 1 <$> break (== '-') shape
      isOdd k = if often == "rare" then k == 8 || k == 64 else k `mod` 8 == 0
      unneeded k = case kind of
        "error" -> error "unread"
        "loop" -> let xs = length xs `seq` [k] ++ xs in xs
        "spin" -> spin k `seq` []
        "endless" -> [k ..]
        "hoard" -> let xs = [k ..] in length xs `seq` xs
        "huge" -> let xs = U.listArray (0, 2 ^ (30 :: Int)) [k ..] :: U.UArray Int Int in xs `seq` U.elems xs
        "trace" -> trace "unread" [k]
        "search" -> let x = best (spin k) in x `seq` [x]
        "sparks" -> let x = digest [k .. k + 50] in x `par` [x]
        "parallel" -> let x = sum (parMap rseq (\j -> trace "unread" (spin (j + k))) [1 .. 8]) in x `seq` [x]
        _ -> error "no such shape"
  case shape of
    "appends" -> run (M.fromListWith (++) pairs)
    "sorted" -> run (M.map sort (M.fromListWith (++) [(k `mod` 97, v) | (k, v) <- pairs]))
    "lazy" -> run (table plain)
    "late" -> print (search (table plain))
    "selectors" -> run (M.fromList (concat [[(k, a), (k + 1, b)] | k <- [1, 3 .. n], let (a, b) = span even (plain k)]))
    "state" -> run (table (\k -> runST (newSTRef (plain k) >>= \r -> modifySTRef r (k :) >> readSTRef r)))
    "searches" -> run (table (\k -> if k `mod` 64 == 1 then let x = best k in x `seq` [x] else plain k))
    "sparking" -> run (table (\k -> if k `mod` 64 == 1 then parMap rseq (\j -> digest [k .. k + 100 * j]) [1 .. 4] else plain k))
    "failing" -> run (table (\k -> if k `mod` 64 == 1 then error "read" else plain k))
    "traced" -> run (table (\k -> if k == head (keys 32) then trace "read" (plain k) else plain k))
    "hot" -> run (table (\k -> if k == head (keys 32) then let x = foldl' mix k [1 .. 100000] in x `seq` [x] else plain k))
    -- Some entries need what their own readers find.
    "knot" -> let index = table (\k -> if k `mod` 64 == 0 then total `seq` [total] else plain k)
                  total = search index
               in print (index `pseq` total `pseq` digest (concat (M.elems index)))
    -- Each round's sparks make lazy maps, which all of the next round read.
    "rounds" -> let next index = index `pseq` M.unions (parMap rseq (\part -> M.fromList [s `seq` (k, plain s) | k <- [part, part + 8 .. n], let s = score index k]) [1 .. 8])
                 in run (iterate next (table plain) !! 3)
    _ -> run (table (\k -> if isOdd k then unneeded k else plain k))
