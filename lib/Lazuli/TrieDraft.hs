{-# LANGUAGE BangPatterns #-}

-- | Builds an IntMap from many entries without copying a path for each. They gather in a hash table that changes in
-- place, and join the map all at once.
--
-- A slot of the table is two words: a key, and the number of its value, from 1, or else 0.
module Lazuli.TrieDraft (upsertAll) where

import Lazuli.Base (oneShot)
import qualified Lazuli.List as List
import Lazuli.Prim
import Lazuli.Radix hiding (slotOf)
import Lazuli.TreeDraft (mostNodes, put, unused)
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
        (!key, x) ->
          let !at = if count < 0 then 0 else slotOf key slots
              !number = if count < 0 then 0 else index64 slots (at + 1)
              old | number /= 0, Box y <- readItem values number = Just y
                  | otherwise = search key trie Nothing Just
              store new
                | count < -1 = let !more = insert key new trie in next more (count + 1) slots values
                | count < 0 || count == mostNodes = anew $! insert key new $! absorb trie count slots values
                | otherwise =
                    let !filled = if number /= 0 then slots else add at key (count + 1) slots
                        !stored = put values (if number /= 0 then number else count + 1) new
                     in next trie (count + fromEnum (number == 0)) filled stored
              anew more = let !blank = newBytes 2048; !room = newItems 64 unused in next more 0 blank room
           in case maybe (fresh x) (revise key x) old of Box new -> store new

-- | Fills a slot, and keeps the table under half full.
add :: Int -> Int -> Int -> Bytes -> Bytes
{-# NOINLINE add #-}
add !at !key !number !slots =
  let !filled = fill at key number slots in if 32 * number < bytesLength filled then filled else widerSlots filled

-- | The first word of the slot that has a key, or would.
slotOf :: Int -> Bytes -> Int
{-# NOINLINE slotOf #-}
slotOf !key !slots = go (shiftRightUnsigned (mixed (mixed key)) 8)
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
widerSlots !slots = let !blank = newBytes (2 * bytesLength slots) in List.foldl' move blank (usedSlots slots)
  where
    move wider at = let !key = index64 slots at; !to = slotOf key wider in fill to key (index64 slots (at + 1)) wider

absorb :: IntMap a -> Int -> Bytes -> Items a -> IntMap a
{-# NOINLINE absorb #-}
absorb !trie !count !slots !values
  | count <= 0 = trie
  | otherwise = (go $! List.foldl' (flip (:)) [] (usedSlots slots)) `union` trie
  where
    go [] = Tip
    go [at] | Box x <- readItem values (index64 slots (at + 1)) = Leaf (index64 slots at) x
    go pile@(first : _) =
      let !key = index64 slots first
          !shift = splitShift 0 (List.foldl' (\bits at -> orInt bits (xorInt key (index64 slots at))) 0 pile)
          !blank = newItems (bitOf digitBits) []
          deal !digits !piles (at : rest) | !digit <- digitAt shift (index64 slots at), Box others <- readItem piles digit =
            let !more = writeItem piles digit (at : others) in deal (orInt digits (bitOf digit)) more rest
          deal digits piles _ =
            assemble (baseAt shift key) shift digits (\digit -> case readItem piles digit of Box inner -> go inner)
       in deal 0 blank pile
