{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE ScopedTypeVariables #-}

-- | What every vector is, and the two functions by which vectors fuse. As in "Lazuli.Storage", a store that is being
-- written is threaded through its writes, and is never captured.
module Lazuli.Vector.Slice where

import Lazuli.Base (Located (..), build, oneShot)
import Lazuli.Prim
import Lazuli.ST
import Lazuli.Storage
import Lazuli.Text (failAt)

-- | The offset and the length.
data Slice v a = Slice !Int !Int !(Store (Mutable v) a)

-- | The offset, the length, and a cell with its number.
data Window v a = Window !Int !Int !Int (Cell (Store v a))

-- | In GHC this is a type family.
newtype Mutable (v :: * -> *) s a = Mutable (Window (Mutable v) a)

-- A program can have no instances of these two, and cannot name their methods.

class Storage a v => MVector v a where
  windowOf :: v s a -> Window v a
  fromWindow :: Window v a -> v s a

class MVector (Mutable v) a => Vector v a where
  sliceOf :: v a -> Slice v a
  fromSlice :: Slice v a -> v a

vectorOf :: Vector v a => Int -> Int -> Store (Mutable v) a -> v a
{-# INLINE vectorOf #-}
vectorOf offset size store = fromSlice (Slice offset size store)

sizeOf :: Vector v a => v a -> Int
{-# INLINE sizeOf #-}
sizeOf v = case sliceOf v of Slice _ size _ -> size

itemAt :: Vector v a => v a -> Int -> Box a
{-# INLINE itemAt #-}
itemAt v at = case sliceOf v of Slice offset _ store -> get store (offset + at)

-- | So many items from a position on, which the caller has checked.
cut :: Vector v a => Int -> Int -> v a -> v a
{-# INLINE cut #-}
cut from count v = case sliceOf v of Slice offset _ store -> vectorOf (offset + from) count store

-- Checks

checkIndex :: Located => Int -> Int -> Int
{-# INLINE checkIndex #-}
checkIndex size at = if ltUnsigned at size then at else badIndex site at size

badIndex :: Bytes -> Int -> Int -> a
{-# NOINLINE badIndex #-}
badIndex place !at !size = failAt place ("index out of bounds " ++ show (at, size))

checkSlice :: Located => Int -> Int -> Int -> a -> a
{-# INLINE checkSlice #-}
checkSlice from count size x =
  if leUnsigned from size && leUnsigned count (size - from) then x else badSlice site from count size

badSlice :: Bytes -> Int -> Int -> Int -> a
{-# NOINLINE badSlice #-}
badSlice place !from !count !size = failAt place ("invalid slice " ++ show (from, count, size))

clamp :: Int -> Int -> Int
{-# INLINE clamp #-}
clamp size n = max 0 (min n size)

-- Fusion

-- | What is known of a vector beside the list of its items: its length and how to find each, or a guess at its length.
data Shape a = Indexed Int (Int -> Box a) | About Int

-- | The function may walk the list or look up each item, but not both, and at most once.
reading :: Vector v a => v a -> (Shape a -> [a] -> r) -> r
{-# INLINE reading #-}
reading v use = consume open v (oneShot (\shape -> oneShot (\xs -> use shape xs)))

making :: Vector v a => Shape a -> [a] -> v a
{-# INLINE making #-}
making shape xs = produce pack shape xs

-- | src/core/fuse_vectors.cc rewrites @consume _ (produce _ shape xs) use@ to @use shape xs@, and inlines the rest.
consume :: (v -> k -> r) -> v -> k -> r
{-# NOINLINE consume #-}
consume how v use = how v use

tryConsume :: (v -> r) -> v -> (Shape a -> [a] -> r) -> r
{-# NOINLINE tryConsume #-}
tryConsume stored v _ = stored v

-- | As 'reading' for a vector that need not be made. The first function does the same for one that is stored.
readingUnmade :: (v a -> r) -> v a -> (Shape a -> [a] -> r) -> r
{-# INLINE readingUnmade #-}
readingUnmade stored v use = tryConsume (oneShot (\w -> stored w)) v (oneShot (\shape -> oneShot (\xs -> use shape xs)))

produce :: (s -> l -> v) -> s -> l -> v
{-# NOINLINE produce #-}
produce how shape xs = how shape xs

open :: Vector v a => v a -> (Shape a -> [a] -> r) -> r
{-# INLINE open #-}
open v use = case sliceOf v of
  Slice offset size store ->
    use (Indexed size (\at -> get store (offset + at))) (itemsBetween offset (offset + size) (\at -> get store at))

itemsBetween :: Int -> Int -> (Int -> Box a) -> [a]
{-# INLINE itemsBetween #-}
itemsBetween from to find = build $ \cons nil ->
  let go !at = if at >= to then nil else case find at of Box x -> cons x (go (at + 1)) in to `seq` go from

-- | The size is not negative.
tabulate :: Vector v a => Int -> (Int -> Box a) -> v a
{-# INLINE tabulate #-}
tabulate !size find = making (Indexed size find) (itemsBetween 0 size find)

guess :: Shape a -> Int
{-# INLINE guess #-}
guess (Indexed size _) = size
guess (About size) = size

-- | A guess for a vector that has at most so many items, and may have far fewer. Doubling leads from it to about that many.
upTo :: Int -> Int
upTo most = if most <= 1048576 then most else upTo (most - quot most 2)

-- | As 'making', but the list is used only if the shape has no index.
shaped :: Vector v a => Shape a -> [a] -> v a
{-# INLINE shaped #-}
shaped shape xs = making shape $ case shape of
  Indexed size find -> itemsBetween 0 size find
  About _ -> xs

joined :: Vector v a => Shape a -> [a] -> Shape a -> [a] -> v a
{-# INLINE joined #-}
joined front xs back ys = shaped both (build (\more end -> foldr more (foldr more end ys) xs))
  where
    both = case (front, back) of
      (Indexed size first, Indexed _ second) -> Indexed total (\at -> if at < size then first at else second (at - size))
      _ -> About total
    -- A vector that is never made may have any length, so the sum could overflow.
    total = let n = guess front + guess back in if n < 0 then errorWithoutStackTrace "a vector is too long" else n

-- | Leaves out so many items, and keeps at most so many of the rest. Neither number is negative.
partOf :: Vector v a => Int -> Int -> Shape a -> [a] -> v a
{-# INLINE partOf #-}
partOf from most shape xs =
  shaped part (take most (build (\more end -> foldr (skipping more) (\ !_ -> end) xs from)))
  where
    part = case shape of
      Indexed size find -> Indexed (clamp most (size - from)) (\at -> find (from + at))
      About size -> About (clamp most (size - from))
    {-# INLINE skipping #-}
    skipping more x next = oneShot (\ !left -> if left > 0 then next (left - 1) else more x (next left))

-- | For a function that looks up each item at most once.
indexing :: forall v a r. Vector v a => v a -> (Int -> (Int -> Box a) -> r) -> r
{-# INLINE indexing #-}
indexing v use =
  reading v (\shape xs -> consume byIndex (shape, xs) (oneShot (\size -> oneShot (\find -> use size find))))
  where
    -- The second 'consume' hides these two branches, so that what the function makes can fuse too.
    {-# INLINE byIndex #-}
    byIndex (Indexed size find, _) next = next size find
    byIndex (About size, xs) next = let !made = packList size xs :: v a in next (sizeOf made) (itemAt made)

packList :: Vector v a => Int -> [a] -> v a
{-# NOINLINE packList #-}
packList size xs = pack (About size) xs

pack :: Vector v a => Shape a -> [a] -> v a
{-# INLINE pack #-}
pack (Indexed size find) _ = let !start = blank size in vectorOf 0 size (writeEach 0 size find start)
pack (About size) xs = let !start = blank size in foldr step finish xs 0 size start
  where
    {-# INLINE step #-}
    step x next = oneShot $ \ !at -> oneShot $ \ !room -> oneShot $ \ !store ->
      let write !most !target = let !written = put target at x in next (at + 1) most written
       in if at < room then write room store else write (2 * at + 4) $! resized (2 * at + 4) 0 at store
    -- Spare pointers lead to a thunk, so that the vector would go to other nodes as slowly as a lazy one.
    finish !count = oneShot $ \ !room -> oneShot $ \ !store ->
      if room > (if isPacked store then 2 * count + 8 else count)
        then vectorOf 0 count $! resized count 0 count store
        else vectorOf 0 count store

-- Stores

-- | Writes so many items from a position on. The function counts from 0.
writeEach :: Storage a v => Int -> Int -> (Int -> Box a) -> Store v a -> Store v a
{-# INLINE writeEach #-}
writeEach !to !count find !start = go 0 start
  where
    go !at !store = if at >= count then store else case find at of Box x -> go (at + 1) $! put store (to + at) x

-- | A new store of a size, which starts with so many items from a position in another.
resized :: Storage a v => Int -> Int -> Int -> Store v a -> Store v a
resized !size !from !count !source = let !target = blank size in transfer count from 0 source target

-- | A copy of so many items from a position on.
copied :: Storage a v => Int -> Int -> Store v a -> Store v a
{-# INLINE copied #-}
copied !from !count !store = if holdsJust count store then copyStore store else resized count from count store

-- | The function makes a store of the size. It runs after the token is touched, and so once for each vector.
allocate :: MVector v a => Int -> (Int -> Store v a) -> ST s (v s a)
{-# INLINE allocate #-}
allocate size new = action $ \token -> case touch token of
  Box next -> let !store = new size in withNewCell store next (\number cell -> fromWindow (Window 0 size number cell))
