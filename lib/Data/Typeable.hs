-- | Only the name of the class, which every type is in, so that it can be derived and stand in a context.
module Data.Typeable (Typeable) where

class Typeable a

instance Typeable a
