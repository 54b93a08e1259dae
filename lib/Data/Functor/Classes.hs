-- | `Eq`, `Ord`, `Show` and `Read` for type constructors.
module Data.Functor.Classes
  ( Eq1 (..), Ord1 (..), Show1 (..), Read1 (..), eq1, compare1, showsPrec1, readsPrec1
  , Eq2 (..), Ord2 (..), Show2 (..), eq2, compare2, showsPrec2
  , showsUnaryWith, showsBinaryWith, readsData, readsUnaryWith, readsBinaryWith
  ) where

import Data.Foldable (toList)
import Data.Functor.Compose (Compose (..))
import Data.Functor.Const (Const (..))
import Data.Functor.Identity (Identity (..))
import qualified Data.IntMap as IntMap
import Data.List (intersperse)
import Data.List.NonEmpty (NonEmpty (..))
import qualified Data.Map as Map
import Data.Sequence (Seq)
import Data.Set (Set)
import Lazuli.Read (readsList)

class Eq1 f where
  liftEq :: (a -> b -> Bool) -> f a -> f b -> Bool

class Eq1 f => Ord1 f where
  liftCompare :: (a -> b -> Ordering) -> f a -> f b -> Ordering

class Show1 f where
  liftShowsPrec :: (Int -> a -> ShowS) -> ([a] -> ShowS) -> Int -> f a -> ShowS
  liftShowList :: (Int -> a -> ShowS) -> ([a] -> ShowS) -> [f a] -> ShowS

  liftShowList one many = bracketed (liftShowsPrec one many 0)

class Read1 f where
  liftReadsPrec :: (Int -> ReadS a) -> ReadS [a] -> Int -> ReadS (f a)
  liftReadList :: (Int -> ReadS a) -> ReadS [a] -> ReadS [f a]

  liftReadList one many = readsList (liftReadsPrec one many 0)

class Eq2 f where
  liftEq2 :: (a -> b -> Bool) -> (c -> d -> Bool) -> f a c -> f b d -> Bool

class Eq2 f => Ord2 f where
  liftCompare2 :: (a -> b -> Ordering) -> (c -> d -> Ordering) -> f a c -> f b d -> Ordering

class Show2 f where
  liftShowsPrec2 :: Shower a -> ([a] -> ShowS) -> Shower b -> ([b] -> ShowS) -> Shower (f a b)
  liftShowList2 :: Shower a -> ([a] -> ShowS) -> Shower b -> ([b] -> ShowS) -> [f a b] -> ShowS

  liftShowList2 left lefts right rights = bracketed (liftShowsPrec2 left lefts right rights 0)

type Shower a = Int -> a -> ShowS

eq1 :: (Eq1 f, Eq a) => f a -> f a -> Bool
eq1 = liftEq (==)

compare1 :: (Ord1 f, Ord a) => f a -> f a -> Ordering
compare1 = liftCompare compare

showsPrec1 :: (Show1 f, Show a) => Shower (f a)
showsPrec1 = liftShowsPrec showsPrec showList

readsPrec1 :: (Read1 f, Read a) => Int -> ReadS (f a)
readsPrec1 = liftReadsPrec readsPrec readList

eq2 :: (Eq2 f, Eq a, Eq b) => f a b -> f a b -> Bool
eq2 = liftEq2 (==) (==)

compare2 :: (Ord2 f, Ord a, Ord b) => f a b -> f a b -> Ordering
compare2 = liftCompare2 compare compare

showsPrec2 :: (Show2 f, Show a, Show b) => Shower (f a b)
showsPrec2 = liftShowsPrec2 showsPrec showList showsPrec showList

bracketed :: (a -> ShowS) -> [a] -> ShowS
bracketed one xs rest = '[' : foldr ($) (']' : rest) (intersperse (',' :) (map one xs))

applied :: String -> Int -> [ShowS] -> ShowS
applied name precedence fields = showParen (precedence > 10) (\rest -> name ++ foldr (\f -> (' ' :) . f) rest fields)

showsUnaryWith :: Shower a -> String -> Shower a
showsUnaryWith one name precedence x = applied name precedence [one 11 x]

showsBinaryWith :: Shower a -> Shower b -> String -> Int -> a -> b -> ShowS
showsBinaryWith left right name precedence x y = applied name precedence [left 11 x, right 11 y]

readsData :: (String -> ReadS a) -> Int -> ReadS a
readsData fields precedence = readParen (precedence > 10) (concatMap (uncurry fields) . lex)

readsUnaryWith :: (Int -> ReadS a) -> String -> (a -> t) -> String -> ReadS t
readsUnaryWith one name make found text = if found == name then readsField one (make, text) else []

readsBinaryWith :: (Int -> ReadS a) -> (Int -> ReadS b) -> String -> (a -> b -> t) -> String -> ReadS t
readsBinaryWith left right name make found = concatMap (readsField right) . readsUnaryWith left name make found

readsField :: (Int -> ReadS a) -> (a -> t, String) -> [(t, String)]
readsField one (make, text) = [(make x, rest) | (x, rest) <- one 11 text]

-- Lists, and what is compared as one

instance Eq1 [] where
  liftEq same as bs = liftCompare (\a b -> if same a b then EQ else LT) as bs == EQ

instance Ord1 [] where
  liftCompare order (a : as) (b : bs) = order a b <> liftCompare order as bs
  liftCompare _ as bs = compare (null bs) (null as)

instance Show1 [] where
  liftShowsPrec _ many _ = many

instance Read1 [] where
  liftReadsPrec _ many _ = many

instance Eq1 Maybe where
  liftEq same a b = liftEq same (toList a) (toList b)

instance Ord1 Maybe where
  liftCompare order a b = liftCompare order (toList a) (toList b)

instance Eq1 Identity where
  liftEq same a b = liftEq same (toList a) (toList b)

instance Ord1 Identity where
  liftCompare order a b = liftCompare order (toList a) (toList b)

instance Eq1 NonEmpty where
  liftEq same a b = liftEq same (toList a) (toList b)

instance Ord1 NonEmpty where
  liftCompare order a b = liftCompare order (toList a) (toList b)

instance Eq1 Seq where
  liftEq same a b = liftEq same (toList a) (toList b)

instance Ord1 Seq where
  liftCompare order a b = liftCompare order (toList a) (toList b)

instance Eq1 Set where
  liftEq same a b = liftEq same (toList a) (toList b)

instance Ord1 Set where
  liftCompare order a b = liftCompare order (toList a) (toList b)

instance Show1 Maybe where
  liftShowsPrec one _ precedence = maybe (showString "Nothing") (showsUnaryWith one "Just" precedence)

instance Read1 Maybe where
  liftReadsPrec one _ precedence =
    readParen False (\text -> [(Nothing, rest) | ("Nothing", rest) <- lex text])
      <> readsData (readsUnaryWith one "Just" Just) precedence

instance Show1 Identity where
  liftShowsPrec one _ precedence = showsUnaryWith one "Identity" precedence . runIdentity

instance Read1 Identity where
  liftReadsPrec one _ = readsData (readsUnaryWith one "Identity" Identity)

instance Show1 NonEmpty where
  liftShowsPrec one many precedence (x :| xs) = showParen (precedence > 5) (one 6 x . showString " :| " . many xs)

instance Show1 Seq where
  liftShowsPrec _ many precedence xs = applied "fromList" precedence [many (toList xs)]

instance Show1 Set where
  liftShowsPrec _ many precedence xs = applied "fromList" precedence [many (toList xs)]

instance Eq1 IntMap.IntMap where
  liftEq same a b = liftEq (liftEq same) (IntMap.toList a) (IntMap.toList b)

instance Ord1 IntMap.IntMap where
  liftCompare order a b = liftCompare (liftCompare order) (IntMap.toList a) (IntMap.toList b)

instance Show1 IntMap.IntMap where
  liftShowsPrec one many precedence m = applied "fromList" precedence [liftShowList one many (IntMap.toList m)]

instance Eq k => Eq1 (Map.Map k) where
  liftEq same a b = liftEq (liftEq same) (Map.toList a) (Map.toList b)

instance Ord k => Ord1 (Map.Map k) where
  liftCompare order a b = liftCompare (liftCompare order) (Map.toList a) (Map.toList b)

instance Show k => Show1 (Map.Map k) where
  liftShowsPrec one many precedence m = applied "fromList" precedence [liftShowList one many (Map.toList m)]

instance (Eq1 f, Eq1 g) => Eq1 (Compose f g) where
  liftEq same (Compose a) (Compose b) = liftEq (liftEq same) a b

instance (Ord1 f, Ord1 g) => Ord1 (Compose f g) where
  liftCompare order (Compose a) (Compose b) = liftCompare (liftCompare order) a b

-- Two parameters

instance Eq2 (,) where
  liftEq2 left right (a, c) (b, d) = left a b && right c d

instance Ord2 (,) where
  liftCompare2 left right (a, c) (b, d) = left a b <> right c d

instance Show2 (,) where
  liftShowsPrec2 left _ right _ _ (a, b) = showParen True (left 0 a . showChar ',' . right 0 b)

instance Eq2 Either where
  liftEq2 left right = either (\a -> either (left a) (const False)) (either (const False) . right)

instance Ord2 Either where
  liftCompare2 left right = either (\a -> either (left a) (const LT)) (either (const GT) . right)

instance Show2 Either where
  liftShowsPrec2 left _ right _ precedence =
    either (showsUnaryWith left "Left" precedence) (showsUnaryWith right "Right" precedence)

instance Eq2 Const where
  liftEq2 left _ (Const a) (Const b) = left a b

instance Ord2 Const where
  liftCompare2 left _ (Const a) (Const b) = left a b

instance Show2 Const where
  liftShowsPrec2 left _ _ _ precedence = showsUnaryWith left "Const" precedence . getConst

instance Eq a => Eq1 ((,) a) where
  liftEq = liftEq2 (==)

instance Ord a => Ord1 ((,) a) where
  liftCompare = liftCompare2 compare

instance Show a => Show1 ((,) a) where
  liftShowsPrec = liftShowsPrec2 showsPrec showList

instance Eq a => Eq1 (Either a) where
  liftEq = liftEq2 (==)

instance Ord a => Ord1 (Either a) where
  liftCompare = liftCompare2 compare

instance Show a => Show1 (Either a) where
  liftShowsPrec = liftShowsPrec2 showsPrec showList

instance Eq a => Eq1 (Const a) where
  liftEq = liftEq2 (==)

instance Ord a => Ord1 (Const a) where
  liftCompare = liftCompare2 compare

instance Show a => Show1 (Const a) where
  liftShowsPrec = liftShowsPrec2 showsPrec showList
