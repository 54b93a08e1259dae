-- | Only the name of the class, so that a type can derive it and have empty instances of NFData, Hashable and Key.
module GHC.Generics (Generic) where

class Generic a
