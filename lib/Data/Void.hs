{-# LANGUAGE EmptyCase #-}

-- | The type without values.
module Data.Void (Void, absurd, vacuous) where

import Control.DeepSeq (NFData (..))

data Void

instance Eq Void where
  _ == _ = True

instance Ord Void where
  compare _ _ = EQ

instance Show Void where
  showsPrec _ = absurd

instance Semigroup Void where
  a <> _ = a

instance NFData Void where
  rnf = absurd

absurd :: Void -> a
absurd nothing = case nothing of {}

vacuous :: Functor f => f Void -> f a
vacuous = fmap absurd
