-- | Vectors of numbers, characters, truth values and tuples of them, stored as bytes.
module Data.Vector.Unboxed
  ( Vector, MVector, Unbox
    -- * Items
  , length, null, (!), (!?), head, last, indexM, headM, lastM, toList
    -- * Slices
  , slice, init, tail, take, drop, splitAt, uncons, unsnoc
    -- * Building
  , empty, singleton, replicate, generate, fromList, fromListN, iterateN, unfoldr, unfoldrN, unfoldrExactN, enumFromN
  , enumFromStepN, enumFromTo, enumFromThenTo, cons, snoc, (++), concat, force, convert
    -- * Updating
  , (//), update, update_, accum, accumulate, accumulate_
    -- * Mapping
  , map, imap, indexed, concatMap, reverse, backpermute, zipWith, zipWith3, zipWith4, izipWith, izipWith3, zip, zip3
  , zip4, unzip, unzip3
    -- * Filtering
  , filter, ifilter, mapMaybe, imapMaybe, uniq, takeWhile, dropWhile, partition, unstablePartition, partitionWith
  , span, break
    -- * Searching
  , elem, notElem, find, findIndex, findIndices, elemIndex, elemIndices, eqBy, cmpBy
    -- * Folds
  , foldl, foldl', foldr, foldr', foldl1, foldl1', foldr1, foldr1', ifoldl, ifoldl', ifoldr, ifoldr', foldMap
  , foldMap', all, any, and, or, sum, product, maximum, minimum, maximumBy, minimumBy, maxIndex, minIndex
  , maxIndexBy, minIndexBy
    -- * Scans
  , scanl, scanl', prescanl, prescanl', postscanl, postscanl', scanl1, scanl1', iscanl, iscanl', scanr, scanr'
  , prescanr, prescanr', postscanr, postscanr', scanr1, scanr1'
    -- * In a monad
  , replicateM, generateM, iterateNM, unfoldrM, unfoldrNM, unfoldrExactNM, mapM, imapM, mapM_, imapM_, forM, iforM
  , forM_, iforM_, filterM, mapMaybeM, zipWithM, izipWithM, zipWithM_, izipWithM_, foldM, foldM', foldM_, foldM'_
  , ifoldM, ifoldM', ifoldM_, ifoldM'_, fold1M, fold1M'
    -- * Mutable vectors
  , create, createT, modify, freeze, thaw, copy
    -- * Checked or copied all the same
  , unsafeIndex, unsafeHead, unsafeLast, unsafeIndexM, unsafeSlice, unsafeInit, unsafeTail, unsafeTake, unsafeDrop
  , unsafeUpd, unsafeUpdate, unsafeAccum, unsafeAccumulate, unsafeBackpermute, unsafeFreeze, unsafeThaw, unsafeCopy
  ) where

import Data.Vector.Generic (convert)
import qualified Data.Vector.Generic as G
import Lazuli.Base (Located)
import Lazuli.Primitive
import Lazuli.ST (ST)
import Lazuli.Vector.Unbox (Unbox)
import qualified Lazuli.IsList as Exts
import Lazuli.Vector.Unboxed
import Prelude (Bool, Either, Enum, Eq, Int, Maybe, Monad, Monoid, Num, Ord, Ordering, Traversable)

infixr 5 ++
infix 4 `elem`, `notElem`

length :: Unbox a => Vector a -> Int
length = G.length

null :: Unbox a => Vector a -> Bool
null = G.null

toList :: Unbox a => Vector a -> [a]
toList = G.toList

(!), unsafeIndex :: (Located, Unbox a) => Vector a -> Int -> a
(!) = (G.!)
unsafeIndex = G.unsafeIndex

(!?) :: Unbox a => Vector a -> Int -> Maybe a
(!?) = (G.!?)

head, last, unsafeHead, unsafeLast :: (Located, Unbox a) => Vector a -> a
head = G.head
last = G.last
unsafeHead = G.unsafeHead
unsafeLast = G.unsafeLast

indexM, unsafeIndexM :: (Located, Unbox a, Monad m) => Vector a -> Int -> m a
indexM = G.indexM
unsafeIndexM = G.unsafeIndexM

headM, lastM :: (Located, Unbox a, Monad m) => Vector a -> m a
headM = G.headM
lastM = G.lastM

slice, unsafeSlice :: (Located, Unbox a) => Int -> Int -> Vector a -> Vector a
slice = G.slice
unsafeSlice = G.unsafeSlice

init, tail, unsafeInit, unsafeTail :: (Located, Unbox a) => Vector a -> Vector a
init = G.init
tail = G.tail
unsafeInit = G.unsafeInit
unsafeTail = G.unsafeTail

take, drop, unsafeTake, unsafeDrop :: Unbox a => Int -> Vector a -> Vector a
take = G.take
drop = G.drop
unsafeTake = G.unsafeTake
unsafeDrop = G.unsafeDrop

splitAt :: Unbox a => Int -> Vector a -> (Vector a, Vector a)
splitAt = G.splitAt

uncons :: Unbox a => Vector a -> Maybe (a, Vector a)
uncons = G.uncons

unsnoc :: Unbox a => Vector a -> Maybe (Vector a, a)
unsnoc = G.unsnoc

empty :: Unbox a => Vector a
empty = G.empty

singleton :: Unbox a => a -> Vector a
singleton = G.singleton

replicate :: Unbox a => Int -> a -> Vector a
replicate = G.replicate

generate :: Unbox a => Int -> (Int -> a) -> Vector a
generate = G.generate

fromList :: Unbox a => [a] -> Vector a
fromList = G.fromList

fromListN :: Unbox a => Int -> [a] -> Vector a
fromListN = G.fromListN

iterateN :: Unbox a => Int -> (a -> a) -> a -> Vector a
iterateN = G.iterateN

unfoldr :: Unbox a => (b -> Maybe (a, b)) -> b -> Vector a
unfoldr = G.unfoldr

unfoldrN :: Unbox a => Int -> (b -> Maybe (a, b)) -> b -> Vector a
unfoldrN = G.unfoldrN

unfoldrExactN :: Unbox a => Int -> (b -> (a, b)) -> b -> Vector a
unfoldrExactN = G.unfoldrExactN

enumFromN :: (Unbox a, Num a) => a -> Int -> Vector a
enumFromN = G.enumFromN

enumFromStepN :: (Unbox a, Num a) => a -> a -> Int -> Vector a
enumFromStepN = G.enumFromStepN

enumFromTo :: (Unbox a, Enum a) => a -> a -> Vector a
enumFromTo = G.enumFromTo

enumFromThenTo :: (Unbox a, Enum a) => a -> a -> a -> Vector a
enumFromThenTo = G.enumFromThenTo

cons :: Unbox a => a -> Vector a -> Vector a
cons = G.cons

snoc :: Unbox a => Vector a -> a -> Vector a
snoc = G.snoc

(++) :: Unbox a => Vector a -> Vector a -> Vector a
(++) = (G.++)

concat :: Unbox a => [Vector a] -> Vector a
concat = G.concat

force :: Unbox a => Vector a -> Vector a
force = G.force

replicateM :: (Monad m, Unbox a) => Int -> m a -> m (Vector a)
replicateM = G.replicateM

generateM :: (Monad m, Unbox a) => Int -> (Int -> m a) -> m (Vector a)
generateM = G.generateM

iterateNM :: (Monad m, Unbox a) => Int -> (a -> m a) -> a -> m (Vector a)
iterateNM = G.iterateNM

unfoldrM :: (Monad m, Unbox a) => (b -> m (Maybe (a, b))) -> b -> m (Vector a)
unfoldrM = G.unfoldrM

unfoldrNM :: (Monad m, Unbox a) => Int -> (b -> m (Maybe (a, b))) -> b -> m (Vector a)
unfoldrNM = G.unfoldrNM

unfoldrExactNM :: (Monad m, Unbox a) => Int -> (b -> m (a, b)) -> b -> m (Vector a)
unfoldrExactNM = G.unfoldrExactNM

(//), unsafeUpd :: (Located, Unbox a) => Vector a -> [(Int, a)] -> Vector a
(//) = (G.//)
unsafeUpd = G.unsafeUpd

update, unsafeUpdate :: (Located, Unbox a) => Vector a -> Vector (Int, a) -> Vector a
update = G.update
unsafeUpdate = G.unsafeUpdate

update_ :: (Located, Unbox a) => Vector a -> Vector Int -> Vector a -> Vector a
update_ = G.update_

accum, unsafeAccum :: (Located, Unbox a) => (a -> b -> a) -> Vector a -> [(Int, b)] -> Vector a
accum = G.accum
unsafeAccum = G.unsafeAccum

accumulate, unsafeAccumulate :: (Located, Unbox a, Unbox b) => (a -> b -> a) -> Vector a -> Vector (Int, b) -> Vector a
accumulate = G.accumulate
unsafeAccumulate = G.unsafeAccumulate

accumulate_ :: (Located, Unbox a, Unbox b) => (a -> b -> a) -> Vector a -> Vector Int -> Vector b -> Vector a
accumulate_ = G.accumulate_

create :: Unbox a => (forall s. ST s (MVector s a)) -> Vector a
create = G.create

createT :: (Traversable f, Unbox a) => (forall s. ST s (f (MVector s a))) -> f (Vector a)
createT = G.createT

modify :: Unbox a => (forall s. MVector s a -> ST s ()) -> Vector a -> Vector a
modify = G.modify

freeze, unsafeFreeze :: (PrimMonad m, Unbox a) => MVector (PrimState m) a -> m (Vector a)
freeze = G.freeze
unsafeFreeze = G.unsafeFreeze

thaw, unsafeThaw :: (PrimMonad m, Unbox a) => Vector a -> m (MVector (PrimState m) a)
thaw = G.thaw
unsafeThaw = G.unsafeThaw

copy, unsafeCopy :: (Located, PrimMonad m, Unbox a) => MVector (PrimState m) a -> Vector a -> m ()
copy = G.copy
unsafeCopy = G.unsafeCopy

map :: (Unbox a, Unbox b) => (a -> b) -> Vector a -> Vector b
map = G.map

imap :: (Unbox a, Unbox b) => (Int -> a -> b) -> Vector a -> Vector b
imap = G.imap

indexed :: Unbox a => Vector a -> Vector (Int, a)
indexed = G.indexed

concatMap :: (Unbox a, Unbox b) => (a -> Vector b) -> Vector a -> Vector b
concatMap = G.concatMap

reverse :: Unbox a => Vector a -> Vector a
reverse = G.reverse

backpermute, unsafeBackpermute :: (Located, Unbox a) => Vector a -> Vector Int -> Vector a
backpermute = G.backpermute
unsafeBackpermute = G.unsafeBackpermute

mapM :: (Monad m, Unbox a, Unbox b) => (a -> m b) -> Vector a -> m (Vector b)
mapM = G.mapM

imapM :: (Monad m, Unbox a, Unbox b) => (Int -> a -> m b) -> Vector a -> m (Vector b)
imapM = G.imapM

forM :: (Monad m, Unbox a, Unbox b) => Vector a -> (a -> m b) -> m (Vector b)
forM = G.forM

iforM :: (Monad m, Unbox a, Unbox b) => Vector a -> (Int -> a -> m b) -> m (Vector b)
iforM = G.iforM

filterM :: (Monad m, Unbox a) => (a -> m Bool) -> Vector a -> m (Vector a)
filterM = G.filterM

mapMaybeM :: (Monad m, Unbox a, Unbox b) => (a -> m (Maybe b)) -> Vector a -> m (Vector b)
mapMaybeM = G.mapMaybeM

zipWithM :: (Monad m, Unbox a, Unbox b, Unbox c) => (a -> b -> m c) -> Vector a -> Vector b -> m (Vector c)
zipWithM = G.zipWithM

izipWithM :: (Monad m, Unbox a, Unbox b, Unbox c) => (Int -> a -> b -> m c) -> Vector a -> Vector b -> m (Vector c)
izipWithM = G.izipWithM

zipWithM_ :: (Monad m, Unbox a, Unbox b) => (a -> b -> m c) -> Vector a -> Vector b -> m ()
zipWithM_ = G.zipWithM_

izipWithM_ :: (Monad m, Unbox a, Unbox b) => (Int -> a -> b -> m c) -> Vector a -> Vector b -> m ()
izipWithM_ = G.izipWithM_

zipWith :: (Unbox a, Unbox b, Unbox c) => (a -> b -> c) -> Vector a -> Vector b -> Vector c
zipWith = G.zipWith

zipWith3 :: (Unbox a, Unbox b, Unbox c, Unbox d) => (a -> b -> c -> d) -> Vector a -> Vector b -> Vector c -> Vector d
zipWith3 = G.zipWith3

zipWith4 :: (Unbox a, Unbox b, Unbox c, Unbox d, Unbox e)
  => (a -> b -> c -> d -> e) -> Vector a -> Vector b -> Vector c -> Vector d -> Vector e
zipWith4 = G.zipWith4

izipWith :: (Unbox a, Unbox b, Unbox c) => (Int -> a -> b -> c) -> Vector a -> Vector b -> Vector c
izipWith = G.izipWith

izipWith3 ::
  (Unbox a, Unbox b, Unbox c, Unbox d) => (Int -> a -> b -> c -> d) -> Vector a -> Vector b -> Vector c -> Vector d
izipWith3 = G.izipWith3

zip :: (Unbox a, Unbox b) => Vector a -> Vector b -> Vector (a, b)
zip = G.zip

zip3 :: (Unbox a, Unbox b, Unbox c) => Vector a -> Vector b -> Vector c -> Vector (a, b, c)
zip3 = G.zip3

zip4 :: (Unbox a, Unbox b, Unbox c, Unbox d) => Vector a -> Vector b -> Vector c -> Vector d -> Vector (a, b, c, d)
zip4 = G.zip4

unzip :: (Unbox a, Unbox b) => Vector (a, b) -> (Vector a, Vector b)
unzip = G.unzip

unzip3 :: (Unbox a, Unbox b, Unbox c) => Vector (a, b, c) -> (Vector a, Vector b, Vector c)
unzip3 = G.unzip3

filter :: Unbox a => (a -> Bool) -> Vector a -> Vector a
filter = G.filter

ifilter :: Unbox a => (Int -> a -> Bool) -> Vector a -> Vector a
ifilter = G.ifilter

mapMaybe :: (Unbox a, Unbox b) => (a -> Maybe b) -> Vector a -> Vector b
mapMaybe = G.mapMaybe

imapMaybe :: (Unbox a, Unbox b) => (Int -> a -> Maybe b) -> Vector a -> Vector b
imapMaybe = G.imapMaybe

uniq :: (Unbox a, Eq a) => Vector a -> Vector a
uniq = G.uniq

partition, unstablePartition :: Unbox a => (a -> Bool) -> Vector a -> (Vector a, Vector a)
partition = G.partition
unstablePartition = G.unstablePartition

partitionWith :: (Unbox a, Unbox b, Unbox c) => (a -> Either b c) -> Vector a -> (Vector b, Vector c)
partitionWith = G.partitionWith

scanl, scanl', prescanl, prescanl', postscanl, postscanl' ::
  (Unbox a, Unbox b) => (a -> b -> a) -> a -> Vector b -> Vector a
scanl = G.scanl
scanl' = G.scanl'
prescanl = G.prescanl
prescanl' = G.prescanl'
postscanl = G.postscanl
postscanl' = G.postscanl'

scanl1, scanl1', scanr1, scanr1' :: (Located, Unbox a) => (a -> a -> a) -> Vector a -> Vector a
scanl1 = G.scanl1
scanl1' = G.scanl1'
scanr1 = G.scanr1
scanr1' = G.scanr1'

iscanl, iscanl' :: (Unbox a, Unbox b) => (Int -> a -> b -> a) -> a -> Vector b -> Vector a
iscanl = G.iscanl
iscanl' = G.iscanl'

scanr, scanr', prescanr, prescanr', postscanr, postscanr' ::
  (Unbox a, Unbox b) => (a -> b -> b) -> b -> Vector a -> Vector b
scanr = G.scanr
scanr' = G.scanr'
prescanr = G.prescanr
prescanr' = G.prescanr'
postscanr = G.postscanr
postscanr' = G.postscanr'

foldl, foldl' :: Unbox b => (a -> b -> a) -> a -> Vector b -> a
foldl = G.foldl
foldl' = G.foldl'

foldr, foldr' :: Unbox a => (a -> b -> b) -> b -> Vector a -> b
foldr = G.foldr
foldr' = G.foldr'

foldl1, foldl1', foldr1, foldr1' :: (Located, Unbox a) => (a -> a -> a) -> Vector a -> a
foldl1 = G.foldl1
foldl1' = G.foldl1'
foldr1 = G.foldr1
foldr1' = G.foldr1'

ifoldl, ifoldl' :: Unbox b => (a -> Int -> b -> a) -> a -> Vector b -> a
ifoldl = G.ifoldl
ifoldl' = G.ifoldl'

ifoldr, ifoldr' :: Unbox a => (Int -> a -> b -> b) -> b -> Vector a -> b
ifoldr = G.ifoldr
ifoldr' = G.ifoldr'

foldMap, foldMap' :: (Monoid m, Unbox a) => (a -> m) -> Vector a -> m
foldMap = G.foldMap
foldMap' = G.foldMap'

all, any :: Unbox a => (a -> Bool) -> Vector a -> Bool
all = G.all
any = G.any

and, or :: Vector Bool -> Bool
and = G.and
or = G.or

sum, product :: (Unbox a, Num a) => Vector a -> a
sum = G.sum
product = G.product

maximum, minimum :: (Located, Unbox a, Ord a) => Vector a -> a
maximum = G.maximum
minimum = G.minimum

maximumBy, minimumBy :: (Located, Unbox a) => (a -> a -> Ordering) -> Vector a -> a
maximumBy = G.maximumBy
minimumBy = G.minimumBy

maxIndex, minIndex :: (Located, Unbox a, Ord a) => Vector a -> Int
maxIndex = G.maxIndex
minIndex = G.minIndex

maxIndexBy, minIndexBy :: (Located, Unbox a) => (a -> a -> Ordering) -> Vector a -> Int
maxIndexBy = G.maxIndexBy
minIndexBy = G.minIndexBy

eqBy :: (Unbox a, Unbox b) => (a -> b -> Bool) -> Vector a -> Vector b -> Bool
eqBy = G.eqBy

cmpBy :: (Unbox a, Unbox b) => (a -> b -> Ordering) -> Vector a -> Vector b -> Ordering
cmpBy = G.cmpBy

foldM, foldM' :: (Monad m, Unbox b) => (a -> b -> m a) -> a -> Vector b -> m a
foldM = G.foldM
foldM' = G.foldM'

foldM_, foldM'_ :: (Monad m, Unbox b) => (a -> b -> m a) -> a -> Vector b -> m ()
foldM_ = G.foldM_
foldM'_ = G.foldM'_

ifoldM, ifoldM' :: (Monad m, Unbox b) => (a -> Int -> b -> m a) -> a -> Vector b -> m a
ifoldM = G.ifoldM
ifoldM' = G.ifoldM'

ifoldM_, ifoldM'_ :: (Monad m, Unbox b) => (a -> Int -> b -> m a) -> a -> Vector b -> m ()
ifoldM_ = G.ifoldM_
ifoldM'_ = G.ifoldM'_

fold1M, fold1M' :: (Located, Monad m, Unbox a) => (a -> a -> m a) -> Vector a -> m a
fold1M = G.fold1M
fold1M' = G.fold1M'

mapM_ :: (Monad m, Unbox a) => (a -> m b) -> Vector a -> m ()
mapM_ = G.mapM_

imapM_ :: (Monad m, Unbox a) => (Int -> a -> m b) -> Vector a -> m ()
imapM_ = G.imapM_

forM_ :: (Monad m, Unbox a) => Vector a -> (a -> m b) -> m ()
forM_ = G.forM_

iforM_ :: (Monad m, Unbox a) => Vector a -> (Int -> a -> m b) -> m ()
iforM_ = G.iforM_

elem, notElem :: (Unbox a, Eq a) => a -> Vector a -> Bool
elem = G.elem
notElem = G.notElem

find :: Unbox a => (a -> Bool) -> Vector a -> Maybe a
find = G.find

findIndex :: Unbox a => (a -> Bool) -> Vector a -> Maybe Int
findIndex = G.findIndex

findIndices :: Unbox a => (a -> Bool) -> Vector a -> Vector Int
findIndices = G.findIndices

elemIndex :: (Unbox a, Eq a) => a -> Vector a -> Maybe Int
elemIndex = G.elemIndex

elemIndices :: (Unbox a, Eq a) => a -> Vector a -> Vector Int
elemIndices = G.elemIndices

takeWhile, dropWhile :: Unbox a => (a -> Bool) -> Vector a -> Vector a
takeWhile = G.takeWhile
dropWhile = G.dropWhile

span, break :: Unbox a => (a -> Bool) -> Vector a -> (Vector a, Vector a)
span = G.span
break = G.break

instance Unbox a => Exts.IsList (Vector a) where
  type Item (Vector a) = a
  fromList = fromList
  toList = toList
