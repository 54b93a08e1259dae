{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE PatternSynonyms #-}
{-# LANGUAGE ViewPatterns #-}

-- | Finite sequences, with quick access to both ends.
module Data.Sequence
  ( Seq (Empty, (:<|), (:|>))
    -- * Building
  , empty, singleton, (<|), (|>), (><), fromList, fromFunction, replicate, replicateA, replicateM, cycleTaking
  , iterateN, unfoldr, unfoldl
    -- * Ends
  , null, length, ViewL (..), viewl, ViewR (..), viewr
    -- * Positions
  , lookup, (!?), index, adjust, adjust', update, take, drop, splitAt, insertAt, deleteAt
    -- * Searching
  , elemIndexL, elemIndicesL, elemIndexR, elemIndicesR, findIndexL, findIndicesL, findIndexR, findIndicesR
    -- * Parts
  , tails, inits, chunksOf, takeWhileL, takeWhileR, dropWhileL, dropWhileR, spanl, spanr, breakl, breakr
  , partition, filter
    -- * Sorting
  , sort, sortBy, sortOn, unstableSort, unstableSortBy, unstableSortOn
    -- * Folds and maps
  , foldMapWithIndex, foldlWithIndex, foldrWithIndex, mapWithIndex, traverseWithIndex, reverse, intersperse
  , scanl, scanl1, scanr, scanr1, zip, zipWith, zip3, zipWith3, zip4, zipWith4, unzip, unzipWith
  ) where

import Control.Applicative (Alternative ((<|>)))
import qualified Control.Applicative as Alternative (empty)
import Control.DeepSeq (NFData (..))
import Control.Monad (MonadPlus)
import Control.Monad.Fix
import Data.Foldable (foldl', toList)
import qualified Data.List as List
import Data.Maybe (fromMaybe, listToMaybe)
import Data.Tuple (swap)
import Lazuli.Base (IsString (..), Located, Same (..), build)
import Lazuli.FingerCuts
import Lazuli.FingerMaps
import Lazuli.Fingers
import Lazuli.FingerSorts
import Lazuli.Monad (Semigroup (..), liftA2)
import Lazuli.Prim (Box (..))
import qualified Lazuli.IsList as Exts
import Lazuli.Read (Read (..), readApplied, readListPrecDefault)
import Prelude hiding
  ( drop, filter, length, lookup, null, replicate, reverse, scanl, scanl1, scanr, scanr1, splitAt, take, unzip, zip
  , zip3, zipWith, zipWith3
  )

infixr 5 <|, ><, :<, :<|
infixl 5 |>, :>, :|>

pattern Empty :: Seq a
pattern Empty = Nil

pattern (:<|) :: a -> Seq a -> Seq a
pattern x :<| xs <- (viewl -> x :< xs)
  where
    x :<| xs = x <| xs

pattern (:|>) :: Seq a -> a -> Seq a
pattern xs :|> x <- (viewr -> xs :> x)
  where
    xs :|> x = xs |> x

data ViewL a = EmptyL | a :< Seq a
  deriving (Eq, Ord, Show, Read, Functor, Traversable)

instance Foldable ViewL where
  foldr _ end EmptyL = end
  foldr f end (x :< xs) = f x (foldr f end xs)

data ViewR a = EmptyR | Seq a :> a
  deriving (Eq, Ord, Show, Read, Functor, Foldable, Traversable)

instance Eq a => Eq (Seq a) where
  a == b = size a == size b && compareItems (\x y -> if x == y then EQ else LT) a b == EQ

instance Ord a => Ord (Seq a) where
  compare a b = compareItems compare a b

instance Show a => Show (Seq a) where
  showsPrec precedence xs = showParen (precedence > 10) (showString "fromList " . shows (toList xs))

instance Read a => Read (Seq a) where
  readPrec = readApplied "fromList" fromList
  readListPrec = readListPrecDefault

instance Same a Char => IsString (Seq a) where
  fromString = asSame . fromList

instance Semigroup (Seq a) where
  (<>) = (><)
  stimes n = cycled (fromIntegral n)

instance Monoid (Seq a) where
  mempty = Nil

instance Functor Seq where
  fmap f = mapSharing (\_ s -> (s, s)) (const f) ()
  x <$ xs = replicate (size xs) x

instance Foldable Seq where
  {-# INLINE toList #-}
  foldMap f = foldMapItems (const f)
  foldr = foldrItems
  foldl f start xs = foldrItems (flip f) start (mirror xs)
  foldl' f start xs = case viewl xs of
    x :< rest -> foldlItems f (f start x) rest
    EmptyL -> start
  toList xs = build (\cons nil -> foldrItems cons nil xs)
  length = size
  null = null

instance Traversable Seq where
  traverse f xs = traverseItems f xs

instance Applicative Seq where
  pure = singleton
  Nil <*> _ = Nil
  (f :<| Nil) <*> xs = fmap f xs
  _ <*> Nil = Nil
  fs <*> (x :<| Nil) = fmap ($ x) fs
  ~(first :<| (inner :|> final)) <*> xs = blocks first inner final xs
  xs *> ys = cycled (size xs) ys
  (first :<| (inner :|> final)) <* ys | size ys >= 7 = stretched first inner final (size ys)
  xs <* ys = liftA2 const xs (replicate (size ys) ())

cycled :: Int -> Seq a -> Seq a
cycled n xs
  | n <= 0 = Nil
  | n == 1 || null xs = xs
  | x :<| Nil <- xs = replicate n x
  | otherwise = blocks id (replicate (n - 2) id) id xs

instance Monad Seq where
  xs >>= f = foldl' (\done x -> done >< f x) Nil xs

instance MonadFix Seq where
  mfix f = fromFunction (size (f (error "Data.Sequence.mfix: the function is strict"))) (\i -> fix ((`index` i) . f))

instance MonadFail Seq where
  fail _ = Nil

instance Alternative Seq where
  empty = Nil
  (<|>) = (><)

instance MonadPlus Seq

instance NFData a => NFData (Seq a) where
  rnf = foldl' (const rnf) ()

empty :: Seq a
empty = Nil

singleton :: a -> Seq a
singleton x = Single (Item x)

(<|) :: a -> Seq a -> Seq a
x <| xs = pushFront (Item x) xs

(|>) :: Seq a -> a -> Seq a
xs |> x = pushBack xs (Item x)

(><) :: Seq a -> Seq a -> Seq a
(><) = append

fromList :: [a] -> Seq a
fromList xs = refill (listShape (List.length xs) (Item ())) xs

counted :: String -> Int -> a -> a
counted name n x = if n < 0 then error ("Data.Sequence." ++ name ++ ": the length is negative") else x

fromFunction :: Int -> (Int -> a) -> Seq a
fromFunction n f = counted "fromFunction" n (mapItems (\i _ -> f i) (replicate n ()))

replicate :: Int -> a -> Seq a
replicate n x = counted "replicate" n (copies n (Item x))

replicateA, replicateM :: Applicative f => Int -> f a -> f (Seq a)
replicateA n action = counted "replicateA" n (sequenceA (replicate n action))
replicateM = replicateA

cycleTaking :: Int -> Seq a -> Seq a
cycleTaking n !xs
  | n <= 0 = Nil
  | null xs = error "Data.Sequence.cycleTaking: the sequence is empty"
  | otherwise = cycled (n `quot` size xs) xs >< take (n `rem` size xs) xs

iterateN :: Int -> (a -> a) -> a -> Seq a
iterateN n f x = counted "iterateN" n (refill (replicate n ()) (iterate f x))

unfoldr :: (b -> Maybe (a, b)) -> b -> Seq a
unfoldr f seed = foldl' (|>) Nil (List.unfoldr f seed)

unfoldl :: (b -> Maybe (b, a)) -> b -> Seq a
unfoldl f seed = foldl' (flip (<|)) Nil (List.unfoldr (fmap swap . f) seed)

null :: Seq a -> Bool
null Nil = True
null _ = False

length :: Seq a -> Int
length = size

viewl :: Seq a -> ViewL a
{-# INLINE viewl #-}
viewl xs = case popFront xs of
  Some (Item x) rest -> x :< rest
  _ -> EmptyL

viewr :: Seq a -> ViewR a
{-# INLINE viewr #-}
viewr xs = case popBack xs of
  Some (Item x) rest -> rest :> x
  _ -> EmptyR

has :: Seq a -> Int -> Bool
has xs i = 0 <= i && i < size xs

lookup :: Int -> Seq a -> Maybe a
lookup i xs = if has xs i then case itemAt i xs of Box x -> Just x else Nothing

(!?) :: Seq a -> Int -> Maybe a
xs !? i = lookup i xs

index :: Located => Seq a -> Int -> a
index xs i = fromMaybe (outOfRange i (size xs)) (lookup i xs)

outOfRange :: Located => Int -> Int -> a
{-# NOINLINE outOfRange #-}
outOfRange i n = error ("Data.Sequence.index: position " ++ show i ++ " is not in a sequence of " ++ show n)

alter :: (a -> Box a) -> Int -> Seq a -> Seq a
alter f i xs = if has xs i then alterAt f i xs else xs

adjust, adjust' :: (a -> a) -> Int -> Seq a -> Seq a
adjust f = alter (Box . f)
adjust' f = alter (\x -> Box $! f x)

update, insertAt :: Int -> a -> Seq a -> Seq a
update i x = alter (const (Box x)) i
insertAt i x xs
  | has xs i = insertBefore x i xs
  | otherwise = if i <= 0 then x <| xs else xs |> x

take, drop, deleteAt :: Int -> Seq a -> Seq a
take n = fst . splitAt n
drop n = snd . splitAt n
deleteAt i xs = if has xs i then removeAt i xs else xs

splitAt :: Int -> Seq a -> (Seq a, Seq a)
splitAt n xs
  | n <= 0 = (Nil, xs)
  | n >= size xs = (xs, Nil)
  | otherwise = splitBefore n xs

elemIndexL, elemIndexR :: Eq a => a -> Seq a -> Maybe Int
elemIndexL x = findIndexL (x ==)
elemIndexR x = findIndexR (x ==)

elemIndicesL, elemIndicesR :: Eq a => a -> Seq a -> [Int]
elemIndicesL x = findIndicesL (x ==)
elemIndicesR x = findIndicesR (x ==)

findIndexL, findIndexR :: (a -> Bool) -> Seq a -> Maybe Int
findIndexL p = listToMaybe . findIndicesL p
findIndexR p = listToMaybe . findIndicesR p

findIndicesL, findIndicesR :: (a -> Bool) -> Seq a -> [Int]
findIndicesL p = List.findIndices p . toList
findIndicesR p xs = map (size xs - 1 -) (List.findIndices p (List.unfoldr fromBack xs))
  where
    fromBack ys = case viewr ys of
      rest :> y -> Just (y, rest)
      EmptyR -> Nothing

tails, inits :: Seq a -> Seq (Seq a)
tails xs = mapItems (\i _ -> startingAt i xs) xs |> Nil
inits xs = Nil <| mapItems (\i _ -> endingAt i xs) xs

chunksOf :: Int -> Seq a -> Seq (Seq a)
chunksOf _ Nil = Nil
chunksOf n xs
  | n <= 0 = error "Data.Sequence.chunksOf: the length is not positive"
  | n == 1 = fmap singleton xs
  | otherwise = if null rest then whole else whole |> rest
  where
    count = size xs `quot` n
    (most, rest) = splitAt (count * n) xs
    whole = mapSharing (\chunks -> splitAt (chunks * n)) const most (replicate count ())

takeWhileL, takeWhileR, dropWhileL, dropWhileR, filter :: (a -> Bool) -> Seq a -> Seq a
takeWhileL p = fst . spanl p
takeWhileR p = fst . spanr p
dropWhileL p = snd . spanl p
dropWhileR p = snd . spanr p
filter p = foldl' (\kept x -> if p x then kept |> x else kept) Nil

spanl, spanr, breakl, breakr, partition :: (a -> Bool) -> Seq a -> (Seq a, Seq a)
spanl p = breakl (not . p)
spanr p = breakr (not . p)
breakl p xs = splitAt (fromMaybe (size xs) (findIndexL p xs)) xs
breakr p xs = swap (splitAt (maybe 0 (+ 1) (findIndexR p xs)) xs)
partition p = foldl' (\(!yes, !no) x -> if p x then (yes |> x, no) else (yes, no |> x)) (Nil, Nil)

sort, unstableSort :: Ord a => Seq a -> Seq a
sort = sortBy compare
unstableSort = unstableSortBy compare

sortBy, unstableSortBy :: (a -> a -> Ordering) -> Seq a -> Seq a
{-# INLINE sortBy #-}
{-# INLINE unstableSortBy #-}
sortBy order = sortedBy (\i a j b -> case order a b of LT -> True; EQ -> i <= j; GT -> False)
unstableSortBy order = sortedBy (\_ a _ b -> order a b /= GT)

sortOn, unstableSortOn :: Ord b => (a -> b) -> Seq a -> Seq a
sortOn = byKey sortBy
unstableSortOn = byKey unstableSortBy

sortedBy :: (Int -> a -> Int -> a -> Bool) -> Seq a -> Seq a
{-# INLINE sortedBy #-}
sortedBy before xs = refill (replicate (size xs) ()) (heapSorted before xs)

byKey :: Ord b => (((b, a) -> (b, a) -> Ordering) -> Seq (b, a) -> Seq (b, a)) -> (a -> b) -> Seq a -> Seq a
{-# INLINE byKey #-}
byKey sorter key xs = snd <$> sorter (\(a, _) (b, _) -> compare a b) (fmap (\x -> (key x, x)) xs)

numbered :: Seq a -> [(Int, a)]
numbered = List.zip [0 ..] . toList

foldMapWithIndex :: Monoid m => (Int -> a -> m) -> Seq a -> m
foldMapWithIndex f = foldMapItems f

foldlWithIndex :: (b -> Int -> a -> b) -> b -> Seq a -> b
foldlWithIndex f start = foldl (\acc (i, x) -> f acc i x) start . numbered

foldrWithIndex :: (Int -> a -> b -> b) -> b -> Seq a -> b
foldrWithIndex f end = foldr (uncurry f) end . numbered

mapWithIndex :: (Int -> a -> b) -> Seq a -> Seq b
mapWithIndex = mapItems

traverseWithIndex :: Applicative f => (Int -> a -> f b) -> Seq a -> f (Seq b)
traverseWithIndex f xs = sequenceA (mapItems f xs)

reverse :: Seq a -> Seq a
reverse = mirror

intersperse :: a -> Seq a -> Seq a
intersperse separator xs = case viewl xs of
  EmptyL -> Nil
  x :< rest -> x <| liftA2 (\y f -> f y) rest (const separator <| singleton id)

scanl :: (a -> b -> a) -> a -> Seq b -> Seq a
scanl f start xs = start <| refill xs (List.drop 1 (List.scanl f start (toList xs)))

scanr :: (a -> b -> b) -> b -> Seq a -> Seq b
scanr f end xs = refill xs (List.scanr f end (toList xs)) |> end

scanl1, scanr1 :: (a -> a -> a) -> Seq a -> Seq a
scanl1 f (x :<| rest) = scanl f x rest
scanl1 _ _ = error "Data.Sequence.scanl1: the sequence is empty"
scanr1 f (rest :|> x) = scanr f x rest
scanr1 _ _ = error "Data.Sequence.scanr1: the sequence is empty"

zip :: Seq a -> Seq b -> Seq (a, b)
zip = zipWith (,)

zipWith :: (a -> b -> c) -> Seq a -> Seq b -> Seq c
zipWith f xs ys = mapSharing splitAt (\share x -> f x (index share 0)) (take (size xs) ys) (take (size ys) xs)

zip3 :: Seq a -> Seq b -> Seq c -> Seq (a, b, c)
zip3 = zipWith3 (,,)

zipWith3 :: (a -> b -> c -> d) -> Seq a -> Seq b -> Seq c -> Seq d
zipWith3 f xs ys zs = zipWith id (zipWith f (take (min (size ys) (size zs)) xs) ys) zs

zip4 :: Seq a -> Seq b -> Seq c -> Seq d -> Seq (a, b, c, d)
zip4 = zipWith4 (,,,)

zipWith4 :: (a -> b -> c -> d -> e) -> Seq a -> Seq b -> Seq c -> Seq d -> Seq e
zipWith4 f xs ys zs ws = zipWith id (zipWith3 f (take (minimum [size ys, size zs, size ws]) xs) ys zs) ws

unzip :: Seq (a, b) -> (Seq a, Seq b)
unzip pairs = (fst <$> pairs, snd <$> pairs)

unzipWith :: (a -> (b, c)) -> Seq a -> (Seq b, Seq c)
unzipWith f = unzip . fmap f

instance Exts.IsList (Seq a) where
  type Item (Seq a) = a
  fromList = fromList
  toList = foldr (:) []
