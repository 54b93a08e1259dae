{-# LANGUAGE FlexibleContexts, FlexibleInstances, UndecidableInstances #-}

-- Applies a function to every combination of sample arguments, many of them partly undefined.
module Probe (module Probe, module Types) where

import Control.Applicative as Types (Const (..), ZipList (..))
import Control.Monad.Cont as Types (ContT (..))
import Control.Monad.Except as Types (ExceptT (..), runExceptT)
import qualified Control.Monad.RWS.Lazy as Lazy
import qualified Control.Monad.RWS.Strict as Strict
import Control.Monad.Reader as Types (ReaderT (..))
import qualified Control.Monad.State.Lazy as Lazy
import qualified Control.Monad.State.Strict as Strict
import Control.Monad.Trans.Maybe as Types (MaybeT (..))
import qualified Control.Monad.Writer.Lazy as Lazy
import qualified Control.Monad.Writer.Strict as Strict
import Control.Monad.Identity as Types (Identity (..))
import Control.Parallel.Strategies (runEval)
import Control.Parallel.Strategies as Types (Eval)
import Data.Array as Types (Array)
import Data.Array.IArray (listArray)
import Data.Array.Unboxed as Types (UArray)
import Data.ByteString.Char8 as Types (ByteString)
import qualified Data.ByteString.Char8 as Bytes
import Data.Complex as Types (Complex (..))
import Data.HashMap.Lazy as Types (HashMap)
import qualified Data.HashMap.Lazy as HashMap
import Data.HashSet as Types (HashSet)
import qualified Data.HashSet as HashSet
import Data.Hashable (Hashable (..))
import Data.Int as Types
import Data.IntMap as Types (IntMap)
import qualified Data.IntMap as IntMap
import Data.IntSet as Types (IntSet)
import qualified Data.IntSet as IntSet
import Data.List.NonEmpty as Types (NonEmpty (..))
import Data.Map as Types (Map)
import qualified Data.Map as Map
import Data.Ratio as Types (Ratio)
import Data.Sequence as Types (Seq, ViewL, ViewR)
import qualified Data.Sequence as Seq
import Data.Set as Types (Set)
import qualified Data.Set as Set
import qualified Data.Text as Text
import qualified Data.Text.Lazy as LazyText
import Data.Tree as Types (Tree (..))
import qualified Data.Vector as Boxed
import qualified Data.Vector.Unboxed as Unboxed
import Data.Word as Types

class Sample a where
  -- Whole values, by number.
  whole :: Int -> a
  partial :: [a]
  partial = []

samples :: Sample a => [a]
samples = undefined : map whole [0, 1, 2] ++ partial

class Probe a where
  -- What can be seen of each result: that it has a head, and then its text.
  probe :: a -> [String]

instance {-# OVERLAPPABLE #-} Show a => Probe a where
  probe x = [x `seq` '.' : show x]

instance (Sample a, Probe b) => Probe (a -> b) where
  probe f = concatMap (probe . f) samples

instance Probe a => Probe (Eval a) where
  probe = probe . runEval

instance Show a => Show (Eval a) where
  show = show . runEval

-- The first function is strict in all of its argument.
instance (Show a, Sample b) => Sample (a -> b) where
  whole n x = whole (n + sum (map fromEnum (show x)))
  partial = [const (whole 1), const undefined]

-- Only the first number is compared.
data Tie = Tie Int Int deriving (Show)

instance Eq Tie where Tie a _ == Tie b _ = a == b
instance Ord Tie where compare (Tie a _) (Tie b _) = compare a b
instance Hashable Tie where hashWithSalt salt (Tie a _) = hashWithSalt salt a
instance Sample Tie where whole n = Tie ([0, 1, 1, 0, 1] !! (n `mod` 5)) (n `mod` 7)

instance Sample () where whole _ = ()
instance Sample Bool where whole = odd
instance Sample Ordering where whole n = toEnum (n `mod` 3)
instance Sample Char where whole n = "a 7\nZ" !! (n `mod` 5)
instance Sample Int where whole n = [0, 2, -1, 5, 1] !! (n `mod` 5)
instance Sample Integer where whole n = toInteger (whole n :: Int)
instance Sample Word8 where whole n = fromInteger (whole n)
instance Sample Word16 where whole n = fromInteger (whole n)
instance Sample Word32 where whole n = fromInteger (whole n)
instance Sample Word64 where whole n = fromInteger (whole n)
instance Sample Double where whole n = fromInteger (whole n) / 2
instance Integral a => Sample (Ratio a) where whole n = fromInteger (whole n) / 3
instance Sample a => Sample (Complex a) where whole n = whole n :+ whole (n + 1)
instance Sample a => Sample (Eval a) where whole = pure . whole
instance Sample IntSet where whole = IntSet.fromList . whole
instance Sample Text.Text where whole = Text.pack . whole
instance Sample LazyText.Text where whole = LazyText.fromChunks . Text.chunksOf 2 . whole
instance Sample ByteString where whole = Bytes.pack . whole
instance (Sample a, Ord a) => Sample (Set a) where whole = Set.fromList . whole
instance (Sample a, Eq a, Hashable a) => Sample (HashSet a) where whole = HashSet.fromList . whole
instance Sample (UArray Int Int) where whole n = listArray (0, n `mod` 3) (map whole [n ..])

instance Sample a => Sample [a] where
  whole n = take ([0, 3, 1, 2] !! (n `mod` 4)) (map whole [n ..])
  partial = [whole 1 : whole 2 : undefined, [undefined, whole 1], [whole 1, undefined]]

instance Sample a => Sample (NonEmpty a) where
  whole n = whole n :| whole n
  partial = [undefined :| [whole 1], whole 1 :| undefined]

instance Sample a => Sample (Maybe a) where
  whole n = if n `mod` 3 == 0 then Nothing else Just (whole n)
  partial = [Just undefined]

instance (Sample a, Sample b) => Sample (Either a b) where
  whole n = if even n then Left (whole n) else Right (whole n)
  partial = [Left undefined, Right undefined]

instance (Sample a, Sample b) => Sample (a, b) where
  whole n = (whole n, whole (n + 1))
  partial = [(undefined, whole 1), (whole 1, undefined)]

instance (Sample a, Sample b, Sample c) => Sample (a, b, c) where
  whole n = (whole n, whole (n + 1), whole (n + 2))
  partial = [(whole 1, undefined, undefined)]

instance (Sample k, Ord k, Sample a) => Sample (Map k a) where
  whole = Map.fromList . whole
  partial = [Map.singleton (whole 1) undefined]

instance (Sample k, Eq k, Hashable k, Sample a) => Sample (HashMap k a) where
  whole = HashMap.fromList . whole
  partial = [HashMap.singleton (whole 1) undefined]

instance Sample a => Sample (IntMap a) where
  whole = IntMap.fromList . whole
  partial = [IntMap.singleton (whole 1) undefined]

instance Sample a => Sample (Seq a) where
  whole = Seq.fromList . whole
  partial = [Seq.fromList [undefined, whole 1]]

instance Sample a => Sample (Array Int a) where
  whole n = listArray (0, n `mod` 3) (map whole [n ..])
  partial = [listArray (0, 2) [undefined, whole 1]]

instance Sample a => Sample (Boxed.Vector a) where
  whole = Boxed.tail . Boxed.fromList . (undefined :) . whole
  partial = [Boxed.fromList [undefined, whole 1]]

instance (Sample a, Unboxed.Unbox a) => Sample (Unboxed.Vector a) where
  whole n = Unboxed.tail (Unboxed.fromList (whole 4 : whole n))

instance Sample a => Sample (Tree a) where
  whole n = Node (whole n) [Node (whole k) [] | k <- [1 .. n `mod` 3]]
  partial = [Node undefined [whole 1], Node (whole 1) undefined]

instance Sample a => Sample (Identity a) where
  whole = Identity . whole
  partial = map Identity partial

instance Probe (s -> m (a, s)) => Probe (Lazy.StateT s m a) where probe = probe . Lazy.runStateT
instance Sample (s -> m (a, s)) => Sample (Lazy.StateT s m a) where
  whole = Lazy.StateT . whole
  partial = map Lazy.StateT partial
instance Probe (s -> m (a, s)) => Probe (Strict.StateT s m a) where probe = probe . Strict.runStateT
instance Sample (s -> m (a, s)) => Sample (Strict.StateT s m a) where
  whole = Strict.StateT . whole
  partial = map Strict.StateT partial
instance Probe (m (a, w)) => Probe (Lazy.WriterT w m a) where probe = probe . Lazy.runWriterT
instance Sample (m (a, w)) => Sample (Lazy.WriterT w m a) where
  whole = Lazy.WriterT . whole
  partial = map Lazy.WriterT partial
instance Probe (m (a, w)) => Probe (Strict.WriterT w m a) where probe = probe . Strict.runWriterT
instance Sample (m (a, w)) => Sample (Strict.WriterT w m a) where
  whole = Strict.WriterT . whole
  partial = map Strict.WriterT partial
instance Probe (r -> s -> m (a, s, w)) => Probe (Lazy.RWST r w s m a) where probe = probe . Lazy.runRWST
instance Sample (r -> s -> m (a, s, w)) => Sample (Lazy.RWST r w s m a) where
  whole = Lazy.RWST . whole
  partial = map Lazy.RWST partial
instance Probe (r -> s -> m (a, s, w)) => Probe (Strict.RWST r w s m a) where probe = probe . Strict.runRWST
instance Sample (r -> s -> m (a, s, w)) => Sample (Strict.RWST r w s m a) where
  whole = Strict.RWST . whole
  partial = map Strict.RWST partial
instance Probe (r -> m a) => Probe (ReaderT r m a) where probe = probe . runReaderT
instance Sample (r -> m a) => Sample (ReaderT r m a) where
  whole = ReaderT . whole
  partial = map ReaderT partial
instance Probe (m (Either e a)) => Probe (ExceptT e m a) where probe = probe . runExceptT
instance Sample (m (Either e a)) => Sample (ExceptT e m a) where
  whole = ExceptT . whole
  partial = map ExceptT partial
instance Probe (m (Maybe a)) => Probe (MaybeT m a) where probe = probe . runMaybeT
instance Sample (m (Maybe a)) => Sample (MaybeT m a) where
  whole = MaybeT . whole
  partial = map MaybeT partial
instance Probe ((a -> m r) -> m r) => Probe (ContT r m a) where probe = probe . runContT
instance Sample a => Sample (ContT r m a) where whole = pure . whole

-- Of each result, as much as GHC could show, which is one letter's worth.
seen :: String -> [String] -> [String]
seen lengths results = [take (fromEnum letter - fromEnum '0') result | (letter, result) <- zip lengths results]

digest :: [String] -> Int
digest = foldl (foldl (\hash c -> (hash * 131 + fromEnum c) `mod` 1000003)) 0
