-- | Memo functions as lazy tries, for results of any type. "Control.Parallel.Memo" shares better between nodes, and takes a program's own types as keys.
module Data.MemoTrie (HasTrie, memo, memo2, memo3, mup, memoFix) where

import Data.Bits
import Data.Char (chr, ord)
import Data.Int
import Data.Void (Void)
import Data.Word

class HasTrie a where
  -- | The function that it gives holds the trie.
  tabulate :: (a -> b) -> Tabulated a b

data Tabulated a b = Tabulated (a -> b)

at :: Tabulated a b -> a -> b
at (Tabulated f) = f

memo :: HasTrie a => (a -> b) -> a -> b
{-# NOINLINE memo #-}
memo f = at (tabulate f)

memo2 :: (HasTrie a, HasTrie b) => (a -> b -> c) -> a -> b -> c
memo2 f = mup memo f

memo3 :: (HasTrie a, HasTrie b, HasTrie c) => (a -> b -> c -> d) -> a -> b -> c -> d
memo3 f = mup memo2 f

-- | Memoises one more argument.
mup :: HasTrie a => (b -> c) -> (a -> b) -> a -> c
mup rest f = memo (rest . f)

memoFix :: HasTrie a => ((a -> b) -> a -> b) -> a -> b
memoFix f = let self = memo (f self) in self

-- | For keys that stand for those of another type.
through :: HasTrie c => (a -> c) -> (c -> a) -> (a -> b) -> Tabulated a b
{-# INLINE through #-}
through encode decode f = let trie = tabulate (f . decode) in Tabulated (at trie . encode)

-- | The children of n are 4n + 1 to 4n + 4, so neighbours share most of their way down.
data Tree b = Tree b (Tree b) (Tree b) (Tree b) (Tree b)

instance HasTrie Word where
  tabulate f = let top = from 0 in Tabulated (\n -> case below top n of Tree x _ _ _ _ -> x)
    where from n = n `seq` Tree (f n) (from (4 * n + 1)) (from (4 * n + 2)) (from (4 * n + 3)) (from (4 * n + 4))

below :: Tree b -> Word -> Tree b
below top 0 = top
below top n = case below top (shiftR (n - 1) 2) of
  Tree _ a b c d -> case n .&. 3 of
    1 -> a
    2 -> b
    3 -> c
    _ -> d

instance HasTrie Int where
  tabulate f = Tabulated (\n -> if n >= 0 then at naturals (word n) else at negatives (word (complement n)))
    where
      naturals = tabulate (f . fromIntegral)
      negatives = tabulate (f . complement . fromIntegral)
      word = fromIntegral :: Int -> Word

instance HasTrie Integer where
  tabulate f = Tabulated find
    where
      small = tabulate (f . toInteger)
      large = tabulate (\high -> tabulate (\low -> f (shiftL high 64 + toInteger (low :: Word))))
      find n
        | toInteger low == n = at small low
        | otherwise = at (at large (shiftR n 64)) (fromInteger n)
        where low = fromInteger n :: Int

narrow :: Integral a => (a -> b) -> Tabulated a b
narrow = through fromIntegral (\n -> fromIntegral (n :: Int))

instance HasTrie Int8 where tabulate = narrow
instance HasTrie Int16 where tabulate = narrow
instance HasTrie Int32 where tabulate = narrow
instance HasTrie Int64 where tabulate = narrow
instance HasTrie Word8 where tabulate = narrow
instance HasTrie Word16 where tabulate = narrow
instance HasTrie Word32 where tabulate = narrow
instance HasTrie Word64 where tabulate = narrow
instance HasTrie Char where tabulate = through ord chr
instance HasTrie Void where tabulate = Tabulated

instance HasTrie () where
  tabulate f = let x = f () in Tabulated (\() -> x)

instance HasTrie Bool where
  tabulate f = let no = f False; yes = f True in Tabulated (\b -> if b then yes else no)

instance HasTrie a => HasTrie (Maybe a) where
  tabulate f = let none = f Nothing; some = tabulate (f . Just) in Tabulated (maybe none (at some))

instance (HasTrie a, HasTrie b) => HasTrie (Either a b) where
  tabulate f = let lefts = tabulate (f . Left); rights = tabulate (f . Right) in Tabulated (either (at lefts) (at rights))

instance (HasTrie a, HasTrie b) => HasTrie (a, b) where
  tabulate f = let trie = tabulate (\a -> tabulate (\b -> f (a, b))) in Tabulated (\(a, b) -> at (at trie a) b)

instance (HasTrie a, HasTrie b, HasTrie c) => HasTrie (a, b, c) where
  tabulate = through (\(a, b, c) -> (a, (b, c))) (\(a, (b, c)) -> (a, b, c))

instance HasTrie a => HasTrie [a] where
  tabulate f = Tabulated find
    where
      empty = f []
      others = tabulate (\x -> tabulate (\xs -> f (x : xs)))
      find [] = empty
      find (x : xs) = at (at others x) xs
