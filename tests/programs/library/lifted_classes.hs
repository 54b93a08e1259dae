{-# LANGUAGE DeriveDataTypeable, ExistentialQuantification, StandaloneDeriving #-}
import Control.Monad.Zip
import Data.Data (Data)
import Data.Functor.Classes
import Data.Functor.Const
import Data.Functor.Identity
import qualified Data.IntMap as IntMap
import Data.List.NonEmpty (NonEmpty (..))
import qualified Data.Map as Map
import Data.Semigroup
import qualified Data.Sequence as Seq
import qualified Data.Set as Set
import Data.Typeable (Typeable)
import GHC.Exts (IsString (..), build, inline)

data Pair a = One a | Two a a deriving (Typeable, Data)

newtype Wrap m a = Wrap (m a) deriving (Typeable)

data Hidden = forall a. Hidden a deriving (Typeable)

data Never deriving (Typeable)

data Late f = Late (f Int)

deriving instance Typeable Late

instance Show1 Pair where
  liftShowsPrec one _ d (One x) = showsUnaryWith one "One" d x
  liftShowsPrec one _ d (Two x y) = showsBinaryWith one one "Two" d x y

instance Read1 Pair where
  liftReadsPrec one _ = readsData (readsUnaryWith one "One" One <> readsBinaryWith one one "Two" Two)

instance Show a => Show (Pair a) where showsPrec = showsPrec1

newtype Nested = Nested String deriving (Show)

instance Semigroup Nested where
  Nested a <> Nested b = Nested ("(" ++ a ++ b ++ ")")

newtype Leftward = Leftward Nested deriving (Show)

instance Semigroup Leftward where
  Leftward a <> Leftward b = Leftward (a <> b)
  sconcat (x :| xs) = foldl (<>) x xs

unwrap :: (Typeable m, Typeable a) => Wrap m a -> m a
unwrap (Wrap m) = m

try :: (Ord1 f, Show1 f) => [f Int] -> IO ()
try xs = do
  print [(eq1 a b, compare1 a b) | a <- xs, b <- xs]
  putStrLn (foldr (showsPrec1 11) (liftShowList showsPrec showList xs "") xs)

main :: IO ()
main = do
  let lists = [[], [-1], [-1, 2], [3]]
  try lists >> try [Nothing, Just (-1), Just 2] >> try [Identity (-1), Identity 1] >> try [-1 :| xs | xs <- lists]
  try (map Seq.fromList lists) >> try (map Set.fromList lists) >> try (map (Map.fromList . zip "ab") lists)
  try (map (IntMap.fromList . zip [1 ..]) lists) >> try [('a', -1), ('a', 2)] >> try [Left 'a', Right (-1)]
  try [Const 'a', Const 'b']
  print (eq2 ('a', 'b') ('a', 'c'), compare2 (Left 'a') (Right 'b'), showsPrec2 11 ("a", 'b') "")
  print (liftEq (<) "ab" "bc", liftCompare (flip compare) "a" "b", liftEq2 (<) (>) ('a', 'b') ('b', 'a'))
  print (liftCompare2 compare compare ('a', 'b') ('a', 'a'), liftShowsPrec2 showsPrec shows showsPrec shows 0 ((), ()) "")
  putStrLn (liftShowList2 showsPrec showList showsPrec showList [Left 'a', Right "b"] "")
  print (readsPrec1 0 "Two 1 (-2) x" :: [(Pair Int, String)], readsPrec1 11 "One 1" :: [(Pair Int, String)])
  print (liftReadList readsPrec readList "[Nothing, (Just 1)]" :: [([Maybe Int], String)])
  print (mzip "abc" [True, False], mzipWith (+) (Just 1) (Just 2), munzip (('a', 'b') :| []))
  let parts = Nested <$> "a" :| ["b", "c"]
  print (sconcat parts, sconcat (Leftward <$> parts), unwrap (Wrap "x"))
  putStrLn (inline (build (\more end -> more 'a' (more 'b' end))) ++ fromString "c")
