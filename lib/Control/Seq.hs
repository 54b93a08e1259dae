-- | Descriptions of how far to evaluate a value, in sequence.
module Control.Seq
  ( Strategy, using, withStrategy, r0, rseq, rdeepseq
  , seqList, seqListN, seqListNth, seqFoldable, seqMap, seqArray, seqArrayBounds
  , seqTuple2, seqTuple3, seqTuple4, seqTuple5
  ) where

import Control.DeepSeq (NFData (..))
import Data.Array (Array, bounds, elems)
import Data.Foldable (toList)
import Data.Map (Map)
import qualified Data.Map as Map

infixl 0 `using`

type Strategy a = a -> ()

using :: a -> Strategy a -> a
using x strategy = strategy x `seq` x

withStrategy :: Strategy a -> a -> a
withStrategy = flip using

r0, rseq :: Strategy a
r0 _ = ()
rseq x = x `seq` ()

rdeepseq :: NFData a => Strategy a
rdeepseq = rnf

seqList :: Strategy a -> Strategy [a]
seqList strategy xs = foldr (seq . strategy) () xs

seqListN, seqListNth :: Int -> Strategy a -> Strategy [a]
seqListN n strategy xs = seqList strategy (if n < 0 then xs else take n xs)
seqListNth n strategy xs = if n < 0 then seqList r0 xs else seqListN 1 strategy (drop n xs)

seqFoldable :: Foldable t => Strategy a -> Strategy (t a)
seqFoldable strategy xs = seqList strategy (toList xs)

seqMap :: Strategy k -> Strategy a -> Strategy (Map k a)
seqMap key value m = seqList (seqTuple2 key value) (Map.toList m)

seqArray :: Strategy a -> Strategy (Array i a)
seqArray strategy a = seqList strategy (elems a)

seqArrayBounds :: Strategy i -> Strategy (Array i a)
seqArrayBounds strategy a = seqTuple2 strategy strategy (bounds a)

seqTuple2 :: Strategy a -> Strategy b -> Strategy (a, b)
seqTuple2 sa sb (a, b) = sa a `seq` sb b

seqTuple3 :: Strategy a -> Strategy b -> Strategy c -> Strategy (a, b, c)
seqTuple3 sa sb sc (a, b, c) = sa a `seq` sb b `seq` sc c

seqTuple4 :: Strategy a -> Strategy b -> Strategy c -> Strategy d -> Strategy (a, b, c, d)
seqTuple4 sa sb sc sd (a, b, c, d) = sa a `seq` sb b `seq` sc c `seq` sd d

seqTuple5 :: Strategy a -> Strategy b -> Strategy c -> Strategy d -> Strategy e -> Strategy (a, b, c, d, e)
seqTuple5 sa sb sc sd se (a, b, c, d, e) = sa a `seq` sb b `seq` sc c `seq` sd d `seq` se e
