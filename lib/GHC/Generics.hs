-- | Only the name of the class, so that a type can derive it and then have an instance of NFData with no methods.
module GHC.Generics (Generic) where

class Generic a
