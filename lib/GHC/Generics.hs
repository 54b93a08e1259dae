-- | Only the names of the classes, so that a type can derive them and have empty instances of NFData, Hashable and Key.
module GHC.Generics (Generic, Generic1) where

class Generic a

class Generic1 (f :: * -> *)
