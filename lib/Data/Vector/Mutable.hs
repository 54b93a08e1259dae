-- | The mutable form of "Data.Vector", for `ST` and `IO`.
module Data.Vector.Mutable
  ( MVector, STVector, IOVector, PrimMonad, PrimState
    -- * Slices
  , length, null, slice, init, tail, take, drop, splitAt, overlaps
    -- * Making
  , new, replicate, replicateM, generate, generateM, clone, grow
    -- * Items
  , read, write, modify, modifyM, swap, exchange
    -- * The whole
  , clear, set, copy, move, nextPermutation
    -- * Folds
  , mapM_, imapM_, forM_, iforM_, foldl, foldl', foldr, foldr', foldM, foldM', ifoldl, ifoldl', ifoldr, ifoldr'
  , ifoldM, ifoldM'
    -- * Checked all the same
  , unsafeSlice, unsafeInit, unsafeTail, unsafeTake, unsafeDrop, unsafeNew, unsafeGrow, unsafeRead, unsafeWrite
  , unsafeModify, unsafeModifyM, unsafeSwap, unsafeExchange, unsafeCopy, unsafeMove
  ) where

import qualified Data.Vector.Generic.Mutable as G
import Lazuli.IO (RealWorld)
import Lazuli.Base (Located)
import Lazuli.Primitive
import Lazuli.Vector.Boxed
import Prelude (Bool, Int, Ord)

type STVector = MVector

type IOVector = MVector RealWorld

length :: MVector s a -> Int
length = G.length

null :: MVector s a -> Bool
null = G.null

slice, unsafeSlice :: Located => Int -> Int -> MVector s a -> MVector s a
slice = G.slice
unsafeSlice = G.unsafeSlice

init, tail, unsafeInit, unsafeTail :: Located => MVector s a -> MVector s a
init = G.init
tail = G.tail
unsafeInit = G.unsafeInit
unsafeTail = G.unsafeTail

take, drop, unsafeTake, unsafeDrop :: Int -> MVector s a -> MVector s a
take = G.take
drop = G.drop
unsafeTake = G.unsafeTake
unsafeDrop = G.unsafeDrop

splitAt :: Int -> MVector s a -> (MVector s a, MVector s a)
splitAt = G.splitAt

overlaps :: MVector s a -> MVector s a -> Bool
overlaps = G.overlaps

new, unsafeNew :: (Located, PrimMonad m) => Int -> m (MVector (PrimState m) a)
new = G.new
unsafeNew = G.unsafeNew

replicate :: PrimMonad m => Int -> a -> m (MVector (PrimState m) a)
replicate = G.replicate

replicateM :: PrimMonad m => Int -> m a -> m (MVector (PrimState m) a)
replicateM = G.replicateM

generate :: PrimMonad m => Int -> (Int -> a) -> m (MVector (PrimState m) a)
generate = G.generate

generateM :: PrimMonad m => Int -> (Int -> m a) -> m (MVector (PrimState m) a)
generateM = G.generateM

clone :: PrimMonad m => MVector (PrimState m) a -> m (MVector (PrimState m) a)
clone = G.clone

grow, unsafeGrow :: (Located, PrimMonad m) => MVector (PrimState m) a -> Int -> m (MVector (PrimState m) a)
grow = G.grow
unsafeGrow = G.unsafeGrow

read, unsafeRead :: (Located, PrimMonad m) => MVector (PrimState m) a -> Int -> m a
read = G.read
unsafeRead = G.unsafeRead

write, unsafeWrite :: (Located, PrimMonad m) => MVector (PrimState m) a -> Int -> a -> m ()
write = G.write
unsafeWrite = G.unsafeWrite

modify, unsafeModify :: (Located, PrimMonad m) => MVector (PrimState m) a -> (a -> a) -> Int -> m ()
modify = G.modify
unsafeModify = G.unsafeModify

modifyM, unsafeModifyM :: (Located, PrimMonad m) => MVector (PrimState m) a -> (a -> m a) -> Int -> m ()
modifyM = G.modifyM
unsafeModifyM = G.unsafeModifyM

swap, unsafeSwap :: (Located, PrimMonad m) => MVector (PrimState m) a -> Int -> Int -> m ()
swap = G.swap
unsafeSwap = G.unsafeSwap

exchange, unsafeExchange :: (Located, PrimMonad m) => MVector (PrimState m) a -> Int -> a -> m a
exchange = G.exchange
unsafeExchange = G.unsafeExchange

clear :: PrimMonad m => MVector (PrimState m) a -> m ()
clear = G.clear

set :: PrimMonad m => MVector (PrimState m) a -> a -> m ()
set = G.set

copy, move, unsafeCopy, unsafeMove ::
  (Located, PrimMonad m) => MVector (PrimState m) a -> MVector (PrimState m) a -> m ()
copy = G.copy
move = G.move
unsafeCopy = G.unsafeCopy
unsafeMove = G.unsafeMove

nextPermutation :: (PrimMonad m, Ord e) => MVector (PrimState m) e -> m Bool
nextPermutation = G.nextPermutation

mapM_ :: PrimMonad m => (a -> m b) -> MVector (PrimState m) a -> m ()
mapM_ = G.mapM_

imapM_ :: PrimMonad m => (Int -> a -> m b) -> MVector (PrimState m) a -> m ()
imapM_ = G.imapM_

forM_ :: PrimMonad m => MVector (PrimState m) a -> (a -> m b) -> m ()
forM_ = G.forM_

iforM_ :: PrimMonad m => MVector (PrimState m) a -> (Int -> a -> m b) -> m ()
iforM_ = G.iforM_

foldl, foldl' :: PrimMonad m => (b -> a -> b) -> b -> MVector (PrimState m) a -> m b
foldl = G.foldl
foldl' = G.foldl'

foldr, foldr' :: PrimMonad m => (a -> b -> b) -> b -> MVector (PrimState m) a -> m b
foldr = G.foldr
foldr' = G.foldr'

foldM, foldM' :: PrimMonad m => (b -> a -> m b) -> b -> MVector (PrimState m) a -> m b
foldM = G.foldM
foldM' = G.foldM'

ifoldl, ifoldl' :: PrimMonad m => (b -> Int -> a -> b) -> b -> MVector (PrimState m) a -> m b
ifoldl = G.ifoldl
ifoldl' = G.ifoldl'

ifoldr, ifoldr' :: PrimMonad m => (Int -> a -> b -> b) -> b -> MVector (PrimState m) a -> m b
ifoldr = G.ifoldr
ifoldr' = G.ifoldr'

ifoldM, ifoldM' :: PrimMonad m => (b -> Int -> a -> m b) -> b -> MVector (PrimState m) a -> m b
ifoldM = G.ifoldM
ifoldM' = G.ifoldM'
