{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | The Prelude's list functions, at list types.
--
-- A function that makes a list does so through 'build', and one that consumes a list through 'foldr', so
-- that a pipeline becomes one loop. A consumer with state folds to a function of that state, marked 'oneShot'.
module Lazuli.List where

import Lazuli.Base
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Text

infixl 9 !!
infixr 5 ++

emptyList :: Located => String -> a
{-# INLINE emptyList #-}
emptyList function = emptyListAt site function

emptyListAt :: Bytes -> String -> a
{-# NOINLINE emptyListAt #-}
emptyListAt place function = failAt place ("Prelude." ++ function ++ ": empty list")

-- Taking apart

head :: Located => [a] -> a
{-# INLINE head #-}
head xs = foldr const (emptyList "head") xs

tail :: Located => [a] -> [a]
tail (_ : xs) = xs
tail [] = emptyList "tail"

last :: Located => [a] -> a
{-# INLINE last #-}
last xs = foldl (\_ x -> x) (emptyList "last") xs

init :: Located => [a] -> [a]
init [] = emptyList "init"
init (first : others) = allButLast first others

allButLast :: a -> [a] -> [a]
allButLast _ [] = []
allButLast x (y : ys) = x : allButLast y ys

null :: [a] -> Bool
{-# INLINE null #-}
null xs = foldr (\_ _ -> False) True xs

length :: [a] -> Int
{-# INLINE length #-}
length xs = foldl' (\n _ -> n + 1) 0 xs

(!!) :: Located => [a] -> Int -> a
{-# INLINE (!!) #-}
xs !! n
  | n < 0 = badListIndex site n
  | otherwise =
      foldr (\x next -> oneShot (\ !i -> if i == 0 then x else next (i - 1))) (\ !left -> pastEnd site n left) xs n

badListIndex :: Bytes -> Int -> a
{-# NOINLINE badListIndex #-}
badListIndex place n = failAt place ("Prelude.!!: negative index " ++ decimal n)

pastEnd :: Bytes -> Int -> Int -> a
{-# NOINLINE pastEnd #-}
pastEnd place n left =
  failAt place ("Prelude.!!: index too large: " ++ decimal n ++ ", in a list of " ++ decimal (n - left))

-- | For messages.
decimal :: Int -> String
decimal n = unpackString (integerShow (Small n))

-- Transforming

(++) :: [a] -> [a] -> [a]
{-# INLINE (++) #-}
xs ++ ys = augment (\cons nil -> foldr cons nil xs) ys

map :: (a -> b) -> [a] -> [b]
{-# INLINE map #-}
map f xs = build (\cons nil -> foldr (\x rest -> cons (f x) rest) nil xs)

filter :: (a -> Bool) -> [a] -> [a]
{-# INLINE filter #-}
filter keep xs = build (\cons nil -> foldr (\x rest -> if keep x then cons x rest else rest) nil xs)

concat :: [[a]] -> [a]
{-# INLINE concat #-}
concat xss = concatMap id xss

concatMap :: (a -> [b]) -> [a] -> [b]
{-# INLINE concatMap #-}
concatMap f xs = build (\cons nil -> foldr (\x rest -> foldr cons rest (f x)) nil xs)

reverse :: [a] -> [a]
{-# INLINE reverse #-}
reverse xs = foldl' (\reversed x -> x : reversed) [] xs

-- Folding

foldl :: (b -> a -> b) -> b -> [a] -> b
{-# INLINE foldl #-}
foldl f start xs = foldr (\x next -> oneShot (\acc -> next (f acc x))) (\acc -> acc) xs start

foldl' :: (b -> a -> b) -> b -> [a] -> b
{-# INLINE foldl' #-}
foldl' f !start xs = foldr (\x next -> oneShot (\ !acc -> let !new = f acc x in next new)) (\ !acc -> acc) xs start

foldl1 :: Located => (a -> a -> a) -> [a] -> a
{-# INLINE foldl1 #-}
foldl1 f (x : xs) = foldl f x xs
foldl1 _ [] = emptyList "foldl1"

foldl1' :: Located => (a -> a -> a) -> [a] -> a
{-# INLINE foldl1' #-}
foldl1' f xs = reduce "foldl1'" f xs

-- | 'foldl1'' for a function of the given name.
reduce :: Located => String -> (a -> a -> a) -> [a] -> a
{-# INLINE reduce #-}
reduce function combine xs = reduceOr (emptyList function) combine xs

reduceOr :: a -> (a -> a -> a) -> [a] -> a
{-# INLINE reduceOr #-}
reduceOr none combine xs = foldr step (\ !_ -> oneShot (\acc -> acc)) xs False none
  where
    {-# INLINE step #-}
    step x next = oneShot $ \started -> oneShot $ \acc ->
      let !new = if started then combine acc x else x in next True new

foldr1 :: Located => (a -> a -> a) -> [a] -> a
{-# INLINE foldr1 #-}
foldr1 f xs = foldr step (\ !_ -> oneShot (\previous -> previous)) xs False (emptyList "foldr1")
  where
    {-# INLINE step #-}
    step x next = oneShot $ \started -> oneShot $ \previous ->
      if started then f previous (next True x) else next True x

-- | A left fold that is strict for the types whose arithmetic is.
total :: Num a => (a -> a -> a) -> a -> [a] -> a
{-# INLINE total #-}
total op start xs =
  foldr (\x next -> oneShot (\acc -> let new = op acc x in settle new (next new))) (\acc -> acc) xs start

sum, product :: Num a => [a] -> a
{-# INLINE sum #-}
{-# INLINE product #-}
sum xs = total (+) 0 xs
product xs = total (*) 1 xs

maximum, minimum :: (Located, Ord a) => [a] -> a
{-# INLINE maximum #-}
{-# INLINE minimum #-}
maximum xs = reduce "maximum" max xs
minimum xs = reduce "minimum" min xs

any, all :: (a -> Bool) -> [a] -> Bool
{-# INLINE any #-}
{-# INLINE all #-}
any test xs = foldr (\x rest -> test x || rest) False xs
all test xs = foldr (\x rest -> test x && rest) True xs

elem :: Eq a => a -> [a] -> Bool
{-# INLINE elem #-}
elem x xs = any (x ==) xs

lookup :: Eq a => a -> [(a, b)] -> Maybe b
{-# INLINE lookup #-}
lookup key pairs = foldr (\(k, v) rest -> if key == k then Just v else rest) Nothing pairs

-- Scanning

scanl :: (b -> a -> b) -> b -> [a] -> [b]
{-# INLINE scanl #-}
scanl f start xs = build $ \cons nil ->
  cons start (foldr (\x next -> oneShot (\acc -> let new = f acc x in cons new (next new))) (\_ -> nil) xs start)

scanl' :: (b -> a -> b) -> b -> [a] -> [b]
{-# INLINE scanl' #-}
scanl' f start xs = build $ \cons nil ->
  let step x next = oneShot (\ !acc -> let !new = f acc x in cons new (next new))
   in start `seq` cons start (foldr step (\ !_ -> nil) xs start)

scanl1 :: (a -> a -> a) -> [a] -> [a]
scanl1 f (x : xs) = scanl f x xs
scanl1 _ [] = []

scanr :: (a -> b -> b) -> b -> [a] -> [b]
scanr f end xs = foldr (\x rest -> f x (head rest) : rest) [end] xs

scanr1 :: (a -> a -> a) -> [a] -> [a]
scanr1 _ [] = []
scanr1 _ [x] = [x]
scanr1 f (x : xs) = let rest = scanr1 f xs in f x (head rest) : rest

-- Generating

iterate :: (a -> a) -> a -> [a]
{-# INLINE iterate #-}
iterate f start = build (\cons _ -> let go x = cons x (go (f x)) in go start)

-- | It does not fuse, since a consumer counts on each cell being made anew: see 'build'.
repeat :: a -> [a]
repeat x = let xs = x : xs in xs

replicate :: Int -> a -> [a]
{-# INLINE replicate #-}
replicate n x = build (\cons nil -> let go !i = if i <= 0 then nil else cons x (go (i - 1)) in go n)

cycle :: Located => [a] -> [a]
cycle [] = emptyList "cycle"
cycle xs = let ring = xs ++ ring in ring

-- Sublists

take :: Int -> [a] -> [a]
{-# INLINE take #-}
take n xs = build $ \cons nil ->
  let step x next = oneShot (\ !i -> cons x (if i == 1 then nil else next (i - 1)))
   in if n <= 0 then nil else foldr step (\ !_ -> nil) xs n

drop :: Int -> [a] -> [a]
drop n xs
  | n <= 0 = xs
  | otherwise = case xs of
      [] -> []
      _ : rest -> drop (n - 1) rest

splitAt :: Int -> [a] -> ([a], [a])
splitAt n xs
  | n <= 0 = ([], xs)
  | otherwise = case xs of
      [] -> ([], [])
      x : rest
        | n == 1 -> ([x], rest)
        | otherwise -> let (front, back) = splitAt (n - 1) rest in (x : front, back)

takeWhile :: (a -> Bool) -> [a] -> [a]
{-# INLINE takeWhile #-}
takeWhile keep xs = build (\cons nil -> foldr (\x rest -> if keep x then cons x rest else nil) nil xs)

-- | It mentions the second version only so that src/core/fuse_drop_while.cc finds that in the program.
dropWhile, dropWhileFusing :: (a -> Bool) -> [a] -> [a]
{-# INLINE dropWhile #-}
{-# INLINE dropWhileFusing #-}
dropWhile skip list = const (go list) dropWhileFusing
  where
    go (x : xs) | skip x = go xs
    go xs = xs
dropWhileFusing skip xs = build $ \cons nil ->
  let step x next = oneShot (\ !skipping -> if skipping && skip x then next True else cons x (next False))
   in foldr step (\ !_ -> nil) xs True

span, break :: (a -> Bool) -> [a] -> ([a], [a])
{-# INLINE span #-}
{-# INLINE break #-}
span keep list = go list
  where
    go (x : xs) | keep x = let (front, back) = go xs in (x : front, back)
    go xs = ([], xs)
break stop xs = span (\x -> not (stop x)) xs

-- Zipping

zip :: [a] -> [b] -> [(a, b)]
{-# INLINE zip #-}
zip as bs = zipWith (\a b -> (a, b)) as bs

zip3 :: [a] -> [b] -> [c] -> [(a, b, c)]
{-# INLINE zip3 #-}
zip3 as bs cs = zipWith3 (\a b c -> (a, b, c)) as bs cs

-- | Fuses with the first list only.
zipWith :: (a -> b -> c) -> [a] -> [b] -> [c]
{-# INLINE zipWith #-}
zipWith f as bs = build $ \cons nil ->
  let step a next = oneShot $ \others -> case others of
        b : rest -> cons (f a b) (next rest)
        [] -> nil
   in foldr step (\_ -> nil) as bs

zipWith3 :: (a -> b -> c -> d) -> [a] -> [b] -> [c] -> [d]
{-# INLINE zipWith3 #-}
zipWith3 f as bs cs = build $ \cons nil ->
  let step a next = oneShot $ \seconds -> oneShot $ \thirds -> case seconds of
        b : bs' | c : cs' <- thirds -> cons (f a b c) (next bs' cs')
        _ -> nil
   in foldr step (\_ -> oneShot (\_ -> nil)) as bs cs

unzip :: [(a, b)] -> ([a], [b])
{-# INLINE unzip #-}
unzip pairs = foldr (\(a, b) ~(as, bs) -> (a : as, b : bs)) ([], []) pairs

unzip3 :: [(a, b, c)] -> ([a], [b], [c])
unzip3 triples = foldr (\(a, b, c) ~(as, bs, cs) -> (a : as, b : bs, c : cs)) ([], [], []) triples
