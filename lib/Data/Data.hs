{-# LANGUAGE RankNTypes #-}

-- | Enough to derive an instance or to write one, as packages do. A program that calls a method is refused.
module Data.Data
  ( Data (..), Typeable, gcast1, gcast2, DataType, Constr, ConIndex, Fixity (..)
  , mkDataType, mkNoRepType, mkConstr, constrIndex, showConstr, dataTypeName
  ) where

import Data.Typeable

class Data a where
  gfoldl :: (forall d b. Data d => c (d -> b) -> d -> c b) -> (forall g. g -> c g) -> a -> c a
  gunfold :: (forall b r. Data b => c (b -> r) -> c r) -> (forall r. r -> c r) -> Constr -> c a
  toConstr :: a -> Constr
  dataTypeOf :: a -> DataType
  dataCast1 :: Typeable t => (forall d. Data d => c (t d)) -> Maybe (c a)
  dataCast2 :: Typeable t => (forall d e. (Data d, Data e) => c (t d e)) -> Maybe (c a)

-- | No method can be called, so every type that has no instance of its own may have this one.
instance Data a

data DataType = DataType String [Constr]

data Constr = Constr DataType String

instance Show Constr where
  show = showConstr

type ConIndex = Int

data Fixity = Prefix | Infix deriving (Eq, Show)

mkDataType :: String -> [Constr] -> DataType
mkDataType = DataType

mkNoRepType :: String -> DataType
mkNoRepType name = DataType name []

mkConstr :: DataType -> String -> [String] -> Fixity -> Constr
mkConstr dataType name _ _ = Constr dataType name

constrIndex :: Constr -> ConIndex
constrIndex (Constr (DataType _ constructors) name) =
  head [index | (index, Constr _ other) <- zip [1 ..] constructors, other == name]

showConstr :: Constr -> String
showConstr (Constr _ name) = name

dataTypeName :: DataType -> String
dataTypeName (DataType name _) = name
