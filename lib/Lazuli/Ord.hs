{-# LANGUAGE NoImplicitPrelude #-}

-- | The classes Eq and Ord, with their instances for everything but tuples.
module Lazuli.Ord where

import Lazuli.Base
import Lazuli.Num
import Lazuli.Prim

infix 4 ==, /=, <, <=, >, >=

class Eq a where
  (==), (/=) :: a -> a -> Bool
  a == b = not (a /= b)
  a /= b = not (a == b)

-- | The last two methods are hidden from programs.
class Eq a => Ord a where
  compare :: a -> a -> Ordering
  (<), (<=), (>), (>=) :: a -> a -> Bool
  max, min :: a -> a -> a

  -- | A step down a search tree: the given result if two keys are equal, or else two Ints in the keys' order.
  steer :: a -> a -> r -> (Int -> Int -> r) -> r

  -- | Gives the second argument a function to Int that keeps the order, if the type has one.
  ranked :: r -> ((a -> Int) -> r) -> r

  {-# INLINE steer #-}
  {-# INLINE ranked #-}
  ranked none _ = none
  steer a b equal next = case compare a b of
    LT -> next 0 1
    GT -> next 1 0
    EQ -> equal
  compare a b
    | a == b = EQ
    | a <= b = LT
    | otherwise = GT
  a < b = case compare a b of LT -> True; _ -> False
  a <= b = case compare a b of GT -> False; _ -> True
  a > b = case compare a b of GT -> True; _ -> False
  a >= b = case compare a b of LT -> False; _ -> True
  max a b = if a <= b then b else a
  min a b = if a <= b then a else b

-- | The second comparison decides only if the first is a tie.
thenCompare :: Ordering -> Ordering -> Ordering
{-# INLINE thenCompare #-}
thenCompare EQ next = next
thenCompare LT _ = LT
thenCompare GT _ = GT

-- | 'compare' for a type whose '<' and '==' are primitive.
compareByTests :: Ord a => a -> a -> Ordering
{-# INLINE compareByTests #-}
compareByTests a b
  | a < b = LT
  | a == b = EQ
  | otherwise = GT

-- | Goes left if the first number is the smaller. A branch here would be mispredicted half the time.
turn :: Int -> Int -> t -> t -> (t -> r) -> r
{-# INLINE turn #-}
turn a b left right next = case chooseIfLess a b left right of Box side -> next side

instance Eq Int where
  (==) = eqInt
  (/=) = neInt

instance Ord Int where
  {-# INLINE compare #-}
  {-# INLINE steer #-}
  {-# INLINE ranked #-}
  ranked _ use = use (\a -> a)
  steer a b equal next = if a == b then equal else next a b
  compare a b = compareByTests a b
  (<) = ltInt
  (<=) = leInt
  a > b = ltInt b a
  a >= b = leInt b a
  max = maxOfInts
  min = minOfInts

instance Eq Char where
  (==) = coerce eqInt
  (/=) = coerce neInt

instance Ord Char where
  {-# INLINE compare #-}
  {-# INLINE steer #-}
  {-# INLINE ranked #-}
  ranked _ use = use ord
  steer a b = steer (ord a) (ord b)
  compare a b = compareByTests a b
  (<) = coerce ltInt
  (<=) = coerce leInt
  a > b = b < a
  a >= b = b <= a

instance Eq Word where
  (==) = coerce eqInt
  (/=) = coerce neInt

instance Ord Word where
  {-# INLINE compare #-}
  {-# INLINE steer #-}
  {-# INLINE ranked #-}
  ranked _ use = use (\a -> coerce a + minInt)
  steer a b = steer (coerce a + minInt) (coerce b + minInt)
  compare a b = compareByTests a b
  (<) = coerce ltUnsigned
  (<=) = coerce leUnsigned
  a > b = b < a
  a >= b = b <= a

instance Eq Word64 where
  (==) = coerce eqInt
  (/=) = coerce neInt

instance Ord Word64 where
  {-# INLINE compare #-}
  {-# INLINE steer #-}
  {-# INLINE ranked #-}
  ranked _ use = use (\a -> coerce a + minInt)
  steer a b = steer (coerce a + minInt) (coerce b + minInt)
  compare a b = compareByTests a b
  (<) = coerce ltUnsigned
  (<=) = coerce leUnsigned
  a > b = b < a
  a >= b = b <= a

instance Eq Double where
  (==) = eqDouble

instance Ord Double where
  {-# INLINE compare #-}
  compare a b = compareByTests a b
  (<) = ltDouble
  (<=) = leDouble
  a > b = b < a
  a >= b = b <= a

instance Eq Float where
  (==) = eqFloat

instance Ord Float where
  {-# INLINE compare #-}
  compare a b = compareByTests a b
  (<) = ltFloat
  (<=) = leFloat
  a > b = b < a
  a >= b = b <= a

relateIntegers :: (Int -> Int -> r) -> Integer -> Integer -> r
{-# INLINE relateIntegers #-}
relateIntegers relation (Small a) (Small b) = relation a b
relateIntegers relation a b = relation (integerCompare a b) 0

instance Eq Integer where
  {-# INLINE (==) #-}
  a == b = relateIntegers eqInt a b

instance Ord Integer where
  {-# INLINE compare #-}
  {-# INLINE (<) #-}
  {-# INLINE (<=) #-}
  compare a b = relateIntegers compare a b
  a < b = relateIntegers ltInt a b
  a <= b = relateIntegers leInt a b
  a > b = b < a
  a >= b = b <= a

instance Eq () where
  () == () = True

instance Ord () where
  compare () () = EQ

instance Eq Bool where
  True == b = b
  False == b = not b

instance Ord Bool where
  compare a b = compare (constructorIndex a) (constructorIndex b)

instance Eq Ordering where
  a == b = constructorIndex a == constructorIndex b

instance Ord Ordering where
  compare a b = compare (constructorIndex a) (constructorIndex b)

instance Eq a => Eq (Maybe a) where
  Nothing == Nothing = True
  Just a == Just b = a == b
  _ == _ = False

deriving instance Ord a => Ord (Maybe a)

instance (Eq a, Eq b) => Eq (Either a b) where
  Left a == Left b = a == b
  Right a == Right b = a == b
  _ == _ = False

deriving instance (Ord a, Ord b) => Ord (Either a b)

instance Eq a => Eq [a] where
  (==) = equalLists

instance Ord a => Ord [a] where
  compare = compareLists

equalLists :: Eq a => [a] -> [a] -> Bool
equalLists [] [] = True
equalLists (a : as) (b : bs) = a == b && equalLists as bs
equalLists _ _ = False

compareLists :: Ord a => [a] -> [a] -> Ordering
compareLists [] [] = EQ
compareLists [] (_ : _) = LT
compareLists (_ : _) [] = GT
compareLists (a : as) (b : bs) = compare a b `thenCompare` compareLists as bs
