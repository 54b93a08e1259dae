{-# LANGUAGE EmptyCase #-}

-- | The type without values.
module Data.Void (Void, absurd, vacuous) where

import Control.DeepSeq (NFData (..))
import Control.Exception (Exception)
import Data.Ix (Ix (..))

data Void

instance Eq Void where
  _ == _ = True

instance Ord Void where
  compare _ _ = EQ

instance Show Void where
  showsPrec _ = absurd

instance Read Void where
  readsPrec _ _ = []

instance Ix Void where
  range _ = []
  index _ = absurd
  inRange _ = absurd
  rangeSize _ = 0

instance Exception Void

instance Semigroup Void where
  a <> _ = a

instance NFData Void where
  rnf = absurd

absurd :: Void -> a
absurd nothing = case nothing of {}

vacuous :: Functor f => f Void -> f a
vacuous = fmap absurd
