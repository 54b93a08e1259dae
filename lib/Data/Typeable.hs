-- | Only the class, which every type is in, and two names for instances of `Data`. A program that uses one is refused.
module Data.Typeable (Typeable, gcast1, gcast2) where

class Typeable a

instance Typeable a

foreign import prim "LeftOut generic programming (`gcast1`); write the instances"
  gcast1 :: (Typeable t, Typeable u) => c (t a) -> Maybe (c (u a))

foreign import prim "LeftOut generic programming (`gcast2`); write the instances"
  gcast2 :: (Typeable t, Typeable u) => c (t a b) -> Maybe (c (u a b))
