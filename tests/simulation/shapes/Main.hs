-- Small programs for the simulator, in shapes that the workloads lack or cannot make small.
module Main (main) where

import Control.Parallel (par, pseq)
import Control.Parallel.Strategies (parBuffer, parMap, rseq, using)
import Data.Array
import Data.List (foldl', transpose)
import qualified Data.Map as Map
import Debug.Trace (trace)
import System.Environment (getArgs)

-- | Takes about n steps.
work :: Int -> Int -> Int
work 0 x = x
work n x = work (n - 1) ((x * 31 + n) `mod` 1000003)
{-# NOINLINE work #-}

table :: Int -> Map.Map Int Integer
table seed = Map.fromList [(k, toInteger (work 20 (k + seed)) ^ (5 :: Int)) | k <- [1 .. 60]]

topTable :: Map.Map Int Integer
topTable = once "top" (table 7)
{-# NOINLINE topTable #-}

-- | Many sparks read one table.
crowd :: Map.Map Int Integer -> Integer
crowd shared = sum (parMap rseq reader [1 .. 24])
  where
    reader i = let key = work 500 i in key `pseq` toInteger key * sum (Map.elems shared)

-- | Sparks return functions over lazy maps, which other sparks call.
closures :: Integer
closures = sum (parMap rseq (\k -> sum (map ($ k) lookups)) [1, 7 .. 60])
  where
    lookups = parMap rseq (\seed -> let m = table seed in m `pseq` (m Map.!)) [1 .. 8]

-- | Readers at different speeds on a stream that is defined by itself.
knot :: [Int]
knot = parMap rseq (\speed -> sum (map (work speed) (take 150 knotted))) [1, 4 .. 20]
  where
    knotted = 1 : 2 : zipWith (\a b -> work 5 (a + b)) knotted (tail knotted)

-- | Sparks build the rows of a matrix, and others read its columns, so many thunks need each lazy row.
matrix :: Int -> Int
matrix n = digest (foldr pseq (parMap rseq digest (transpose rows)) rows)
  where
    rows = parMap rseq row [1 .. n]
    row i = once (show i) (work 400 i) `pseq` [work 30 (i * n + j) | j <- [1 .. n]]
    digest = foldl' (\total x -> work 20 (total + x)) 0

-- | In each group, sparks return parts of other sparks' results, which the group then also reaches the long way.
-- So the recipe that first brought a part is one that reads it.
relay :: Int -> Int -> Int
relay groups n = sum (parMap rseq group [1 .. groups])
  where
    group g =
      let rows = parMap rseq (\i -> work 500 i `pseq` [[work 20 (g + i + j + k) | k <- [1 .. 4]] | j <- [1 .. 3]]) [1 .. n]
          picks = parMap rseq (\row -> let part = last row in work 500 (sum part) `pseq` Just part) rows
          pause = work 4000 (sum (map length rows))
       in foldr pseq (foldr pseq (pause `pseq` sum (concat [part | Just part <- picks])) picks) rows

-- | Sparks return costly thunks over data that stays with them, and each group evaluates its own. So a reader
-- borrows a thunk, and needs its free variables long after.
deferred :: Int -> Int -> Int
deferred groups n = sum (parMap rseq group [1 .. groups])
  where
    group g = sum (map sum (concat (parMap rseq (thunks . (+ g)) [1 .. n])))
    thunks i =
      let cells = map (work 2) [i .. i + 200]
          pick k = work 8000 k `pseq` take 3 (drop (60 * k) cells)
       in sum cells `pseq` map pick [1 .. 3]

-- | A lent thunk reads a stream, so its recipe has the head of it. The stream is larger than a node's memory.
stream :: Int -> Int
stream n = doubled `par` (work 8000 n `pseq` foldl' (+) 0 (zipWith (+) numbers doubled))
  where
    numbers = take n (iterate (work 1) n)
    doubled = map (* 2) numbers

-- | Only the first failure in sequential order may be reported.
failing :: Int
failing = foldl (\total x -> total `pseq` total + x) 0 (parMap rseq item [1 .. 20])
  where
    item i = work 800 i `pseq` if i `mod` 7 == 0 then error ("item " ++ show i) else i

-- | A cycle of sparks, each of which needs the next.
loop :: Int -> Int
loop n = foldr par (head ring) ring
  where
    ring = [work 800 i `pseq` ring !! ((i + 1) `mod` n) + 1 | i <- [0 .. n - 1]]

-- | Endless sparks that are held for a while, and then dropped before a long sequential stretch.
garbage :: Int -> Int
garbage n = held `pseq` work 3000000 held
  where
    endless = [work (negate i) n | i <- [1 .. 10]]
    held = foldr par (let x = work 200000 n in if x < 0 then sum endless else x) endless

-- | Sparks small enough to be bundled. A few late ones return lazy lists, and a few that nothing needs fail or never end.
crumbs :: Int -> Int -> Int
crumbs n period = sum [sum xs | (i, xs) <- zip [1 ..] (parMap rseq item [1 .. n]), i `mod` period > 1]
  where
    item i = case i `mod` period of
      0 -> work (-1) i `pseq` []
      1 | i > 1 -> error "unneeded"
      2 | i > 2 -> map (work 3) [i .. i + 5]
      _ -> let x = work 20 i in x `pseq` [x]

-- | A scout runs into the end of this list, which the buffer itself never reaches.
scouted :: Int -> Int
scouted n = sum (take n (map (work 600) ([1 .. n + 20] ++ error "too far") `using` parBuffer 8 rseq))

data Trie = Trie Int Trie Trie

-- | Sparks fill an endless trie. Its values are cheap, but for one deep down that all but the first need.
trie :: Bool -> (Trie -> Int -> Int) -> Int
trie isWarm deep = (if isWarm then warmedUp (sum (map (recall root) [20 .. 40])) else id) (sum (parMap rseq ask [1 .. 10]))
  where
    grow n = Trie (if n == 1000 then deep root n else work 3 n) (grow (2 * n)) (grow (2 * n + 1))
    root = grow 1
    ask q = work (if q == 1 then 30000 else 3000) (sum [recall root (1 + work q k `mod` 200) | k <- [1 .. 12]]) `pseq` recall root (recall root (if q == 1 then q else 1000 + q `div` 99) `mod` 200 + 1)

recall :: Trie -> Int -> Int
recall root n = case find n of Trie value _ _ -> value
  where
    find 1 = root
    find k = case find (k `div` 2) of Trie _ left right -> if even k then left else right

-- | Sparks read the same values of two tries, which have one code and differ only in a table that they share.
twins :: Int -> Int
twins keys = warmedUp (ask 0) (sum (parMap rseq ask [1 .. 40]))
  where
    tries = [tabulate (Map.fromList [(k, k * side) | k <- [0 .. 99]]) | side <- [1, 2]]
    ask q = sum [recall t (1 + (q * 37 + k * k) `mod` keys) | k <- [1 .. 10], t <- tries]

-- | Makes a spark, and then grows the top of a tree before any other node can ask for it.
warmedUp :: Int -> Int -> Int
warmedUp top rest = work 9 0 `par` top `pseq` rest
{-# NOINLINE warmedUp #-}

tabulate :: Map.Map Int Int -> Trie
tabulate table = grow 1
  where grow n = Trie (work 12 (n + table Map.! (n `mod` 100))) (grow (2 * n)) (grow (2 * n + 1))
{-# NOINLINE tabulate #-}

data Game = Game Int [Game]

-- | Nested sparks take branches of one lazy game tree. Each reaches the tree through a thunk that only finds it.
game :: Int -> Int
game depth = warmedUp (score 0 2 found) (sum (parMap rseq (\taste -> score taste depth found) [1 .. 6]))
  where
    grow n = Game (work 2 n) [grow (3 * n + k) | k <- [0 .. 2]]
    games = [grow k | k <- [1 .. depth]]
    found = pick (depth - 2) games
    score taste d (Game value moves)
      | d == 0 = work 40 (value + taste)
      | d > depth - 2 && taste > 0 = value + sum (parMap rseq (score taste (d - 1)) moves)
      | otherwise = value + sum (map (score taste (d - 1)) moves)

pick :: Int -> [a] -> a
pick n xs = xs !! n
{-# NOINLINE pick #-}

-- | One code makes most nodes of a trie, but only finds one, which is older than the sparks and which its variables
-- reach. Each spark reads the top of the trie, and takes that node, or a branch whose reversed path leads to another.
grafted :: Int -> Int
grafted depth = stock `pseq` root `pseq` first `par` top `pseq` foldr par (first + sum answers) answers
  where
    stock = graft [] (100 * depth)
    root = graft [(2, stock)] 1
    first = work 300 (negate depth)
    top = work 300 depth `pseq` total depth root
    answers = [work 3000 (total 1 branch + total depth root) | _ <- [1 .. 3 :: Int], branch <- stock : level (depth - 1) root]
    level 0 t = [t]
    level d (Trie _ left right) = level (d - 1) left ++ level (d - 1) right
    total d t = sum [value | Trie value _ _ <- level d t]

graft :: [(Int, Trie)] -> Int -> Trie
graft stocks n = case lookup n stocks of
  Just stock -> stock
  Nothing -> Trie (work 3 n) (graft stocks (2 * n)) (graft stocks (2 * n + 1))
{-# NOINLINE graft #-}

-- | Sparks fill a lazy table whose cells read earlier ones. The last cell may be costly, and all need it.
cells :: String -> Int -> Bool -> Int
cells kind n isHot = sum (parMap rseq reader [1 .. 12])
  where
    -- There is one table, since the runtime may evaluate the cells of one that nothing needs.
    table' = if kind == "map" then Left (Map.fromDistinctAscList [(i, cell i) | i <- [0 .. n]]) else Right (listArray (0, n) (map cell [0 .. n]))
    at i = either (Map.! i) (! i) table'
    cell :: Int -> (Int, Integer)
    cell 0 = (1, 1)
    cell i = let (a, b) = at (i `div` 2); x = (if i == n && isHot then costly else work 8) (a + fst (at (i * 7 `div` 8)))
                 y = b * toInteger x + 1
              in x `pseq` y `pseq` (x, y)
    reader q = work 3000 (sum [fst (at k) | k <- [q, q + 13 .. n - 1]]) `pseq` fromInteger (snd (at (max q n)) `mod` 1009) + fst (at (n - q))

-- | Sparks probe a large map whose values are trivial thunks, some of which share others. One may be costly.
lazyIndex :: Int -> Bool -> Int
lazyIndex n isHot = Map.size entries `pseq` sum (parMap rseq reader [1 .. 12])
  where
    entries = Map.fromDistinctAscList [(k, let v = value k in [v, v + k]) | k <- [0 .. n]]
    value k = (if k == n `div` 3 && isHot then costly else work 1) k
    reader q = work 3000 (sum [last (entries Map.! (k * 7919 `mod` n)) | k <- [q, q + 31 .. n], k * 7919 `mod` n /= n `div` 3])
                 + head (entries Map.! (n `div` 3 + q `div` 13))

-- | Sparks return cheap thunks over data that stays with them, and main evaluates those long after.
distant :: Int
distant = foldr pseq (work 20000 (sum (map length rows)) `pseq` sum (map sum rows)) rows
  where
    rows = parMap rseq row [1 .. 8]
    row i = let known = Map.fromList [(k, work 2 (i + k)) | k <- [1 .. 600]]
                picks = [work 10 (known Map.! (14 * k)) | k <- [1 .. 40]]
             in sum known `pseq` sum (take 12 picks) `pseq` length picks `pseq` drop 12 picks

-- | One code is cheap many times, and then expensive and needed by every spark.
late :: Int
late = sum [share 2 steps | steps <- [1 .. 30]] + share 12 6000

share :: Int -> Int -> Int
share n steps = let x = (if steps < 6000 then work steps else costly) n in sum (parMap rseq (\i -> work steps i `pseq` i + x) [1 .. n])
{-# NOINLINE share #-}

-- | Takes far longer than a copy may, so only one node may come to the end of it.
costly :: Int -> Int
costly x = let y = work 100000 x in y `pseq` once "costly" y
{-# NOINLINE costly #-}

-- | Without a fault, the simulator requires that a job logs each of these at most once.
once :: String -> a -> a
once name = trace ("once " ++ name)

leak :: Int -> Int
leak n = let numbers = iterate (work 1) n in length (takeWhile (>= 0) numbers) `pseq` sum numbers

main :: IO ()
main = do
  args <- getArgs
  case args of
    ["hot"] -> print (crowd (once "hot" (table (length args))))
    ["top"] -> print (crowd topTable)
    ["closures"] -> print closures
    ["knot"] -> print knot
    ["matrix", n] -> print (matrix (read n))
    ["relay", groups, n] -> print (relay (read groups) (read n))
    ["deferred", groups, n] -> print (deferred (read groups) (read n))
    ["stream", n] -> print (stream (read n))
    ["crumbs", n, period] -> print (crumbs (read n) (read period))
    ["scouted", n] -> print (scouted (read n))
    ["trie", "warm", "hot"] -> print (trie True (\root n -> costly (recall root (n - 1))))
    ["trie"] -> print (trie False (\_ n -> n))
    ["trie", "hot"] -> print (trie False (\root n -> costly (recall root (n - 1))))
    ["trie", "error"] -> print (trie False (\root n -> if costly (recall root (n - 1)) >= 0 then error "deep" else 0))
    ["trie", "loop"] -> print (trie False (\root n -> costly (recall root (n - 1)) `pseq` recall root n + 1))
    ["twins", keys] -> print (twins (read keys))
    ["game", depth] -> print (game (read depth))
    ["grafted", depth] -> print (grafted (read depth))
    ["cells", kind, n] -> print (cells kind (read n) False)
    ["cells", kind, n, "hot"] -> print (cells kind (read n) True)
    "index" : n : hot -> print (lazyIndex (read n) (hot == ["hot"]))
    ["distant"] -> print distant
    ["late"] -> print late
    ["error"] -> print failing
    ["loop"] -> print (loop (length args + 5))
    ["garbage"] -> print (garbage (length args))
    ["leak"] -> print (leak (length args))
    _ -> error "usage: shapes hot|top|closures|knot|matrix N|relay G N|deferred G N|stream N|crumbs N K|scouted N|trie [[warm] hot|error|loop]|twins N|game N|grafted N|cells array|map N [hot]|index N [hot]|distant|late|error|loop|garbage|leak"
