-- | Names for kind signatures, which are accepted and not checked.
module Data.Kind (Type, Constraint) where

data Type

data Constraint
