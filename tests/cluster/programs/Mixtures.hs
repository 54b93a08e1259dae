{-# LANGUAGE ExistentialQuantification #-}
-- A seed chooses nested containers, how lazy and dear their parts are, and a way in which sparks pass them around.
-- Arguments: SIZE WORK SEED... A value has about SIZE leaves, and a spark takes WORK steps besides.
module Main (main) where

import Control.Monad.ST
import Control.Parallel
import Control.Parallel.Memo
import Control.Parallel.Search
import Control.Parallel.Strategies
import qualified Control.Parallel.Table as Table
import Data.Array
import Data.Array.ST
import qualified Data.Array.Unboxed as Unboxed
import Data.Bits
import qualified Data.ByteString as Bytes
import Data.Foldable (toList)
import qualified Data.IntSet as IntSet
import Data.List
import qualified Data.Map as Map
import Data.STRef
import qualified Data.Sequence as Seq
import System.Environment

mix :: Int -> Int -> Int
mix a b = let c = (a `xor` (a `shiftR` 29) + 31 * b) * 6364136223846793005 + 1442695040888963407 in c `xor` (c `shiftR` 31)

digest :: [Int] -> Int
digest = foldl' mix 0

below :: Int -> Int -> Int
below n seed = (mix seed n `shiftR` 8) `mod` n

pick :: Int -> [a] -> a
pick seed xs = xs !! below (length xs) seed

{-# NOINLINE burn #-}
burn :: Int -> Int -> Int
burn steps x = foldl' mix x [1 .. steps]

-- How to make a value, read all of it, read one path in it, and derive a version that shares with it.
data Kit a = Kit {make :: Int -> a, scan :: a -> Int, peek :: Int -> a -> Int, edit :: Int -> a -> a}

data SomeKit = forall a. SomeKit String (Kit a)

data Record = Record !Int !Double Int !Bool

data Snoc a = Lin | Snoc (Snoc a) a

data Trie a = Trie (Trie a) a (Trie a)

data Vertex a = Vertex !Int a [Vertex a]

leaves :: Int -> Int -> [SomeKit]
leaves seed n =
  [ whole "word" (mix 1) id mix
  , whole "small" (.&. 63) id (\s x -> (s + x) .&. 1023)
  , whole "dear" (burn steps) id (\s x -> burn steps (s + x))
  , whole "skewed" (\s -> burn (if below 3000 s == 0 then 3000000 else 20) s) id (+)
  , whole "record" (\s -> Record s (fromIntegral (s .&. 4095)) (burn 300 s) (odd s))
      (\(Record a b c d) -> digest [a, truncate b, c, fromEnum d]) (\s (Record a b c d) -> Record (a + s) (b + 1) c (not d))
  , whole "failing" (\s -> (s, error (show (burn 100 s)) :: Int)) fst (\s ~(a, b) -> (mix s a, b + 1))
  , whole "integer" (\s -> toInteger (mix s 1) ^ min 200 n) (\x -> fromInteger (x `mod` 1000000007)) (\s x -> toInteger s - x)
  , whole "string" (take n . cycle . show) (digest . map fromEnum) (\s x -> take 2 (show s) ++ drop 2 x)
  , whole "bytes" (\s -> Bytes.pack [fromIntegral (mix s i) | i <- [1 .. 8 * n]])
      (Bytes.foldl' (\t b -> mix t (fromIntegral b)) 0) (\s -> Bytes.drop (below 3 s))
  , whole "unboxed" (\s -> Unboxed.listArray (0, n - 1) (iterate (mix 2) s) :: Unboxed.UArray Int Int)
      (digest . Unboxed.elems) (\s x -> x Unboxed.// [(below n s, s)])
  , whole "intset" (\s -> IntSet.fromList [mix s i `shiftR` pick seed [0, 44, 54] | i <- [1 .. n]])
      (digest . IntSet.toList) (\s -> IntSet.insert s . IntSet.deleteMin)
  ]
  where
    steps = pick (seed + 1) [100, 500, 3000]
    whole :: String -> (Int -> a) -> (a -> Int) -> (Int -> a -> a) -> SomeKit
    whole name new look change = SomeKit name (Kit new look (\s -> mix s . look) change)

-- Each holds n values of the inner kit.
containers :: Int -> Int -> Kit a -> [SomeKit]
containers seed n (Kit new look probe change) =
  [ sequenceOf "list" (\s -> [new (s + i) | i <- places]) id (\xs i -> xs !! min 200 i) (\s -> zipWith (touch s) [0 ..])
  , sequenceOf "tails" (\s -> [new (s + i) | i <- places]) id (\xs i -> xs !! min 20 i) (\s xs -> new s : drop 1 xs)
  , sequenceOf "stream" (map new . iterate (mix 5)) (take n) (\xs i -> xs !! min 200 i) (\s -> drop (below 3 s))
  , sequenceOf "ring" (\s -> cycle [new (s + i) | i <- places]) (take (n + 1)) (\xs i -> xs !! min 200 i) (const tail)
  , sequenceOf "snoc" (snoc n) unsnoc' (\xs i -> unsnoc' xs !! min 200 i) (\s (Snoc xs x) -> Snoc xs (change s x))
  , sequenceOf "array" (\s -> table (\i -> new (s + i))) elems (!) (\s a -> table (\i -> touch s i (a ! i)))
  , sequenceOf "updates" (\s -> table (\i -> new (mix s i))) elems (!) (\s a -> a // [(below n s, change s (a ! 0))])
  , sequenceOf "aliases" (\s -> let few = listArray (0, 6) (map new [s ..]) in table (\i -> few ! below 7 i)) elems (!)
      (\s a -> table (\i -> a ! below n (s + i)))
  , sequenceOf "chart" (\s -> let a = table (\i -> new (if i == 0 then s else i + probe i (a ! (i `div` 2)) + probe s (a ! below i s))) in a)
      elems (!) (\s a -> table (\i -> touch s i (a ! (n - 1 - i))))
  , sequenceOf "mutated" (\s -> table (new . mix s)) elems (!) (\s a -> runSTArray (thaw a >>= swaps s))
  , sequenceOf "map" (\s -> Map.fromList [(i, new (s + i)) | i <- places]) Map.elems (Map.!)
      (\s -> if odd (seed `shiftR` 5) then Map.mapWithKey (touch s) else Map.adjust (change s) (below n s))
  , sequenceOf "seq" (\s -> Seq.fromFunction n (new . mix s)) toList Seq.index
      (\s xs -> let (a, b) = Seq.splitAt (below n s) xs in Seq.adjust (change s) 0 (b Seq.>< a))
  , sequenceOf "trie" (\s -> trie (new . mix s) 1) (\t -> map (at t) places) at (\s t@(Trie l x r) -> if odd s then Trie r x l else trie (\i -> touch s i (at t (i - 1))) 1)
  , sequenceOf "closure" (\s -> let a = table (new . mix s) in \i -> a ! i) (`map` places) id (\s f -> let x = change s (f 0) in \i -> if i == below n s then x else f i)
  , sequenceOf "halves" (\s -> unzip [(new (s + i), i) | i <- places]) fst (\p i -> fst p !! min 200 i)
      (\s ~(xs, is) -> let (a, b) = partition (odd . mix s . snd) (zip xs is) in unzip (a ++ b))
  , sequenceOf "graph" (\s -> let a = table (\i -> Vertex i (new (s + i)) [a ! mod (i + 1) n, a ! below n (s + i)]) in a ! 0)
      (map label . take n . iterate (edge 0)) (\v i -> label (foldl' (\w b -> edge (i `shiftR` b .&. 1) w) v [0 .. 15])) (\s -> edge (s .&. 1))
  , SomeKit "memo" (Kit (\s -> let a = table (new . mix s) in memoFix (\self i -> look (a ! i) + (if i == 0 then 0 else self (i `div` 2))))
      (\f -> digest (map f places)) (\s f -> f (below n s)) (\s f -> memo (mix s . f)))
  ]
  where
    places = [0 .. n - 1]
    table :: (Int -> b) -> Array Int b
    table f = listArray (0, n - 1) [f i | i <- [0 .. n - 1]]
    {-# INLINE table #-}
    touch s i x = if below (pick seed [1, 2, 50]) (s + i) == 0 then change s x else x
    sequenceOf name build items item derive =
      SomeKit name (Kit build (digest . map look . items) (\s x -> probe (mix s 1) (item x (below n s))) derive)
    snoc k s = if k == 0 then Lin else Snoc (snoc (k - 1) (mix s k)) (new s)
    unsnoc' xs = case xs of Lin -> []; Snoc rest x -> x : unsnoc' rest
    trie f i = Trie (trie f (2 * i)) (f i) (trie f (2 * i + 1))
    at t i = case subtrie t (i + 1) of Trie _ x _ -> x
    subtrie t i = if i == (1 :: Int) then t else case subtrie t (i `div` 2) of Trie l _ r -> if even i then l else r
    label (Vertex _ x _) = x
    edge i (Vertex _ _ next) = next !! i
    swaps :: Int -> STArray s Int b -> ST s (STArray s Int b)
    swaps s a = do
      held <- readArray a 0 >>= newSTRef
      mapM_ (\i -> do x <- readArray a i; readSTRef held >>= writeArray a i; writeSTRef held x) [below n (s + i) | i <- places]
      return a

kitOf :: Int -> Int -> Int -> SomeKit
kitOf depth seed size
  | depth == 0 = pick seed (leaves (mix seed 1) size)
  | otherwise = case kitOf (depth - 1) (mix seed 2) (max 1 (size `div` n)) of
      SomeKit inner kit -> case pick (mix seed 3) (containers (mix seed 4) n kit) of
        SomeKit outer whole
          | below 4 (mix seed 5) == 0 -> SomeKit (unwords ["forced", outer, show n, inner]) (forced whole)
          | otherwise -> SomeKit (unwords [outer, show n, inner]) whole
  where
    n = max 1 (min size (pick (mix seed 6) (if depth == 1 then [size, size, size `div` 8, 300] else [2, 9, 40, 300, size `div` 300, size `div` 3])))
    forced kit = kit {make = \s -> done (make kit s), edit = \s -> done . edit kit s}
      where done x = scan kit x `pseq` x

-- `large` has all the leaves, and `small` an eighth of them.
uses :: Int -> Int -> Kit a -> Kit b -> [(String, Int)]
uses seed work large small =
  [ ("readers", digest (sparks 24 (`consult` shared)))
  , ("late readers", digest [digest (sparks 12 (\i -> consult (i + r) x)) | r <- [1 .. 3], let x = make large (seed + r)])
  , ("begun", probes 0 shared `pseq` digest (sparks 24 (`consult` shared)) + scan large shared)
  , ("versions", let xs = scanl (flip (edit large)) shared [seed ..] in digest (sparks 10 (\i -> consult i (xs !! (10 - i)))))
  , ("rounds", fst (foldl' (\(s, x) _ -> let t = digest (sparks 8 (\i -> consult (s + i) x)) in t `pseq` (t, edit large t x)) (seed, shared) [1 .. 6 :: Int]))
  , ("makers", digest (map (scan small) (sparks 24 made)))
  , ("editors", digest (zipWith consult [1 ..] (sparks 10 (\i -> ripen large i (edit large i shared)))))
  , ("handed on", let xs = sparks 12 made in digest (sparks 24 (\i -> scan small (xs !! below 12 i))) + digest (map (peek small 1) xs))
  , ("exchange", digest (map (scan small) (concat (iterate exchange (sparks 4 (\i -> spine [made (4 * i + j) | j <- [1 .. 4]])) !! 4))))
  , ("beam", digest (map (scan small) (foldl' beam (map (make small) [1 .. 8]) [1 .. 5])))
  , ("nested", digest (sparks 5 (\i -> let x = made i in digest (sparks 5 (\j -> scan small (edit small j x) + probes j shared)))))
  , ("abandoned", digest [digest (take 3 (sparks 12 (\i -> consult (i + r) (edit large r shared)))) | r <- [1 .. 4]])
  , ("buffer", digest (map (scan small) (withStrategy (parBuffer 6 rseq) [burn work i `pseq` made i | i <- [1 .. 30]])))
  , ("search", maybe 0 (\(_, cost, s) -> mix cost s) (minimise (\(_, cost, _) -> cost) (\(d, _, _) -> d == (4 :: Int)) branches (0, 0, seed)))
  , ("table", Table.reduce (+) 0 mix (Table.regroup (+) (\k v -> [(below 5000 k, burn (work `div` 2000) (peek large v shared))])
      (Table.fromList [(i, mix seed i) | i <- [1 .. min 17000 (work `div` 100)]])))
  ]
  where
    shared = make large seed
    spine xs = foldr seq () xs `pseq` xs
    sparks :: Int -> (Int -> c) -> [c]
    sparks count f = let results = parMap rseq (\i -> burn work i `pseq` f i) [1 .. count] in length results `pseq` results
    probes i x = digest [peek large (mix i j) x | j <- [1 .. pick (seed + 1) [1, 20, 200]]]
    consult i x = if below (pick (seed + 2) [1, 3, 12]) i == 0 then scan large x else probes i x
    ripen :: Kit c -> Int -> c -> c
    ripen kit i x = pick (seed + 3 + i * below 2 seed) [0, peek kit i x, scan kit x, scan kit x] `pseq` x
    made i = ripen small i (make small (mix seed i))
    exchange rows = sparks 4 (\i -> spine [ripen small i (edit small i (row !! (i - 1))) | row <- rows])
    beam pool r =
      let hands = [[x | (j, x) <- zip [0 ..] pool, j `mod` 4 == i] | i <- [0 .. 3 :: Int]]
          expand hand = burn work (length hand) `pseq` sortOn fst [(peek small r y, y) | x <- hand, j <- [1, 2], let y = ripen small j (edit small (mix r j) x)]
       in map snd (take 8 (sortOn fst (concat (parMap rseq expand hands))))
    branches (d, cost, s) = [(d + 1, cost + below 4 (burn (work `div` 4) (peek large t shared)), t) | i <- [1 .. 4], let t = mix s i]

mixture :: Int -> Int -> Int -> String
mixture size work number =
  let seed = mix number 7
      kit = kitOf (pick seed [1, 1, 2, 2, 3]) (mix seed 8)
   in case (kit size, kit (size `div` 8)) of
        (SomeKit name large, SomeKit _ small) ->
          let (use, result) = pick (mix seed 9) (uses (mix seed 10) work large small)
           in use ++ ": " ++ name ++ " = " ++ show result

main :: IO ()
main = do
  size : work : seeds <- map read <$> getArgs
  mapM_ (putStrLn . mixture size work) seeds
