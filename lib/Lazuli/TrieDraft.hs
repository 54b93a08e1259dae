{-# LANGUAGE BangPatterns #-}

-- | Builds an IntMap from many entries without copying a path for each. They gather in a hash table that changes in
-- place, and join the map all at once.
--
-- A slot of the table is two words: a key, and the number of its value, from 1, or else 0.
module Lazuli.TrieDraft (upsertAll) where

import Lazuli.Base (oneShot)
import qualified Lazuli.IntSet as IntSet
import qualified Lazuli.List as List
import Lazuli.Prim
import Lazuli.Radix (IntMap (Tip))
import Lazuli.TreeDraft (unused, widerItems)
import Lazuli.Trie

-- | 'upsert' for each entry. The first few go straight in. A table is emptied before it is too large to be spilled.
upsertAll :: (a -> Box a) -> (Int -> a -> a -> Box a) -> [(Int, a)] -> IntMap a
{-# INLINE upsertAll #-}
upsertAll fresh revise entries =
  let !noSlots = newBytes 0; !noValues = newItems 0 unused in foldr step absorb entries Tip (-48) noSlots noValues
  where
    {-# INLINE step #-}
    step entry next = oneShot $ \ !trie -> oneShot $ \ !count -> oneShot $ \ !slots -> oneShot $ \ !values ->
      case entry of
        (!key, x)
          | count < 0 ->
              let !more = upsert key (fresh x) (revise key x) trie
               in if count < -1 then next more (count + 1) slots values else anew more
          | otherwise ->
              let !at = slotOf key slots
                  !number = index64 slots (at + 1)
               in if number /= 0
                    then case readItem values number of
                      Box old -> case revise key x old of Box new -> next trie count slots $! writeItem values number new
                    else case search key trie (fresh x) (revise key x) of
                      Box new ->
                        let !filled = fill at key (count + 1) slots
                            !stored = writeItem values (count + 1) new
                         in added (count + 1) filled stored
          where
            anew more = let !blank = newBytes (32 * 64); !room = newItems 64 unused in next more 0 blank room
            added total filled stored
              | total + 1 < itemCount stored = next trie total filled stored
              | total > 500000 = anew $! absorb trie total filled stored
              | otherwise = let !wider = widerSlots filled; !room = widerItems stored in next trie total wider room

-- | The first word of the slot that has a key, or would.
slotOf :: Int -> Bytes -> Int
{-# INLINE slotOf #-}
slotOf key slots = go (shiftRightUnsigned (mixed (mixed key)) 8)
  where
    mixed word = let !product' = word * 0x2545F4914F6CDD1D in xorInt product' (shiftRightUnsigned product' 32)
    go !place =
      let !at = andInt place (shiftRight (bytesLength slots) 3 - 2)
       in if index64 slots (at + 1) == 0 || index64 slots at == key then at else go (at + 2)

fill :: Int -> Int -> Int -> Bytes -> Bytes
{-# INLINE fill #-}
fill at key number slots = let !keyed = write64 slots at key in write64 keyed (at + 1) number

usedSlots :: Bytes -> [Int]
{-# INLINE usedSlots #-}
usedSlots slots = [2 * i | i <- [0 .. shiftRight (bytesLength slots) 4 - 1], index64 slots (2 * i + 1) /= 0]

widerSlots :: Bytes -> Bytes
{-# NOINLINE widerSlots #-}
widerSlots !slots = let !blank = newBytes (2 * bytesLength slots) in List.foldl' move blank (usedSlots slots)
  where
    move wider at = let !key = index64 slots at; !to = slotOf key wider in fill to key (index64 slots (at + 1)) wider

absorb :: IntMap a -> Int -> Bytes -> Items a -> IntMap a
{-# NOINLINE absorb #-}
absorb !trie !count !slots !values
  | count <= 0 = trie
  | otherwise = fromEntries entry (IntSet.toAscList (IntSet.fromKeys (map (index64 slots) (usedSlots slots)))) `union` trie
  where
    entry !key = case readItem values (index64 slots (slotOf key slots + 1)) of Box x -> (key, x)
