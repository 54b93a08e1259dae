{-# LANGUAGE DeriveAnyClass, DeriveGeneric, DeriveTraversable, DerivingVia, FlexibleContexts #-}
{-# LANGUAGE GeneralizedNewtypeDeriving, StandaloneDeriving, UndecidableInstances #-}

import Control.DeepSeq
import Data.Bits
import Data.Foldable (toList)
import Data.Monoid
import GHC.Generics (Generic)

data Tree a = Leaf | Node (Tree a) a [Tree a] (Maybe (Int, a)) | Tag String
  deriving (Show, Functor, Foldable, Traversable, Generic, NFData)

data Search r a = Done a | Ask (r -> Search r a) | Back ((a -> Int) -> Int) deriving (Functor)

newtype Compose f g a = Compose (f (g a)) deriving stock (Functor, Foldable)

newtype Cost = Cost Int
  deriving stock (Show)
  deriving newtype (Eq, Ord, Num, Enum, Real, Integral, Bounded, Bits, NFData)
  deriving (Semigroup, Monoid) via (Sum Int)

newtype Name = Name String deriving newtype (Show, Semigroup)

newtype Choice a = Choice [a] deriving newtype (Functor, Applicative, Monad, Foldable)

newtype Holder f = Holder (f Int)
deriving instance Show (f Int) => Show (Holder f)

data Move = Move {from, to :: Int} deriving (Generic)
deriving instance Eq Move
instance NFData Move

class Describe a where
  describe :: a -> String
  describe _ = "something"

data Thing = Thing deriving anyclass (Describe)

main :: IO ()
main = do
  let tree = Node (Node Leaf 1 [] Nothing) 2 [Tag "t", Node Leaf 3 [] (Just (0, 4))] (Just (9, 5 :: Int))
  print (force (fmap (* 2) tree), toList tree, length tree, sum tree)
  _ <- traverse print tree
  case fmap show (Ask Done) of Ask f | Done text <- f 'x' -> putStrLn text
  case fmap length (Back ($ "abc")) of Back f -> print (f (+ 1))
  print (toList (fmap (+ 1) (Compose [Just 1, Nothing, Just 3])))
  print (sum [1 .. Cost 4] `div` 3, maxBound :: Cost, Cost 6 .&. 3, mconcat [Cost 1, 2], force (Cost 1))
  print (Name "a" <> Name "b", toList (do x <- Choice [1, 2]; Choice [x, 10 * x]))
  print (force (Move 1 2) == Move 1 2, describe Thing, Holder (Just 1))
