{-# LANGUAGE BangPatterns #-}

-- | Mutable arrays. A store is taken out of its cell for one operation, and is never captured by a thunk or a closure.
module Lazuli.Mutable
  ( MArray (..), STArray, STUArray, IOArray, IOUArray, runSTArray, runSTUArray
  , newListArray, readArray, writeArray, unsafeRead, unsafeWrite
  , getElems, getAssocs, mapArray, mapIndices, freeze, thaw, readAt, writeAt
  ) where

import Lazuli.Array
import Lazuli.Base (Located)
import Lazuli.IO (onState)
import Lazuli.Ix
import Lazuli.Prim
import Lazuli.ST
import Lazuli.Storage

-- | As 'Shaped', with a cell's number and the cell in place of the store.
data Mutable a i e = Mutable !i !i !Int !Int !Int !Int !Int !Int (Cell (Store a e))

instance Eq (Mutable a i e) where
  Mutable _ _ _ _ _ _ _ a _ == Mutable _ _ _ _ _ _ _ b _ = a == b

newtype STArray s i e = STArray (Mutable (STArray s) i e) deriving newtype (Eq)

newtype STUArray s i e = STUArray (Mutable (STUArray s) i e) deriving newtype (Eq)

newtype IOArray i e = IOArray (Mutable IOArray i e) deriving newtype (Eq)

newtype IOUArray i e = IOUArray (Mutable IOUArray i e) deriving newtype (Eq)

deriving via Array instance Storage e IOArray

deriving via UArray instance Unboxed e => Storage e IOUArray

deriving via Array instance Storage e (STArray s)

deriving via UArray instance Unboxed e => Storage e (STUArray s)

-- | A program cannot name this class.
class (Monad m, Storage e a) => InST a e m where
  operate :: a i e -> (Mutable a i e -> Token -> Step x) -> m x
  givingArray :: (Token -> Step (Mutable a i e)) -> m (a i e)

instance InST (STArray s) e (ST s) where
  {-# INLINE operate #-}
  {-# INLINE givingArray #-}
  operate (STArray a) operation = action (\token -> operation a token)
  givingArray step = action (coerce step)

instance Unboxed e => InST (STUArray s) e (ST s) where
  {-# INLINE operate #-}
  {-# INLINE givingArray #-}
  operate (STUArray a) operation = action (\token -> operation a token)
  givingArray step = action (coerce step)

instance InST IOArray e IO where
  {-# INLINE operate #-}
  {-# INLINE givingArray #-}
  operate (IOArray a) operation = onState (\token -> operation a token)
  givingArray step = onState (coerce step)

instance Unboxed e => InST IOUArray e IO where
  {-# INLINE operate #-}
  {-# INLINE givingArray #-}
  operate (IOUArray a) operation = onState (\token -> operation a token)
  givingArray step = onState (coerce step)

class InST a e m => MArray a e m where
  getBounds :: Ix i => a i e -> m (i, i)
  getNumElements :: Ix i => a i e -> m Int
  newArray :: Ix i => (i, i) -> e -> m (a i e)
  newArray_ :: Ix i => (i, i) -> m (a i e)

  {-# INLINE getBounds #-}
  {-# INLINE newArray #-}
  getBounds a = operate a (\(Mutable low high _ _ _ _ _ _ _) token -> Step token (low, high))
  getNumElements a = operate a (\(Mutable _ _ size _ _ _ _ _ _) token -> Step token size)
  newArray limits x = create limits (\size -> filled size x)
  newArray_ limits = create limits blank

instance MArray (STArray s) e (ST s)

instance Unboxed e => MArray (STUArray s) e (ST s)

instance MArray IOArray e IO

instance Unboxed e => MArray IOUArray e IO

-- | The function makes a store of the given size. It runs after the token is touched, and so once for each array.
create :: (InST a e m, Ix i) => (i, i) -> (Int -> Store a e) -> m (a i e)
{-# INLINE create #-}
create limits new = createOn (checkedGrid limits) limits new

createOn :: InST a e m => Grid -> (i, i) -> (Int -> Store a e) -> m (a i e)
{-# INLINE createOn #-}
createOn grid limits new = givingArray $ \token -> case limits of
  (low, high) -> case grid of
    Grid size top rows left columns -> case touch token of
      Box next -> let !store = new size in withNewCell store next (Mutable low high size top rows left columns)

newListArray :: (MArray a e m, Ix i) => (i, i) -> [e] -> m (a i e)
{-# INLINE newListArray #-}
newListArray limits xs = create limits (\size -> let !start = blank size in writeList size xs start)

readAt :: Storage e a => Cell (Store a e) -> Int -> Token -> Step e
{-# INLINE readAt #-}
readAt cell !at token = let !store = cellOpen cell token in case getNow store at of Box x -> done token x

writeAt :: Storage e a => Cell (Store a e) -> Int -> e -> Token -> Step ()
{-# INLINE writeAt #-}
writeAt cell !at x token =
  prepared (cellOpen cell token) x (let !store = cellOpen cell token in put store at x `seq` done token ())

readArray :: (Located, MArray a e m, Ix i) => a i e -> i -> m e
{-# INLINE readArray #-}
readArray a i = operate a $ \(Mutable low high size top rows left columns _ cell) token ->
  readAt cell (offset (Grid size top rows left columns) (low, high) i) token

writeArray :: (Located, MArray a e m, Ix i) => a i e -> i -> e -> m ()
{-# INLINE writeArray #-}
writeArray a i x = operate a $ \(Mutable low high size top rows left columns _ cell) token ->
  writeAt cell (offset (Grid size top rows left columns) (low, high) i) x token

unsafeRead :: (Located, MArray a e m, Ix i) => a i e -> Int -> m e
{-# INLINE unsafeRead #-}
unsafeRead a at = operate a (\(Mutable _ _ size _ _ _ _ _ cell) token -> readAt cell (along 0 size at) token)

unsafeWrite :: (Located, MArray a e m, Ix i) => a i e -> Int -> e -> m ()
{-# INLINE unsafeWrite #-}
unsafeWrite a at x = operate a (\(Mutable _ _ size _ _ _ _ _ cell) token -> writeAt cell (along 0 size at) x token)

-- | The array as it is now, with a function of its store.
snapshot :: InST a e m => (Int -> Store a e -> Store b e) -> a i e -> m (Shaped b i e)
{-# INLINE snapshot #-}
snapshot keep a = operate a (\mutable token -> freezeBy keep mutable token)

freezeBy :: (Int -> Store a e -> Store b e) -> Mutable a i e -> Token -> Step (Shaped b i e)
{-# INLINE freezeBy #-}
freezeBy keep (Mutable low high size top rows left columns _ cell) token =
  let !store = cellOpen cell token
      !kept = keep size store
   in done token (Shaped low high size top rows left columns kept)

convert :: (Storage e a, Storage e b) => Int -> Store a e -> Store b e
{-# INLINE convert #-}
convert size !from = if isPacked from == isPacked result then coerce (copyStore from) else result
  where
    result = let !start = blank size in go 0 start
    go !at !to = if at == size then to else case getNow from at of Box x -> go (at + 1) $! put to at x

freeze :: (Ix i, MArray a e m, IArray b e) => a i e -> m (b i e)
freeze a = snapshot convert a >>= \frozen -> return $! unshaped frozen

thaw :: (Ix i, IArray a e, MArray b e m) => a i e -> m (b i e)
thaw a = createOn (gridOfArray a) (bounds a) (\size -> convert size (storeOf a))

getElems :: (MArray a e m, Ix i) => a i e -> m [e]
{-# INLINE getElems #-}
getElems a = snapshot (\_ store -> copyStore store) a >>= \frozen -> return (shapedItems frozen)

getAssocs :: (MArray a e m, Ix i) => a i e -> m [(i, e)]
getAssocs a = getBounds a >>= \limits -> getElems a >>= \xs -> return (zip (range limits) xs)

mapArray :: (MArray a x m, MArray a e m, Ix i) => (x -> e) -> a i x -> m (a i e)
{-# INLINE mapArray #-}
mapArray f a = getBounds a >>= \limits -> getElems a >>= \xs -> newListArray limits (map f xs)

mapIndices :: (Located, MArray a e m, Ix i, Ix j) => (i, i) -> (i -> j) -> a j e -> m (a i e)
mapIndices limits f a = mapM (readArray a . f) (range limits) >>= newListArray limits

-- Nothing can write the array after its region has ended, so these need no copy.

runSTArray :: (forall s. ST s (STArray s i e)) -> Array i e
{-# INLINE runSTArray #-}
runSTArray m = Array (runST (m >>= snapshot (\_ store -> coerce store)))

runSTUArray :: (forall s. ST s (STUArray s i e)) -> UArray i e
{-# INLINE runSTUArray #-}
runSTUArray m = UArray (runST (m >>= \(STUArray a) -> action (freezeBy (\_ store -> coerce store) a)))
