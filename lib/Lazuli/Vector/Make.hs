{-# LANGUAGE AllowAmbiguousTypes #-}
{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE ScopedTypeVariables #-}
{-# LANGUAGE TypeApplications #-}

-- | Indexing, slicing, building and updating vectors.
module Lazuli.Vector.Make where

import qualified Control.Monad as Monad
import qualified Data.List as List
import qualified Data.Vector.Generic.Mutable as Mutable
import Lazuli.Base (Located (..), build, oneShot)
import Lazuli.Monad (isSequential, unlessST)
import Lazuli.Prim
import Lazuli.Primitive
import Lazuli.ST
import Lazuli.Storage
import Lazuli.Text (failAt)
import Lazuli.Vector.Slice
import Prelude hiding
  (concat, drop, enumFromThenTo, enumFromTo, head, init, last, length, null, replicate, splitAt, tail, take, (++))

infixl 9 !, !?
infixr 5 ++

-- Items

length :: Vector v a => v a -> Int
{-# INLINE length #-}
length v = reading v $ \shape xs -> case shape of
  Indexed size _ -> size
  About _ -> List.length xs

null :: Vector v a => v a -> Bool
{-# INLINE null #-}
null v = List.null (toList v)

toList :: Vector v a => v a -> [a]
{-# INLINE toList #-}
toList v = build (\more end -> reading v (\_ xs -> foldr more end xs))

(!), unsafeIndex :: (Located, Vector v a) => v a -> Int -> a
{-# INLINE (!) #-}
{-# INLINE unsafeIndex #-}
v ! at = lookUp at (\x -> x) (\size -> badIndex site at size) v
unsafeIndex v at = v ! at

(!?) :: Vector v a => v a -> Int -> Maybe a
{-# INLINE (!?) #-}
v !? at = if at < 0 then Nothing else lookUp at Just (\_ -> Nothing) v

-- | Gives one function the item at a position, or the other the length.
lookUp :: Vector v a => Int -> (a -> r) -> (Int -> r) -> v a -> r
{-# INLINE lookUp #-}
lookUp at found missing v =
  readingUnmade (\stored -> byIndex (sizeOf stored) (itemAt stored)) v $ \shape xs -> case shape of
    Indexed size find -> byIndex size find
    About size -> if at < 0 then missing size else foldr step missing xs 0
  where
    {-# INLINE byIndex #-}
    byIndex size find = if ltUnsigned at size then case find at of Box x -> found x else missing size
    step x next = oneShot (\ !passed -> if passed == at then found x else next (passed + 1))

head, last, unsafeHead, unsafeLast :: (Located, Vector v a) => v a -> a
{-# INLINE head #-}
{-# INLINE last #-}
{-# INLINE unsafeHead #-}
{-# INLINE unsafeLast #-}
head v = v ! 0
last v = readingUnmade (\stored -> stored ! (sizeOf stored - 1)) v $ \shape xs -> case shape of
  Indexed size find -> case find (checkIndex size (size - 1)) of Box x -> x
  About _ -> foldr (\x next -> oneShot (\_ -> next x)) (\x -> x) xs (badIndex site (-1) 0)
unsafeHead v = head v
unsafeLast v = last v

indexM, unsafeIndexM :: (Located, Vector v a, Monad m) => v a -> Int -> m a
{-# INLINE indexM #-}
{-# INLINE unsafeIndexM #-}
indexM v at = case itemAt v (checkIndex (sizeOf v) at) of Box x -> return x
unsafeIndexM v at = indexM v at

headM, lastM :: (Located, Vector v a, Monad m) => v a -> m a
headM v = indexM v 0
lastM v = indexM v (sizeOf v - 1)

-- Slices

slice, unsafeSlice :: (Located, Vector v a) => Int -> Int -> v a -> v a
{-# INLINE slice #-}
{-# INLINE unsafeSlice #-}
slice from count v = checkSlice from count (sizeOf v) (cut from count v)
unsafeSlice from count v = slice from count v

init, tail, unsafeInit, unsafeTail :: (Located, Vector v a) => v a -> v a
{-# INLINE init #-}
{-# INLINE tail #-}
{-# INLINE unsafeInit #-}
{-# INLINE unsafeTail #-}
init v = butOne 0 (\earlier _ -> earlier) v
tail v = butOne 1 (\_ later -> later) v
unsafeInit v = init v
unsafeTail v = tail v

-- | All items but one, from a position on. The function picks that of two neighbours which is sure to be kept.
butOne :: (Located, Vector v a) => Int -> (a -> a -> a) -> v a -> v a
{-# INLINE butOne #-}
butOne from pick v = readingUnmade (\stored -> slice from (sizeOf stored - 1) stored) v $ \shape xs ->
  let part = case shape of
        Indexed size find -> Indexed (checkSlice from (size - 1) size (size - 1)) (\at -> find (from + at))
        About size -> About (max 0 (size - 1))
      {-# INLINE step #-}
      step more x next = oneShot $ \ !isFirst -> oneShot $ \before ->
        if isFirst then next False x else more (pick before x) (next False x)
      finish end !isFirst _ = if isFirst then badSlice site from (-1) 0 else end
   in shaped part (build (\more end -> foldr (step more) (finish end) xs True undefined))

take, drop, unsafeTake, unsafeDrop :: Vector v a => Int -> v a -> v a
{-# INLINE take #-}
{-# INLINE drop #-}
{-# INLINE unsafeTake #-}
{-# INLINE unsafeDrop #-}
take n v = readingUnmade (\stored -> cut 0 (clamp (sizeOf stored) n) stored) v (\shape xs -> partOf 0 (max 0 n) shape xs)
drop n v = readingUnmade rest v (\shape xs -> partOf (max 0 n) maxBound shape xs)
  where
    rest stored = let !from = clamp (sizeOf stored) n in cut from (sizeOf stored - from) stored
unsafeTake n v = take n v
unsafeDrop n v = drop n v

splitAt :: Vector v a => Int -> v a -> (v a, v a)
{-# INLINE splitAt #-}
splitAt n v = (take n v, drop n v)

uncons :: Vector v a => v a -> Maybe (a, v a)
{-# INLINE uncons #-}
uncons v = fmap (\x -> (x, drop 1 v)) (v !? 0)

unsnoc :: Vector v a => v a -> Maybe (v a, a)
{-# INLINE unsnoc #-}
unsnoc v = fmap (\x -> (take (sizeOf v - 1) v, x)) (v !? (sizeOf v - 1))

-- Building

empty :: Vector v a => v a
empty = vectorOf 0 0 $! blank 0

singleton :: Vector v a => a -> v a
{-# INLINE singleton #-}
singleton x = replicate 1 x

replicate :: Vector v a => Int -> a -> v a
{-# INLINE replicate #-}
replicate n x = generate n (\_ -> x)

generate :: Vector v a => Int -> (Int -> a) -> v a
{-# INLINE generate #-}
generate n f = tabulate (max 0 n) (\at -> Box (f at))

fromList :: Vector v a => [a] -> v a
{-# INLINE fromList #-}
fromList xs = making (About 8) xs

-- | The count may be far more than the list has.
fromListN :: Vector v a => Int -> [a] -> v a
{-# INLINE fromListN #-}
fromListN n xs = making (About (clamp 4096 n)) (List.take n xs)

-- | From a list that has at least so many items.
firstOf :: Vector v a => Int -> [a] -> v a
{-# INLINE firstOf #-}
firstOf n xs = making (About (max 0 n)) (List.take n xs)

-- | Evaluates an item if this kind of vector would.
asItem :: forall v a b. Vector v a => a -> b -> b
{-# INLINE asItem #-}
asItem x y = prepared (undefined :: Store (Mutable v) a) x y

-- | For items that are each made from the one before. Passing one evaluates it as 'asItem' does, so that a reader which
-- skips them builds no chain of thunks.
chained :: forall v a. Vector v a => [a] -> [a]
{-# INLINE chained #-}
chained xs = build (\more end -> foldr (\x rest -> more x (asItem @v x rest)) end xs)

iterateN :: forall v a. Vector v a => Int -> (a -> a) -> a -> v a
{-# INLINE iterateN #-}
iterateN n f start = firstOf n (chained @v (iterate f start))

unfoldr :: Vector v a => (b -> Maybe (a, b)) -> b -> v a
{-# INLINE unfoldr #-}
unfoldr f seed = fromList (List.unfoldr f seed)

unfoldrN :: Vector v a => Int -> (b -> Maybe (a, b)) -> b -> v a
{-# INLINE unfoldrN #-}
unfoldrN n f seed = fromListN n (List.unfoldr f seed)

unfoldrExactN :: Vector v a => Int -> (b -> (a, b)) -> b -> v a
{-# INLINE unfoldrExactN #-}
unfoldrExactN n f seed = firstOf n (List.unfoldr (\s -> Just (f s)) seed)

enumFromN :: (Vector v a, Num a) => a -> Int -> v a
{-# INLINE enumFromN #-}
enumFromN start n = enumFromStepN start 1 n

enumFromStepN :: (Vector v a, Num a) => a -> a -> Int -> v a
{-# INLINE enumFromStepN #-}
enumFromStepN start step n = making (About (max 0 n)) $ build $ \more end ->
  let go !left x = if left <= 0 then end else more x (go (left - 1) (x + step)) in go n start

enumFromTo :: (Vector v a, Enum a) => a -> a -> v a
{-# INLINE enumFromTo #-}
enumFromTo from to = fromList [from .. to]

enumFromThenTo :: (Vector v a, Enum a) => a -> a -> a -> v a
{-# INLINE enumFromThenTo #-}
enumFromThenTo from next to = fromList [from, next .. to]

cons :: Vector v a => a -> v a -> v a
{-# INLINE cons #-}
cons x v = readingUnmade (\stored -> consStored x stored) v (\shape xs -> joined (lone x) [x] shape xs)

consStored :: Vector v a => a -> v a -> v a
consStored x v =
  let !start = blank (sizeOf v + 1); !headed = put start 0 x in vectorOf 0 (sizeOf v + 1) $! place 1 v headed

snoc, snocStored :: Vector v a => v a -> a -> v a
{-# INLINE snoc #-}
snoc v x = readingUnmade (\stored -> snocStored stored x) v (\shape xs -> joined shape xs (lone x) [x])
snocStored v x = case sliceOf v of
  Slice offset size store ->
    let !longer = resized (size + 1) offset size store in vectorOf 0 (size + 1) $! put longer size x

lone :: a -> Shape a
{-# INLINE lone #-}
lone x = Indexed 1 (\_ -> Box x)

(++) :: Vector v a => v a -> v a -> v a
{-# INLINE (++) #-}
a ++ b = reading a (\front xs -> reading b (\back ys -> joined front xs back ys))

concat :: Vector v a => [v a] -> v a
concat vs = let !start = blank (List.sum (map sizeOf vs)) in go 0 vs start
  where
    go !at [] !store = vectorOf 0 at store
    go at (v : rest) store = go (at + sizeOf v) rest $! place at v store

place :: Vector v a => Int -> v a -> Store (Mutable v) a -> Store (Mutable v) a
{-# INLINE place #-}
place to v !target = case sliceOf v of Slice offset size store -> transfer size offset to store target

storeCopy :: Vector v a => v a -> Store (Mutable v) a
{-# INLINE storeCopy #-}
storeCopy v = case sliceOf v of Slice offset size store -> copied offset size store

force :: Vector v a => v a -> v a
force v = vectorOf 0 (sizeOf v) $! storeCopy v

convert :: (Vector v a, Vector w a) => v a -> w a
{-# INLINE convert #-}
convert v = reading v making

-- Building in a monad

-- | The items so far, last first: so many loose ones, and then packed runs. Nothing is written in place, since a monad
-- may continue more than once.
data Gathered v a = Gathered !Int [a] [v a]

nothingGathered :: Gathered v a
nothingGathered = Gathered 0 [] []

-- | Adds an item, and continues. As under GHC, IO and ST evaluate an unboxed item at once, and other monads do not.
gather :: forall m v a r. (Monad m, Vector v a) => Gathered v a -> a -> (Gathered v a -> m r) -> m r
{-# INLINE gather #-}
gather before@(~(Gathered count loose runs)) x next
  | isSequential (undefined :: m r) = next $! asItem @v x (if count < 1024 then more else afterRun before x)
  | otherwise = next more
  where
    more = Gathered (count + 1) (x : loose) runs

afterRun :: Vector v a => Gathered v a -> a -> Gathered v a
{-# NOINLINE afterRun #-}
afterRun (Gathered count loose runs) x = let !run = fromReversed count loose in Gathered 1 [x] (run : runs)

gathered :: Vector v a => Gathered v a -> v a
gathered (Gathered count loose []) = fromReversed count loose
gathered (Gathered count loose runs) = concat (List.reverse (fromReversed count loose : runs))

-- | From so many items, last first.
fromReversed :: Vector v a => Int -> [a] -> v a
fromReversed !size xs = let !start = blank size in vectorOf 0 size $! go (size - 1) xs start
  where
    go !_ [] !store = store
    go at (x : rest) store = go (at - 1) rest $! put store at x

-- | Runs an action for each of a list, and keeps the results that there are.
collect :: (Monad m, Vector v b) => (a -> m (Maybe b)) -> [a] -> m (v b)
{-# INLINE collect #-}
collect f xs = Monad.foldM step nothingGathered xs >>= \kept -> return (gathered kept)
  where
    step kept x = f x >>= maybe (return kept) (\y -> gather kept y return)

replicateM :: (Monad m, Vector v a) => Int -> m a -> m (v a)
{-# INLINE replicateM #-}
replicateM n m = generateM n (\_ -> m)

generateM :: (Monad m, Vector v a) => Int -> (Int -> m a) -> m (v a)
{-# INLINE generateM #-}
generateM n f = unlessST (collect (\at -> f at >>= \x -> return (Just x)) [0 .. max 0 n - 1]) inPlace f
  where
    {-# INLINE inPlace #-}
    inPlace step token = perform (Mutable.generateM n (\at -> action (step at)) >>= frozenBy vectorOf) token

iterateNM :: (Monad m, Vector v a) => Int -> (a -> m a) -> a -> m (v a)
iterateNM n f start = unfoldrExactNM n (\m -> m >>= \x -> return (x, f x)) (return start)

unfoldrM :: (Monad m, Vector v a) => (b -> m (Maybe (a, b))) -> b -> m (v a)
{-# INLINE unfoldrM #-}
unfoldrM f seed = unfoldrNM maxBound f seed

unfoldrNM :: (Monad m, Vector v a) => Int -> (b -> m (Maybe (a, b))) -> b -> m (v a)
{-# INLINE unfoldrNM #-}
unfoldrNM n f start = go n nothingGathered start
  where
    go !left kept seed
      | left <= 0 = return (gathered kept)
      | otherwise =
          f seed >>= maybe (return (gathered kept)) (\(x, next) -> gather kept x (\more -> go (left - 1) more next))

unfoldrExactNM :: (Monad m, Vector v a) => Int -> (b -> m (a, b)) -> b -> m (v a)
{-# INLINE unfoldrExactNM #-}
unfoldrExactNM n f seed = unfoldrNM n (\s -> f s >>= \step -> return (Just step)) seed

-- Updating

(//), unsafeUpd :: (Located, Vector v a) => v a -> [(Int, a)] -> v a
{-# INLINE (//) #-}
{-# INLINE unsafeUpd #-}
v // changes = modify (\target -> Monad.forM_ changes (\(at, x) -> Mutable.write target at x)) v
unsafeUpd v changes = v // changes

update, unsafeUpdate :: (Located, Vector v a, Vector v (Int, a)) => v a -> v (Int, a) -> v a
{-# INLINE update #-}
{-# INLINE unsafeUpdate #-}
update v changes = v // toList changes
unsafeUpdate v changes = update v changes

update_ :: (Located, Vector v a, Vector v Int) => v a -> v Int -> v a -> v a
{-# INLINE update_ #-}
update_ v places xs = v // zip (toList places) (toList xs)

accum, unsafeAccum :: (Located, Vector v a) => (a -> b -> a) -> v a -> [(Int, b)] -> v a
{-# INLINE accum #-}
{-# INLINE unsafeAccum #-}
accum f v changes = modify (\target -> Monad.forM_ changes (\(at, y) -> Mutable.modify target (`f` y) at)) v
unsafeAccum f v changes = accum f v changes

accumulate, unsafeAccumulate :: (Located, Vector v a, Vector v (Int, b)) => (a -> b -> a) -> v a -> v (Int, b) -> v a
{-# INLINE accumulate #-}
{-# INLINE unsafeAccumulate #-}
accumulate f v changes = accum f v (toList changes)
unsafeAccumulate f v changes = accumulate f v changes

accumulate_ :: (Located, Vector v a, Vector v Int, Vector v b) => (a -> b -> a) -> v a -> v Int -> v b -> v a
{-# INLINE accumulate_ #-}
accumulate_ f v places ys = accum f v (zip (toList places) (toList ys))

-- Mutable vectors

-- | The vector as it is now, with a function of its offset, length and store.
frozenBy :: Vector v a => (Int -> Int -> Store (Mutable v) a -> v a) -> Mutable v s a -> ST s (v a)
{-# INLINE frozenBy #-}
frozenBy keep (Mutable (Window offset size _ cell)) = action $ \token ->
  let !store = cellOpen cell token; !kept = keep offset size store in done token kept

-- | Nothing can write the store after its region has ended, so this needs no copy.
create :: Vector v a => (forall s. ST s (Mutable v s a)) -> v a
{-# INLINE create #-}
create m = runST (m >>= frozenBy vectorOf)

createT :: (Traversable f, Vector v a) => (forall s. ST s (f (Mutable v s a))) -> f (v a)
createT m = runST (m >>= traverse (frozenBy vectorOf))

modify :: Vector v a => (forall s. Mutable v s a -> ST s ()) -> v a -> v a
{-# INLINE modify #-}
modify change v = create (thaw v >>= \target -> change target >> return target)

freeze, unsafeFreeze :: (InThread s m, Vector v a) => Mutable v s a -> m (v a)
freeze v = stToPrim (frozenBy (\offset size store -> vectorOf 0 size $! copied offset size store) v)
unsafeFreeze = freeze

thaw, unsafeThaw :: (InThread s m, Vector v a) => v a -> m (Mutable v s a)
{-# INLINE thaw #-}
{-# INLINE unsafeThaw #-}
thaw v = stToPrim (allocate (sizeOf v) (\_ -> storeCopy v))
unsafeThaw v = thaw v

copy, unsafeCopy :: (Located, InThread s m, Vector v a) => Mutable v s a -> v a -> m ()
copy (Mutable (Window offset size _ cell)) v
  | size /= sizeOf v = failAt site "length mismatch"
  | otherwise =
      stToPrim (action (\token -> let !store = cellOpen cell token in place offset v store `seq` done token ()))
unsafeCopy = copy
