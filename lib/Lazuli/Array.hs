{-# LANGUAGE BangPatterns #-}

-- | Immutable arrays, lazy or unboxed.
module Lazuli.Array
  ( Array, UArray, IArray (..), shaped, unshaped, checkedGrid, gridOfArray, storeOf, items, shapedItems
  , array, listArray, accumArray, (!), unsafeAt, indices, elems, assocs, (//), accum, amap, ixmap
  ) where

import Data.Foldable (Foldable (..))
import Lazuli.Base (Located, build, oneShot)
import Lazuli.Ix
import Lazuli.Prim
import Lazuli.Read (Read (..), readConstructor, readDerived, readField, readListPrecDefault)
import Lazuli.Storage

infixl 9 !, //

-- | A program cannot name this class.
class Storage e a => Immutable a e where
  shaped :: a i e -> Shaped a i e
  unshaped :: Shaped a i e -> a i e

instance Immutable Array e where
  {-# INLINE shaped #-}
  {-# INLINE unshaped #-}
  shaped (Array a) = a
  unshaped a = Array a

instance Unboxed e => Immutable UArray e where
  {-# INLINE shaped #-}
  {-# INLINE unshaped #-}
  shaped (UArray a) = a
  unshaped a = UArray a

class Immutable a e => IArray a e where
  bounds :: Ix i => a i e -> (i, i)
  numElements :: Ix i => a i e -> Int

  {-# INLINE bounds #-}
  bounds a = case shaped a of Shaped low high _ _ _ _ _ _ -> (low, high)
  numElements a = sizeOf a

instance IArray Array e

instance Unboxed e => IArray UArray e

checkedGrid :: Ix i => (i, i) -> Grid
{-# INLINE checkedGrid #-}
checkedGrid (!low, !high) = case gridOf (low, high) of
  grid@(Grid size _ _ _ _) -> if size < 0 then negativeSize else grid

negativeSize :: a
{-# NOINLINE negativeSize #-}
negativeSize = error "Negative range size"

-- | Makes an array by writing into a new store.
create :: (Immutable a e, Ix i) => (i, i) -> (Int -> Store a e) -> (Grid -> Store a e -> Store a e) -> a i e
{-# INLINE create #-}
create limits@(low, high) new fill = case checkedGrid limits of
  grid@(Grid size top rows left columns) ->
    let !start = new size
        !store = fill grid start
     in unshaped (Shaped low high size top rows left columns store)

gridOfArray :: Immutable a e => a i e -> Grid
{-# INLINE gridOfArray #-}
gridOfArray a = case shaped a of Shaped _ _ size top rows left columns _ -> Grid size top rows left columns

sizeOf :: Immutable a e => a i e -> Int
sizeOf a = case shaped a of Shaped _ _ size _ _ _ _ _ -> size

storeOf :: Immutable a e => a i e -> Store a e
storeOf a = case shaped a of Shaped _ _ _ _ _ _ _ store -> store

itemAt :: Immutable a e => a i e -> Int -> e
{-# INLINE itemAt #-}
itemAt a at = case get (storeOf a) at of Box x -> x

withStore :: (Immutable a e, Immutable a f) => a i e -> Store a f -> a i f
{-# INLINE withStore #-}
withStore a store = case shaped a of
  Shaped low high size top rows left columns _ -> unshaped (Shaped low high size top rows left columns store)

-- | Applies each pair's value at its index.
writePairs :: (Located, Ix i) => (s -> Int -> x -> s) -> (i, i) -> [(i, x)] -> Grid -> s -> s
{-# INLINE writePairs #-}
writePairs write limits pairs grid !start = foldr step (\ !store -> store) pairs start
  where
    {-# INLINE step #-}
    step pair next = oneShot $ \ !store -> case pair of
      (i, x) -> let !at = offset grid limits i; !written = write store at x in next written

combineItem :: Storage e a => (e -> x -> e) -> Store a e -> Int -> x -> Store a e
{-# INLINE combineItem #-}
combineItem f store at x = case getNow store at of Box old -> let !new = f old x in put store at new

array :: (Located, IArray a e, Ix i) => (i, i) -> [(i, e)] -> a i e
{-# INLINE array #-}
array limits pairs = create limits blank (writePairs put limits pairs)

listArray :: (IArray a e, Ix i) => (i, i) -> [e] -> a i e
{-# INLINE listArray #-}
listArray limits xs = create limits blank (\(Grid size _ _ _ _) start -> writeList size xs start)

accumArray :: (Located, IArray a e, Ix i) => (e -> x -> e) -> e -> (i, i) -> [(i, x)] -> a i e
{-# INLINE accumArray #-}
accumArray f initial limits pairs =
  create limits (\size -> filled size initial) (writePairs (combineItem f) limits pairs)

revise :: (Located, IArray a e, Ix i) => (Store a e -> Int -> x -> Store a e) -> a i e -> [(i, x)] -> a i e
{-# INLINE revise #-}
revise write !a pairs =
  let !copy = copyStore (storeOf a)
      !store = writePairs write (bounds a) pairs (gridOfArray a) copy
   in withStore a store

(//) :: (Located, IArray a e, Ix i) => a i e -> [(i, e)] -> a i e
{-# INLINE (//) #-}
a // pairs = revise put a pairs

accum :: (Located, IArray a e, Ix i) => (e -> x -> e) -> a i e -> [(i, x)] -> a i e
{-# INLINE accum #-}
accum f a pairs = revise (combineItem f) a pairs

(!) :: (Located, IArray a e, Ix i) => a i e -> i -> e
{-# INLINE (!) #-}
a ! i = case shaped a of
  Shaped low high size top rows left columns store ->
    case get store (offset (Grid size top rows left columns) (low, high) i) of Box x -> x

unsafeAt :: (Located, IArray a e, Ix i) => a i e -> Int -> e
{-# INLINE unsafeAt #-}
unsafeAt !a at = itemAt a (along 0 (sizeOf a) at)

indices :: (IArray a e, Ix i) => a i e -> [i]
{-# INLINE indices #-}
indices a = range (bounds a)

elems :: (IArray a e, Ix i) => a i e -> [e]
{-# INLINE elems #-}
elems a = items a

items :: Immutable a e => a i e -> [e]
{-# INLINE items #-}
items a = shapedItems (shaped a)

shapedItems :: Storage e a => Shaped a i e -> [e]
{-# INLINE shapedItems #-}
shapedItems a = build (\cons nil -> foldItems cons nil a)

foldItems :: Storage e a => (e -> r -> r) -> r -> Shaped a i e -> r
{-# INLINE foldItems #-}
foldItems f end (Shaped _ _ size _ _ _ _ store) =
  let go !at = if at == size then end else case get store at of Box x -> f x (go (at + 1)) in go 0

assocs :: (IArray a e, Ix i) => a i e -> [(i, e)]
{-# INLINE assocs #-}
assocs !a = map pair (indices a)
  where
    pair i = case get (storeOf a) (offset (gridOfArray a) (bounds a) i) of Box x -> (i, x)

ixmap :: (Located, IArray a e, Ix i, Ix j) => (i, i) -> (i -> j) -> a j e -> a i e
ixmap limits f a = array limits [(i, a ! f i) | i <- range limits]

amap :: (IArray a x, IArray a e, Ix i) => (x -> e) -> a i x -> a i e
{-# INLINE amap #-}
amap f a = refill a (map f (items a))

-- | An array with the same bounds.
refill :: (Immutable a e, Immutable a f) => a i e -> [f] -> a i f
{-# INLINE refill #-}
refill a xs =
  let !start = blank (sizeOf a)
      !store = writeList (sizeOf a) xs start
   in withStore a store

instance Functor (Array i) where
  {-# INLINE fmap #-}
  fmap f a = refill a (map f (items a))

instance Foldable (Array i) where
  {-# INLINE foldr #-}
  {-# INLINE toList #-}
  foldr f end a = foldItems f end (shaped a)
  foldl f start a = go (sizeOf a - 1)
    where
      go at = if at < 0 then start else case get (storeOf a) at of Box x -> f (go (at - 1)) x
  toList a = items a
  length = sizeOf
  null a = sizeOf a == 0

instance Ix i => Traversable (Array i) where
  traverse f a = fmap (refill a) (traverse f (items a))

instance (IArray a e, Ix i, Eq e) => Eq (Shaped a i e) where
  x == y
    | sizeOf a == 0 = sizeOf b == 0
    | otherwise =
        bounds a == bounds b && sizeOf a == sizeOf b && and [itemAt a i == itemAt b i | i <- [0 .. sizeOf a - 1]]
    where
      a = unshaped x
      b = unshaped y

instance (IArray a e, Ix i, Ord e) => Ord (Shaped a i e) where
  compare x y
    | sizeOf a == 0 || sizeOf a /= sizeOf b || bounds a /= bounds b = compare (assocs a) (assocs b)
    | otherwise = foldr (\i rest -> compare (itemAt a i) (itemAt b i) <> rest) EQ [0 .. sizeOf a - 1]
    where
      a = unshaped x
      b = unshaped y

instance (IArray a e, Ix i, Show i, Show e) => Show (Shaped a i e) where
  showsPrec precedence x =
    showParen (precedence > if isPacked (storeOf a) then 9 else 10) $
      showString "array " . showsPrec 11 (bounds a) . showChar ' ' . shows (assocs a)
    where
      a = unshaped x

instance (IArray a e, Ix i, Read i, Read e) => Read (Shaped a i e) where
  readPrec = shaped <$> readDerived [readConstructor 10 [] (readField [] 11 (readField ["array"] 11 (pure array)))]
  readListPrec = readListPrecDefault

deriving newtype instance (Ix i, Eq e) => Eq (Array i e)
deriving newtype instance (Ix i, Ord e) => Ord (Array i e)
deriving newtype instance (Ix i, Show i, Show e) => Show (Array i e)
deriving newtype instance (Ix i, Read i, Read e) => Read (Array i e)

deriving newtype instance (IArray UArray e, Ix i, Eq e) => Eq (UArray i e)
deriving newtype instance (IArray UArray e, Ix i, Ord e) => Ord (UArray i e)
deriving newtype instance (IArray UArray e, Ix i, Show i, Show e) => Show (UArray i e)
deriving newtype instance (IArray UArray e, Ix i, Read i, Read e) => Read (UArray i e)
