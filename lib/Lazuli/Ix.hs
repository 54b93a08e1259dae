{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}
{-# LANGUAGE StandaloneDeriving #-}

-- | The class Ix, with hidden methods that let an array check and locate an index in a few instructions.
module Lazuli.Ix (Ix (..), Grid (..), along, indexBy, within) where

import Lazuli.Base
import Lazuli.Enum
import Lazuli.List ((++))
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Text
import Lazuli.Tuple ()

-- | Bounds as machine words: the size, the first row and the number of rows, and the same for columns.
-- Only the size has a meaning unless the index is an ordinal or a pair of them.
data Grid = Grid !Int !Int !Int !Int !Int

-- | The last five methods are hidden from programs.
class Ord a => Ix a where
  range :: (a, a) -> [a]
  index :: Located => (a, a) -> a -> Int
  inRange :: (a, a) -> a -> Bool
  rangeSize :: (a, a) -> Int

  -- | Whether 'ordinal' numbers the type's values consecutively. The argument is not evaluated.
  isOrdinal :: a -> Bool
  ordinal :: a -> Int

  gridOf :: (a, a) -> Grid

  -- | 'index', for a part of a tuple: it checks 'inRange' whatever 'index' does.
  position :: Located => (a, a) -> a -> Int

  -- | 'index', given the grid of the same bounds. The result is always below the size.
  offset :: Located => Grid -> (a, a) -> a -> Int

  {-# INLINE position #-}
  {-# INLINE offset #-}
  rangeSize bounds@(_, high) = if inRange bounds high then index bounds high + 1 else 0
  isOrdinal _ = False
  ordinal _ = 0
  gridOf bounds@(low, _) = let size = rangeSize bounds in Grid size (ordinal low) size 0 1
  position bounds@(low, high) i
    | inRange bounds i = if isOrdinal i then ordinal i - ordinal low else index bounds i
    | isOrdinal i = outOfBounds site (ordinal i) (ordinal low) (ordinal high)
    | otherwise = badIndex
  offset (Grid size top _ _ _) bounds i =
    if isOrdinal i then along top size (ordinal i) else along 0 size (index bounds i)

badIndex :: Located => a
{-# NOINLINE badIndex #-}
badIndex = error "Ix.index: index out of range"

-- | It unboxes its numbers, so that no loop makes boxes for it.
outOfBounds :: Bytes -> Int -> Int -> Int -> a
{-# NOINLINE outOfBounds #-}
outOfBounds place n low high = let !a = Small n; !b = Small low; !c = Small high in integerOutOfBounds place a b c

integerOutOfBounds :: Bytes -> Integer -> Integer -> Integer -> a
{-# NOINLINE integerOutOfBounds #-}
integerOutOfBounds place n low high =
  failAt place ("Ix.index: index out of range: " ++ decimal n ++ " is not in " ++ limits)
  where
    decimal number = unpackString (integerShow number)
    limits = "(" ++ decimal low ++ "," ++ decimal high ++ ")"

-- | How far a number is along a dimension that has this first number and this length.
along :: Located => Int -> Int -> Int -> Int
{-# INLINE along #-}
along first count n =
  let at = n - first in if ltUnsigned at count then at else outOfBounds site n first (first + count - 1)

within :: Ord a => (a, a) -> a -> Bool
{-# INLINE within #-}
within (low, high) i = low <= i && i <= high

indexBy :: (Located, Ix a) => (a -> Int) -> (a, a) -> a -> Int
{-# INLINE indexBy #-}
indexBy number bounds@(low, high) i
  | within bounds i = number i - number low
  | isOrdinal i = outOfBounds site (ordinal i) (ordinal low) (ordinal high)
  | otherwise = badIndex

instance Ix Int where
  {-# INLINE range #-}
  range (low, high) = enumFromTo low high
  index bounds i = indexBy id bounds i
  inRange bounds i = within bounds i
  isOrdinal _ = True
  ordinal i = i

instance Ix Char where
  {-# INLINE range #-}
  range (low, high) = enumFromTo low high
  index bounds i = indexBy ord bounds i
  inRange bounds i = within bounds i
  isOrdinal _ = True
  ordinal = ord

instance Ix Word where
  range (low, high) = enumFromTo low high
  index bounds i = indexBy ordinal bounds i
  inRange bounds i = within bounds i
  isOrdinal _ = True
  ordinal = coerce

instance Ix Word64 where
  range (low, high) = enumFromTo low high
  index bounds i = indexBy ordinal bounds i
  inRange bounds i = within bounds i
  isOrdinal _ = True
  ordinal = coerce

instance Ix Bool where
  range (low, high) = enumFromTo low high
  index bounds i = indexBy fromEnum bounds i
  inRange bounds i = within bounds i
  isOrdinal _ = True
  ordinal = fromEnum

instance Ix Integer where
  range (low, high) = enumFromTo low high
  index bounds@(low, high) i = if within bounds i then lowBits i - lowBits low else integerOutOfBounds site i low high
  position bounds i = index bounds i
  inRange bounds i = within bounds i

instance Ix Ordering where
  range (low, high) = enumFromTo low high
  index bounds i = indexBy fromEnum bounds i
  inRange bounds i = within bounds i

instance Ix () where
  range ((), ()) = [()]
  index ((), ()) () = 0
  inRange ((), ()) () = True

-- | Refines an index by one more dimension.
refine :: (Located, Ix a) => Int -> a -> a -> a -> Int
{-# INLINE refine #-}
refine outer low high i = outer * count + position (low, high) i
  where
    -- If it is wrong, the dimension is empty, and 'position' fails.
    count = if isOrdinal i then ordinal high - ordinal low + 1 else rangeSize (low, high)

instance (Ix a, Ix b) => Ix (a, b) where
  {-# INLINE range #-}
  {-# INLINE index #-}
  {-# INLINE position #-}
  {-# INLINE inRange #-}
  {-# INLINE offset #-}
  range ((a, b), (a', b')) = [(i, j) | i <- range (a, a'), j <- range (b, b')]
  index bounds i = position bounds i
  position ((a, b), (a', b')) (i, j) = refine (position (a, a') i) b b' j
  inRange ((a, b), (a', b')) (i, j) = inRange (a, a') i && inRange (b, b') j
  gridOf ((a, b), (a', b'))
    | rows < 0 && columns < 0 || mulOverflows rows columns = error "Ix.rangeSize: the bounds are too large"
    | otherwise = Grid (rows * columns) (ordinal a) rows (ordinal b) columns
    where
      rows = rangeSize (a, a')
      columns = rangeSize (b, b')
  offset (Grid size top rows left columns) bounds (i, j)
    | isOrdinal i && isOrdinal j = along top rows (ordinal i) * columns + along left columns (ordinal j)
    | otherwise = along 0 size (position bounds (i, j))

instance (Ix a, Ix b, Ix c) => Ix (a, b, c) where
  {-# INLINE range #-}
  {-# INLINE position #-}
  {-# INLINE inRange #-}
  range ((a, b, c), (a', b', c')) = [(i, j, k) | i <- range (a, a'), j <- range (b, b'), k <- range (c, c')]
  index bounds i = position bounds i
  position ((a, b, c), (a', b', c')) (i, j, k) = refine (position ((a, b), (a', b')) (i, j)) c c' k
  inRange ((a, b, c), (a', b', c')) (i, j, k) = inRange ((a, b), (a', b')) (i, j) && inRange (c, c') k

instance (Ix a, Ix b, Ix c, Ix d) => Ix (a, b, c, d) where
  range ((a, b, c, d), (a', b', c', d')) =
    [(i, j, k, l) | (i, j, k) <- range ((a, b, c), (a', b', c')), l <- range (d, d')]
  index bounds i = position bounds i
  position ((a, b, c, d), (a', b', c', d')) (i, j, k, l) =
    refine (position ((a, b, c), (a', b', c')) (i, j, k)) d d' l
  inRange ((a, b, c, d), (a', b', c', d')) (i, j, k, l) =
    inRange ((a, b, c), (a', b', c')) (i, j, k) && inRange (d, d') l

instance (Ix a, Ix b, Ix c, Ix d, Ix e) => Ix (a, b, c, d, e) where
  range ((a, b, c, d, e), (a', b', c', d', e')) =
    [(i, j, k, l, m) | (i, j, k, l) <- range ((a, b, c, d), (a', b', c', d')), m <- range (e, e')]
  index bounds i = position bounds i
  position ((a, b, c, d, e), (a', b', c', d', e')) (i, j, k, l, m) =
    refine (position ((a, b, c, d), (a', b', c', d')) (i, j, k, l)) e e' m
  inRange ((a, b, c, d, e), (a', b', c', d', e')) (i, j, k, l, m) =
    inRange ((a, b, c, d), (a', b', c', d')) (i, j, k, l) && inRange (e, e') m

deriving instance (Ix a, Ix b, Ix c, Ix d, Ix e, Ix f) => Ix (a, b, c, d, e, f)
deriving instance (Ix a, Ix b, Ix c, Ix d, Ix e, Ix f, Ix g) => Ix (a, b, c, d, e, f, g)
deriving instance (Ix a, Ix b, Ix c, Ix d, Ix e, Ix f, Ix g, Ix h) => Ix (a, b, c, d, e, f, g, h)
deriving instance (Ix a, Ix b, Ix c, Ix d, Ix e, Ix f, Ix g, Ix h, Ix i) => Ix (a, b, c, d, e, f, g, h, i)
deriving instance
  (Ix a, Ix b, Ix c, Ix d, Ix e, Ix f, Ix g, Ix h, Ix i, Ix j)
  => Ix (a, b, c, d, e, f, g, h, i, j)
deriving instance
  (Ix a, Ix b, Ix c, Ix d, Ix e, Ix f, Ix g, Ix h, Ix i, Ix j, Ix k)
  => Ix (a, b, c, d, e, f, g, h, i, j, k)
deriving instance
  (Ix a, Ix b, Ix c, Ix d, Ix e, Ix f, Ix g, Ix h, Ix i, Ix j, Ix k, Ix l)
  => Ix (a, b, c, d, e, f, g, h, i, j, k, l)
deriving instance
  (Ix a, Ix b, Ix c, Ix d, Ix e, Ix f, Ix g, Ix h, Ix i, Ix j, Ix k, Ix l, Ix m)
  => Ix (a, b, c, d, e, f, g, h, i, j, k, l, m)
deriving instance
  (Ix a, Ix b, Ix c, Ix d, Ix e, Ix f, Ix g, Ix h, Ix i, Ix j, Ix k, Ix l, Ix m, Ix n)
  => Ix (a, b, c, d, e, f, g, h, i, j, k, l, m, n)
deriving instance
  (Ix a, Ix b, Ix c, Ix d, Ix e, Ix f, Ix g, Ix h, Ix i, Ix j, Ix k, Ix l, Ix m, Ix n, Ix o)
  => Ix (a, b, c, d, e, f, g, h, i, j, k, l, m, n, o)
