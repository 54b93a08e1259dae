-- | Maps, reductions and loops in `Par`.
module Control.Monad.Par.Combinator
  ( parMap, parMapM, parMapReduceRangeThresh, parMapReduceRange, InclusiveRange (..), parFor
  ) where

import Control.DeepSeq (deepseq)
import Control.Monad (foldM)
import Control.Monad.Par.Class
import Data.Foldable (toList)
import Data.Traversable (mapAccumL)
import GHC.Conc (numCapabilities)

data InclusiveRange = InclusiveRange Int Int

data Rope a = Tip a | Join (Rope a) (Rope a)

-- | By halves, so that a node takes many small items in one spark.
parMap :: (Traversable t, NFData b, ParFuture iv p) => (a -> b) -> t a -> p (t b)
parMap f xs
  | null xs = return (fmap f xs)
  | otherwise = halves (length xs) (toList xs) >>= \rope -> return (snd (mapAccumL replace (flatten rope []) xs))
  where
    halves 1 items = let y = f (head items) in y `deepseq` return (Tip y)
    halves n items = do
      let half = quot n 2
      upper <- spawn_ (halves (n - half) (drop half items))
      lower <- halves half items
      Join lower <$> get upper
    flatten (Tip y) rest = y : rest
    flatten (Join lower upper) rest = flatten lower (flatten upper rest)
    replace ys _ = case ys of y : rest -> (rest, y)

parMapM :: (Traversable t, NFData b, ParFuture iv p) => (a -> p b) -> t a -> p (t b)
parMapM f xs = traverse (\x -> spawn (f x)) xs >>= traverse get

inTurn :: Monad p => (Int -> p a) -> (a -> a -> p a) -> a -> InclusiveRange -> p a
inTurn f combine start (InclusiveRange low high) = foldM (\total i -> f i >>= combine total) start [low .. high]

parMapReduceRangeThresh :: (NFData a, ParFuture iv p) => Int -> InclusiveRange -> (Int -> p a) -> (a -> a -> p a) -> a -> p a
parMapReduceRangeThresh threshold whole f combine start = halving threshold (inTurn f combine start) combine whole

halving :: (NFData a, ParFuture iv p) => Int -> (InclusiveRange -> p a) -> (a -> a -> p a) -> InclusiveRange -> p a
halving threshold leaf combine = over
  where
    over range@(InclusiveRange low high)
      | high - low <= threshold = leaf range
      | otherwise = do
          let middle = low + quot (high - low) 2
          upper <- spawn (over (InclusiveRange (middle + 1) high))
          lower <- over (InclusiveRange low middle)
          get upper >>= combine lower

parMapReduceRange :: (NFData a, ParFuture iv p) => InclusiveRange -> (Int -> p a) -> (a -> a -> p a) -> a -> p a
parMapReduceRange whole f combine start = halving 0 (inTurn f combine start . piece whole) combine (InclusiveRange 0 (pieces - 1))

parFor :: ParFuture iv p => InclusiveRange -> (Int -> p ()) -> p ()
parFor whole body = parMapReduceRange whole body (\_ _ -> return ()) ()

pieces :: Int
pieces = 4 * numCapabilities

-- | These pieces of a range. The first ones take what is left over.
piece :: InclusiveRange -> InclusiveRange -> InclusiveRange
piece (InclusiveRange low high) (InclusiveRange first final) = InclusiveRange (from first) (from (final + 1) - 1)
  where
    (size, extra) = quotRem (max 0 (high - low + 1)) pieces
    from k = low + k * size + min k extra
