{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | The plain data types and combinators, and the four names on which list fusion rests.
--
-- The optimiser rewrites @foldr k z (build g)@ to @g k z@, and @foldr k z (augment g xs)@ to
-- @g k (foldr k z xs)@. So @g@ must make its result only from its two arguments, and never inspect one.
-- Nor may it use a result of either twice, or tie a knot with one: a consumer may have marked it 'oneShot'.
module Lazuli.Base where

import Lazuli.Prim

infixr 9 .
infixr 3 &&
infixr 2 ||
infixr 0 $, $!, `seq`

type String = [Char]

data Maybe a = Nothing | Just a

data Either a b = Left a | Right b

data Ordering = LT | EQ | GT

foldr :: (a -> b -> b) -> b -> [a] -> b
{-# INLINE foldr #-}
foldr k z list = go list
  where
    go [] = z
    go (x : xs) = k x (go xs)

build :: ((a -> [a] -> [a]) -> [a] -> [a]) -> [a]
{-# INLINE build #-}
build g = g (:) []

augment :: ((a -> [a] -> [a]) -> [a] -> [a]) -> [a] -> [a]
{-# INLINE augment #-}
augment g xs = g (:) xs

-- | Promises that a lambda is called at most once, so that work may be moved inside it.
oneShot :: (a -> b) -> a -> b
{-# INLINE oneShot #-}
oneShot f = f

-- | Marks a lambda as an IO action, which a function may take together with its own arguments.
actionShot :: (a -> b) -> a -> b
{-# INLINE actionShot #-}
actionShot f = f

seq :: a -> b -> b
{-# INLINE seq #-}
seq !_ b = b

id :: a -> a
id x = x

const :: a -> b -> a
const x _ = x

asTypeOf :: a -> a -> a
asTypeOf x _ = x

(.) :: (b -> c) -> (a -> b) -> a -> c
{-# INLINE (.) #-}
(.) f g = \x -> f (g x)

flip :: (a -> b -> c) -> b -> a -> c
{-# INLINE flip #-}
flip f x y = f y x

($) :: (a -> b) -> a -> b
{-# INLINE ($) #-}
f $ x = f x

($!) :: (a -> b) -> a -> b
{-# INLINE ($!) #-}
f $! x = x `seq` f x

until :: (a -> Bool) -> (a -> a) -> a -> a
{-# INLINE until #-}
until done step start = go start
  where
    go x = if done x then x else go (step x)

otherwise :: Bool
{-# INLINE otherwise #-}
otherwise = True

not :: Bool -> Bool
{-# INLINE not #-}
not True = False
not False = True

(&&) :: Bool -> Bool -> Bool
{-# INLINE (&&) #-}
True && b = b
False && _ = False

(||) :: Bool -> Bool -> Bool
{-# INLINE (||) #-}
True || _ = True
False || b = b

fst :: (a, b) -> a
fst (a, _) = a

snd :: (a, b) -> b
snd (_, b) = b

curry :: ((a, b) -> c) -> a -> b -> c
curry f a b = f (a, b)

uncurry :: (a -> b -> c) -> (a, b) -> c
{-# INLINE uncurry #-}
uncurry f pair = f (fst pair) (snd pair)

maybe :: b -> (a -> b) -> Maybe a -> b
{-# INLINE maybe #-}
maybe absent _ Nothing = absent
maybe _ present (Just x) = present x

either :: (a -> c) -> (b -> c) -> Either a b -> c
{-# INLINE either #-}
either left _ (Left a) = left a
either _ right (Right b) = right b

-- | What a failed match calls, with its message.
patternFail :: Bytes -> a
patternFail message = raise message

-- | The compiler makes an instance for each place in a program that needs one. So a function with this in its
-- context has a copy for each call, whose failures can say where that is.
class Located where
  -- | How a message starts.
  site :: Bytes

class IsString a where
  fromString :: String -> a

instance Same a Char => IsString [a] where
  fromString = asSame

-- | Stands for GHC's equality of types.
class Same a b | a -> b, b -> a where
  asSame :: f b -> f a

instance Same a a where
  {-# INLINE asSame #-}
  asSame x = x
