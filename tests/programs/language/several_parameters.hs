{-# LANGUAGE AllowAmbiguousTypes, ConstraintKinds, FlexibleContexts, FlexibleInstances, FunctionalDependencies #-}
{-# LANGUAGE InstanceSigs, KindSignatures, ScopedTypeVariables, TypeApplications, UndecidableInstances #-}

import Data.Kind (Constraint, Type)
import Data.Proxy (Proxy (..))
import GHC.Stack (HasCallStack)

class Convert a b where
  convert :: a -> b

instance Convert Int Bool where convert = (/= 0)
instance Convert Int String where convert = show
instance Convert a b => Convert [a] [b] where convert = map convert

class Eq move => Game state move | state -> move where
  moves :: state -> [move]
  play :: move -> state -> state
  successors :: state -> [state]
  successors state = [play move state | move <- moves state :: [move]]

newtype Nim = Nim Int deriving (Show)

instance Game Nim Int where
  moves :: Nim -> [Int]
  moves (Nim n) = [1 .. min 3 n]
  play k (Nim n) = Nim (n - k)

instance (Game a m, Game b n) => Game (a, b) (Either m n) where
  moves (a, b) = map Left (moves a) ++ map Right (moves b)
  play move (a, b) = either (\m -> (play m a, b)) (\n -> (a, play n b)) move

-- The move is not in the inferred type.
wins state = any (not . wins) [play move state | move <- moves state]

hasRepeat :: Game s m => s -> Bool
hasRepeat state = or (zipWith (==) (moves state) (drop 1 (moves state)))

class Pretty a where pretty :: a -> String
instance {-# OVERLAPPABLE #-} Show a => Pretty a where pretty = show
instance {-# OVERLAPPING #-} Pretty String where pretty = id
instance {-# OVERLAPPING #-} Pretty (Maybe Int) where pretty = maybe "-" show

twice :: Show [a] => a -> String
twice x = show [x, x]

type Key a = (Ord a, Show a)

largest :: (HasCallStack, Key a) => [a] -> String
largest = show . maximum

class Sized a where size :: Int
instance Sized Bool where size = 1
instance (Sized a, Sized b) => Sized (a, b) where size = size @a + size @b

newtype Wrap (f :: Type -> Type) a = Wrap (f a)

instance Functor f => Functor (Wrap f) where
  fmap :: forall a b. (a -> b) -> Wrap f a -> Wrap f b
  fmap f (Wrap x) = Wrap (fmap f x :: f b)

main :: IO ()
main = do
  print (convert (3 :: Int) :: Bool, convert [1, 0 :: Int] :: [Bool], convert (7 :: Int) :: String)
  print (map (wins . Nim) [0 .. 8], wins (Nim 2, Nim 2), hasRepeat (Nim 5), moves (Nim 1, Nim 2))
  print (successors (Nim 2), play 1 (Nim 4))
  putStrLn (unwords [pretty 'x', pretty "text", pretty (Just (3 :: Int)), twice True, largest [3, 9, 4 :: Int]])
  print (read @Int "12", maxBound @Char, fromIntegral @Int @Double 3, fromIntegral @_ @Word (-1 :: Int))
  print (size @(Bool, (Bool, Bool)), Left @Int @Bool 1, Proxy :: Proxy Int)
  print (case fmap (+ 1) (Wrap [1, 2]) of Wrap xs -> xs)
