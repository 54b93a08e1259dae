{-# LANGUAGE BangPatterns #-}

-- | Functions on mutable vectors of any kind.
module Data.Vector.Generic.Mutable
  ( MVector
    -- * Slices
  , length, null, slice, init, tail, take, drop, splitAt, overlaps
    -- * Making
  , new, replicate, replicateM, generate, generateM, clone, grow
    -- * Items
  , read, write, modify, modifyM, swap, exchange
    -- * The whole
  , clear, set, copy, move, reverse, nextPermutation
    -- * Folds
  , mapM_, imapM_, forM_, iforM_, foldl, foldl', foldr, foldr', foldM, foldM', ifoldl, ifoldl', ifoldr, ifoldr', ifoldM
  , ifoldM'
    -- * Checked all the same
  , unsafeSlice, unsafeInit, unsafeTail, unsafeTake, unsafeDrop, unsafeNew, unsafeGrow, unsafeRead, unsafeWrite
  , unsafeModify, unsafeModifyM, unsafeSwap, unsafeExchange, unsafeCopy, unsafeMove
  ) where

import qualified Control.Monad as Monad
import Lazuli.Base (Located (..))
import Lazuli.Mutable (readAt, writeAt)
import Lazuli.Prim
import Lazuli.Primitive
import Lazuli.ST
import Lazuli.Storage
import Lazuli.Text (failAt)
import Lazuli.Vector.Slice
import Prelude hiding (drop, foldl, foldr, init, length, mapM_, null, read, replicate, reverse, splitAt, tail, take)

-- Slices

length :: MVector v a => v s a -> Int
{-# INLINE length #-}
length v = case windowOf v of Window _ size _ _ -> size

null :: MVector v a => v s a -> Bool
null v = length v == 0

part :: MVector v a => Int -> Int -> v s a -> v s a
{-# INLINE part #-}
part from count v = case windowOf v of Window offset _ number cell -> fromWindow (Window (offset + from) count number cell)

slice, unsafeSlice :: (Located, MVector v a) => Int -> Int -> v s a -> v s a
{-# INLINE slice #-}
{-# INLINE unsafeSlice #-}
slice from count v = checkSlice from count (length v) (part from count v)
unsafeSlice from count v = slice from count v

init, tail, unsafeInit, unsafeTail :: (Located, MVector v a) => v s a -> v s a
init v = slice 0 (length v - 1) v
tail v = slice 1 (length v - 1) v
unsafeInit = init
unsafeTail = tail

take, drop, unsafeTake, unsafeDrop :: MVector v a => Int -> v s a -> v s a
take n v = part 0 (clamp (length v) n) v
drop n v = let !from = clamp (length v) n in part from (length v - from) v
unsafeTake = take
unsafeDrop = drop

splitAt :: MVector v a => Int -> v s a -> (v s a, v s a)
splitAt n v = (take n v, drop n v)

overlaps :: MVector v a => v s a -> v s a -> Bool
overlaps a b = case (windowOf a, windowOf b) of
  (Window i m first _, Window j n second _) -> first == second && (ltUnsigned (i - j) n || ltUnsigned (j - i) m)

-- Making

new, unsafeNew :: (Located, InThread s m, MVector v a) => Int -> m (v s a)
{-# INLINE new #-}
{-# INLINE unsafeNew #-}
new size = stToPrim (allocate (checkLength size) blank)
unsafeNew size = new size

checkLength :: Located => Int -> Int
{-# INLINE checkLength #-}
checkLength size = if size < 0 then failAt site ("negative length " ++ show size) else size

replicate :: (InThread s m, MVector v a) => Int -> a -> m (v s a)
{-# INLINE replicate #-}
replicate size x = stToPrim (allocate (max 0 size) (\n -> filled n x))

replicateM :: (InThread s m, MVector v a) => Int -> m a -> m (v s a)
{-# INLINE replicateM #-}
replicateM size m = generateM size (\_ -> m)

generate :: (InThread s m, MVector v a) => Int -> (Int -> a) -> m (v s a)
{-# INLINE generate #-}
generate size f = stToPrim (generateM size (\at -> return (f at)))

generateM :: (InThread s m, MVector v a) => Int -> (Int -> m a) -> m (v s a)
{-# INLINE generateM #-}
generateM size f = new (max 0 size) >>= \v -> Monad.forM_ (positions v) (\at -> f at >>= store v at) >> return v

positions :: MVector v a => v s a -> [Int]
{-# INLINE positions #-}
positions v = [0 .. length v - 1]

clone :: (InThread s m, MVector v a) => v s a -> m (v s a)
clone v = grow v 0

grow, unsafeGrow :: (Located, InThread s m, MVector v a) => v s a -> Int -> m (v s a)
grow v more = stToPrim (new (length v + checkLength more) >>= \larger -> moveUp larger v >> return larger)
unsafeGrow = grow

-- Items

-- These two leave the check to their callers.

fetch :: (InThread s m, MVector v a) => v s a -> Int -> m a
{-# INLINE fetch #-}
fetch v at = stToPrim $ action $ \token -> case windowOf v of Window offset _ _ cell -> readAt cell (offset + at) token

store :: (InThread s m, MVector v a) => v s a -> Int -> a -> m ()
{-# INLINE store #-}
store v at x = stToPrim $ action $ \token -> case windowOf v of
  Window offset _ _ cell -> writeAt cell (offset + at) x token

read, unsafeRead :: (Located, InThread s m, MVector v a) => v s a -> Int -> m a
{-# INLINE read #-}
{-# INLINE unsafeRead #-}
read v at = fetch v (checkIndex (length v) at)
unsafeRead v at = read v at

write, unsafeWrite :: (Located, InThread s m, MVector v a) => v s a -> Int -> a -> m ()
{-# INLINE write #-}
{-# INLINE unsafeWrite #-}
write v at x = store v (checkIndex (length v) at) x
unsafeWrite v at x = write v at x

modify, unsafeModify :: (Located, InThread s m, MVector v a) => v s a -> (a -> a) -> Int -> m ()
{-# INLINE modify #-}
{-# INLINE unsafeModify #-}
modify v f at = stToPrim (read v at >>= \x -> store v at (f x))
unsafeModify v f at = modify v f at

modifyM, unsafeModifyM :: (Located, InThread s m, MVector v a) => v s a -> (a -> m a) -> Int -> m ()
{-# INLINE modifyM #-}
{-# INLINE unsafeModifyM #-}
modifyM v f at = read v at >>= f >>= store v at
unsafeModifyM v f at = modifyM v f at

swap, unsafeSwap :: (Located, InThread s m, MVector v a) => v s a -> Int -> Int -> m ()
{-# INLINE swap #-}
{-# INLINE unsafeSwap #-}
swap v i j = stToPrim (read v i >>= exchange v j >>= store v i)
unsafeSwap v i j = swap v i j

exchange, unsafeExchange :: (Located, InThread s m, MVector v a) => v s a -> Int -> a -> m a
{-# INLINE exchange #-}
{-# INLINE unsafeExchange #-}
exchange v at x = stToPrim (read v at >>= \old -> store v at x >> return old)
unsafeExchange v at x = exchange v at x

-- The whole

clear :: (InThread s m, MVector v a) => v s a -> m ()
clear v = stToPrim $ action $ \token -> case windowOf v of
  Window _ _ _ cell -> perform (Monad.unless (isPacked (cellOpen cell token)) (set v undefinedElement)) token

set :: (InThread s m, MVector v a) => v s a -> a -> m ()
{-# INLINE set #-}
set v x = stToPrim (Monad.forM_ (positions v) (\at -> store v at x))

copy, move, unsafeCopy, unsafeMove :: (Located, InThread s m, MVector v a) => v s a -> v s a -> m ()
copy target source
  | overlaps target source = failAt site "copy: overlapping vectors"
  | otherwise = move target source
move target source
  | length target /= length source = failAt site "length mismatch"
  | overlaps target source && start target > start source = stToPrim (moveDown target source)
  | otherwise = stToPrim (moveUp target source)
  where
    start v = case windowOf v of Window offset _ _ _ -> offset
unsafeCopy = move
unsafeMove = move

-- | From the first item to the last, and from the last to the first.
moveUp, moveDown :: MVector v a => v s a -> v s a -> ST s ()
moveUp target source = action $ \token -> case (windowOf target, windowOf source) of
  (Window to _ _ written, Window from count _ cell) ->
    let !old = cellOpen cell token
        !items = cellOpen written token
     in transfer count from to old items `seq` done token ()
moveDown target source =
  Monad.forM_ [length source - 1, length source - 2 .. 0] (\at -> fetch source at >>= store target at)

reverse :: (InThread s m, MVector v a) => v s a -> m ()
reverse v = stToPrim (Monad.forM_ [0 .. length v `quot` 2 - 1] (\at -> swap v at (length v - 1 - at)))

-- | Leaves the last permutation as it is.
nextPermutation :: (InThread s m, Ord e, MVector v e) => v s e -> m Bool
nextPermutation v = stToPrim (ascent (length v - 2))
  where
    ascent !at
      | at < 0 = return False
      | otherwise = fetch v at >>= \x -> fetch v (at + 1) >>= \y ->
          if x < y then advance at x (length v - 1) else ascent (at - 1)
    advance !at x !other = fetch v other >>= \y ->
      if x < y then swap v at other >> reverse (drop (at + 1) v) >> return True else advance at x (other - 1)

-- Folds

mapM_ :: (InThread s m, MVector v a) => (a -> m b) -> v s a -> m ()
{-# INLINE mapM_ #-}
mapM_ f v = imapM_ (\_ x -> f x) v

imapM_ :: (InThread s m, MVector v a) => (Int -> a -> m b) -> v s a -> m ()
{-# INLINE imapM_ #-}
imapM_ f v = Monad.forM_ (positions v) (\at -> fetch v at >>= f at)

forM_ :: (InThread s m, MVector v a) => v s a -> (a -> m b) -> m ()
{-# INLINE forM_ #-}
forM_ v f = mapM_ f v

iforM_ :: (InThread s m, MVector v a) => v s a -> (Int -> a -> m b) -> m ()
{-# INLINE iforM_ #-}
iforM_ v f = imapM_ f v

foldl, foldl' :: (InThread s m, MVector v a) => (b -> a -> b) -> b -> v s a -> m b
{-# INLINE foldl #-}
{-# INLINE foldl' #-}
foldl f start v = ifoldl (\acc _ x -> f acc x) start v
foldl' f start v = ifoldl' (\acc _ x -> f acc x) start v

foldr, foldr' :: (InThread s m, MVector v a) => (a -> b -> b) -> b -> v s a -> m b
{-# INLINE foldr #-}
{-# INLINE foldr' #-}
foldr f end v = ifoldr (\_ x acc -> f x acc) end v
foldr' f end v = ifoldr' (\_ x acc -> f x acc) end v

foldM, foldM' :: (InThread s m, MVector v a) => (b -> a -> m b) -> b -> v s a -> m b
{-# INLINE foldM #-}
{-# INLINE foldM' #-}
foldM f start v = ifoldM (\acc _ x -> f acc x) start v
foldM' f start v = ifoldM' (\acc _ x -> f acc x) start v

ifoldl, ifoldl' :: (InThread s m, MVector v a) => (b -> Int -> a -> b) -> b -> v s a -> m b
{-# INLINE ifoldl #-}
{-# INLINE ifoldl' #-}
ifoldl f start v = stToPrim (ifoldM (\acc at x -> return (f acc at x)) start v)
ifoldl' f start v = stToPrim (ifoldM' (\acc at x -> return (f acc at x)) start v)

ifoldr, ifoldr' :: (InThread s m, MVector v a) => (Int -> a -> b -> b) -> b -> v s a -> m b
{-# INLINE ifoldr #-}
{-# INLINE ifoldr' #-}
ifoldr f end v = stToPrim (foldDown (\at x acc -> return (f at x acc)) end v)
ifoldr' f !end v = stToPrim (foldDown (\at x acc -> return $! f at x acc) end v)

foldDown :: MVector v a => (Int -> a -> b -> ST s b) -> b -> v s a -> ST s b
{-# INLINE foldDown #-}
foldDown f end v = Monad.foldM (\acc at -> fetch v at >>= \x -> f at x acc) end [length v - 1, length v - 2 .. 0]

ifoldM, ifoldM' :: (InThread s m, MVector v a) => (b -> Int -> a -> m b) -> b -> v s a -> m b
{-# INLINE ifoldM #-}
{-# INLINE ifoldM' #-}
ifoldM f start v = Monad.foldM (\acc at -> fetch v at >>= f acc at) start (positions v)
ifoldM' f !start v = ifoldM (\acc at x -> f acc at x >>= \ !next -> return next) start v
