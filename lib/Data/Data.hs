{-# LANGUAGE RankNTypes #-}

-- | Enough to derive an instance or to write one, as packages do. A call of a method is refused.
module Data.Data
  ( Data (..), Typeable, DataType, Constr, ConIndex, Fixity (..), mkDataType, mkConstr, constrIndex
  ) where

import Data.Typeable

class Data a where
  gfoldl :: (forall d b. Data d => c (d -> b) -> d -> c b) -> (forall g. g -> c g) -> a -> c a
  gunfold :: (forall b r. Data b => c (b -> r) -> c r) -> (forall r. r -> c r) -> Constr -> c a
  toConstr :: a -> Constr
  dataTypeOf :: a -> DataType

instance Data a => Data [a]

instance Data a => Data (Maybe a)

instance (Data a, Data b) => Data (a, b)

instance Data Bool

instance Data Char

instance Data Double

instance Data Int

instance Data Integer

newtype DataType = DataType [Constr]

data Constr = Constr DataType String

type ConIndex = Int

data Fixity = Prefix | Infix
  deriving (Eq, Show)

mkDataType :: String -> [Constr] -> DataType
mkDataType _ = DataType

mkConstr :: DataType -> String -> [String] -> Fixity -> Constr
mkConstr dataType name _ _ = Constr dataType name

constrIndex :: Constr -> ConIndex
constrIndex (Constr (DataType constructors) name) =
  head [index | (index, Constr _ other) <- zip [1 ..] constructors, other == name]
