{-# LANGUAGE BangPatterns #-}

-- | The structure of IntMap: a radix tree whose branches choose between sixteen children by one digit of the key.
--
-- A branch stores only the children that it has, in order, and has at least two, so equal maps have equal shapes.
-- Digits that all the keys of a subtree share get no branch.
module Lazuli.Radix where

import Lazuli.Num (minInt, signMask)
import Lazuli.Prim

-- | A branch has its least possible key, the position of its digit, a bit for each digit that has a child, and the
-- children. Each child is evaluated and is not Tip. There may be spare items after them.
data IntMap a = Branch !Int !Int !Int !(Items (IntMap a)) | Leaf !Int a | Tip

digitBits :: Int
{-# INLINE digitBits #-}
digitBits = 4

-- | With the sign bit flipped, digits are in the order of the keys.
digitAt :: Int -> Int -> Int
{-# INLINE digitAt #-}
digitAt shift key = andInt (shiftRightUnsigned (xorInt key minInt) shift) (shiftLeft 1 digitBits - 1)

-- | The least key that agrees with this one above a digit.
baseAt :: Int -> Int -> Int
{-# INLINE baseAt #-}
baseAt shift key = xorInt minInt (andInt (xorInt key minInt) (shiftLeft (negate (shiftLeft 1 digitBits)) shift))

-- | The position of the highest digit in which two keys differ, or 0.
splitShift :: Int -> Int -> Int
{-# INLINE splitShift #-}
splitShift a b = quotUnsigned (63 - leadingZeros (orInt 1 (xorInt a b))) digitBits * digitBits

bitOf :: Int -> Int
{-# INLINE bitOf #-}
bitOf digit = shiftLeft 1 digit

hasDigit :: Int -> Int -> Bool
{-# INLINE hasDigit #-}
hasDigit digits digit = andInt (shiftRightUnsigned digits digit) 1 /= 0

-- | Where a digit's child is, or would be.
slotOf :: Int -> Int -> Int
{-# INLINE slotOf #-}
slotOf digits digit = countOnes (andInt digits (bitOf digit - 1))

slot :: Items (IntMap a) -> Int -> IntMap a
{-# INLINE slot #-}
slot children at = case indexItem children at of Box child -> child

childOf :: Int -> Items (IntMap a) -> Int -> IntMap a
{-# INLINE childOf #-}
childOf digits children digit = if hasDigit digits digit then slot children (slotOf digits digit) else Tip

-- | Some key of a subtree's range.
keyOf :: IntMap a -> Int
keyOf (Branch base _ _ _) = base
keyOf (Leaf key _) = key
keyOf Tip = 0

-- | Makes a subtree from a child for each of some digits, of which there is at least one. A child may be Tip.
assemble :: Int -> Int -> Int -> (Int -> IntMap a) -> IntMap a
{-# INLINE assemble #-}
assemble !base !shift candidates child = let !blank = newItems (countOnes candidates) Tip in go candidates 0 0 blank
  where
    go !rest !digits !count !children
      | rest /= 0 =
          let !digit = trailingZeros rest
              !later = andInt rest (rest - 1)
           in case child digit of
                Tip -> go later digits count children
                found -> go later (orInt digits (bitOf digit)) (count + 1) $! writeItem children count found
      | count > (1 :: Int) = Branch base shift digits children
      | otherwise = case readItem children 0 of Box only -> only

-- | A branch with one child replaced, added or, if it is Tip, removed.
withChild :: Int -> Int -> Int -> Items (IntMap a) -> Int -> IntMap a -> IntMap a
withChild !base !shift !digits !children !digit child
  | Tip <- child = if not (hasDigit digits digit) then Branch base shift digits children else without
  | hasDigit digits digit =
      let !copy = copyItems children
          !replaced = writeItem copy at child
       in Branch base shift digits replaced
  | otherwise =
      let !blank = newItems (count + 1) child
          !wider = spread 0 blank
       in Branch base shift (orInt digits (bitOf digit)) wider
  where
    !at = slotOf digits digit
    !count = countOnes digits

    without
      | count == 2 = slot children (1 - at)
      | otherwise = let !blank = newItems (count - 1) Tip in Branch base shift (digits - bitOf digit) (close 0 blank)

    close !to !items
      | to == count - 1 = items
      | otherwise = case indexItem children (to - signMask (at - 1 - to)) of
          Box x -> close (to + 1) $! writeItem items to x

    -- One loop that skips the new child's slot, since two that ended there would both be mispredicted.
    spread !from !items
      | from == count = items
      | otherwise = case indexItem children from of
          Box x -> spread (from + 1) $! writeItem items (from - signMask (at - 1 - from)) x

-- | Joins a new leaf to a tree whose range does not hold its key.
link :: Int -> a -> IntMap a -> IntMap a
link !key x Tip = Leaf key x
link key x tree =
  let !shift = splitShift key (keyOf tree)
      !blank = newItems 2 tree
      !leaf = Leaf key x
      !children = writeItem blank (if key < keyOf tree then 0 else 1) leaf
   in Branch (baseAt shift key) shift (orInt (bitOf (digitAt shift key)) (bitOf (digitAt shift (keyOf tree)))) children

-- | A map being built in ascending order: finished subtrees, each with the position of the digit that separates it
-- from the next.
data Stack a = Push !Int !(IntMap a) !(Stack a) | Bottom

push :: Int -> IntMap a -> Stack a -> Stack a
push !shift !tree stack = case stack of
  Push lower _ _ | lower < shift -> gather lower
  _ -> Push shift tree stack
  where
    -- The tree and its siblings on top of the stack become one branch.
    gather level =
      let !count = siblings 0 stack; !blank = newItems (count + 1) tree in fill count (bitFor tree) stack blank
      where
        bitFor child = bitOf (digitAt level (keyOf child))
        siblings !count (Push s _ rest) | s == level = siblings (count + 1) rest
        siblings count _ = count
        fill !count !digits rest !children
          | count > 0, Push _ child more <- rest =
              fill (count - 1) (orInt digits (bitFor child)) more $! writeItem children (count - 1) child
          | otherwise = push shift (Branch (baseAt level (keyOf tree)) level digits children) rest

finish :: IntMap a -> Stack a -> IntMap a
finish tree stack = case push 64 tree stack of
  Push _ whole _ -> whole
  Bottom -> Tip
