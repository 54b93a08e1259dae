{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE ScopedTypeVariables #-}

-- | Blocks of entries, whose layout is in src/table/entries.h, and the drafts that they are made from.
--
-- A draft's second word says where its current entry starts, and its entries follow in one of the layouts of
-- src/table/kernels.h. The rules of Lazuli.Flat hold for it.
module Lazuli.Table.Block
  ( Block, Sieve, Span (..), Zone, Repeats (..), Layout, entriesIn, rootZone, zoneOf, depthOf
  , maxWeight, countOf, weightOf, repeatsIn, hashAt, keyAt, valueAt, restOfKey, isSameKey, spanIn, entryFor
  , layoutOf, begin, isFull, restart, putKey, copyKey, putValue, copyValue
  , packed, unpacked, sortDraft, single, uniteBlocks, uniteOrTrim, sieveOf, subtractBlocks, combineRepeats, halve, itemsOf, entered
  ) where

import Control.Parallel (pseq)
import Data.List (foldl')
import Data.Maybe (fromMaybe)
import Lazuli.Flat
import Lazuli.Key
import Lazuli.Prim

foreign import prim "BlockSort" blockSort :: Bytes -> Int -> Bytes
foreign import prim "BlockUnite" blockUnite :: Items Bytes -> Int -> Bytes
foreign import prim "BlockSubtract" blockSubtract :: Items Bytes -> Bytes
foreign import prim "BlockSieve" blockSieve :: Bytes -> Bytes
foreign import prim "BlockPack" blockPack :: Bytes -> Int -> Bytes
foreign import prim "BlockLimit" blockLimit :: Int -> Int

-- | It may be packed, unless it comes from 'unpacked'. Only the kernels can read a packed one's entries.
type Block = Bytes

-- | See src/table/sieve.h.
type Sieve = Bytes

-- | The entries of a block from one index up to another. Its reader unpacks it, so that only one is unpacked at a time.
data Span = Span !Block !Int !Int

entriesIn :: [Span] -> Int
entriesIn part = sum [to - from | Span _ from to <- part]

-- | The hashes that begin with some bits: a 1, and then those bits. Zone z divides into 2z and 2z + 1.
type Zone = Int

rootZone :: Zone
rootZone = 1

zoneOf :: Int -> Int -> Zone
zoneOf depth shard = shiftLeft 1 depth + shard

depthOf :: Zone -> Int
depthOf zone = 63 - leadingZeros zone

-- | Of a key.
data Repeats = Keep | Drop
  deriving (Enum)

-- | table::max_block_weight. The argument only keeps it from becoming a constant, which each node would have to fetch.
maxWeight :: Int -> Int
{-# INLINE maxWeight #-}
maxWeight anything = blockLimit anything

countOf :: Block -> Int
{-# INLINE countOf #-}
countOf block = index64 block 0

-- | The words of its hashes and tails.
weightOf :: Block -> Int
weightOf block
  | isPacked block = countOf block
  | otherwise = shiftRight (bytesLength block) 3 - 4 - if index64 block 1 < 0 then countOf block + 1 else 0

-- | See src/table/packed.h.
isPacked :: Block -> Bool
isPacked block = index64 block 1 == -2

-- | The first leaves a block as it is, unless it has many different hashes and no tails.
packed, unpacked :: Block -> Block
packed block = blockPack block 1
unpacked block = if isPacked block then blockPack block 0 else block

-- | How many entries have the hash of the one before.
repeatsIn :: Block -> Int
repeatsIn block = index64 block 2

hashAt :: Block -> Int -> Int
{-# INLINE hashAt #-}
hashAt block i = index64 block (3 + i)

-- | Passes on the words at which an entry's tail starts, its value starts, and both end.
withTail :: Block -> Int -> (Int -> Int -> Int -> a) -> a
{-# INLINE withTail #-}
withTail block i continue = continue start (start + lowBits 32 sizes) end
  where
    !count = countOf block
    !shape = index64 block 1
    !sizes = if shape < 0 then index64 block (3 + count + i) else shape
    !start = if shape < 0 then 4 + 2 * count + shiftRight sizes 32 else 3 + count + i * shiftRight shape 32
    !end
      | shape < 0 = 4 + 2 * count + shiftRight (index64 block (4 + count + i)) 32
      | otherwise = start + shiftRight shape 32

-- | See Note [The hash].
keyAt :: forall k. Key k => Block -> Int -> k
{-# INLINE keyAt #-}
keyAt block i = case form (undefined :: k) of
  OneWord -> fromWord $! unmix (hashAt block i)
  _ -> getWhole (keyWords block i) 0

keyWords :: Block -> Int -> Bytes
{-# NOINLINE keyWords #-}
keyWords !block !i = withTail block i $ \from to _ ->
  let !empty = newBytes (8 * (to - from + 2))
      !begun = write64 empty 0 (xorInt (unmix (hashAt block i)) (hashOfRest block from to))
   in copyWords block from to 1 begun

copyWords :: Bytes -> Int -> Int -> Int -> Bytes -> Bytes
copyWords !source !from !to !at !target
  | from == to = target
  | otherwise = let !more = write64 target at (index64 source from) in copyWords source (from + 1) to (at + 1) more

valueAt :: Key v => Block -> Int -> v
{-# INLINE valueAt #-}
valueAt block i = withTail block i (\_ at _ -> getWhole block at)

-- | The words that order the keys of one hash.
restOfKey :: Block -> Int -> [Int]
restOfKey block i = withTail block i (\from to _ -> map (index64 block) [from .. to - 1])

isSameKey :: Block -> Int -> Block -> Int -> Bool
{-# INLINE isSameKey #-}
isSameKey a i b j = hashAt a i == hashAt b j && (hasWordKeys a && hasWordKeys b || haveSameRest a i b j)
  where
    hasWordKeys block = lowBits 32 (index64 block 1) == 0

haveSameRest :: Block -> Int -> Block -> Int -> Bool
haveSameRest a i b j = withTail a i $ \from to _ -> withTail b j $ \start end _ ->
  to - from == end - start && all (\at -> index64 a at == index64 b (start + at - from)) [from .. to - 1]

-- | The first entry whose hash is no less.
search :: Block -> Int -> Int
search !block !hash = go 0 (countOf block)
  where
    go !low !high
      | low == high = low
      | ltUnsigned (hashAt block middle) hash = go (middle + 1) high
      | otherwise = go low middle
      where
        middle = shiftRight (low + high) 1

spanIn :: Zone -> Block -> Span
spanIn zone block
  | isPacked block && isInside (index64 block 3) && isInside (index64 block 4) = Span block 0 (countOf block)
  | otherwise = Span block (search plain (firstOf zone)) (if end == 0 then countOf block else search plain end)
  where
    plain = unpacked block
    isInside hash = not (ltUnsigned hash (firstOf zone)) && (end == 0 || ltUnsigned hash end)
    firstOf z = shiftLeft (2 * z) (63 - depthOf zone)
    end = firstOf (zone + 1)

-- | The second block's entry for the key of the first, which has one entry and no value.
entryFor :: Block -> Block -> Maybe (Block, Int)
entryFor key block
  | isPacked block = if countOf (subtractBlocks key [(block, Nothing)]) == 0 then Just (key, 0) else Nothing
  | otherwise = go (search block (hashAt key 0))
  where
    go !i
      | i == countOf block || hashAt block i /= hashAt key 0 = Nothing
      | haveSameRest key 0 block i = Just (block, i)
      | otherwise = go (i + 1)

-- | The number of a table::Layout.
type Layout = Int

-- | The arguments are not evaluated.
layoutOf :: (Key k, Key v) => k -> v -> Layout
{-# INLINE layoutOf #-}
layoutOf k v = case form k of
  OneWord -> case form v of
    NoBits -> 0
    OneWord -> 1
    SomeBits -> sized
  _ -> sized

sized :: Layout
sized = 2

-- | A draft with room for about so many words.
begin :: Int -> Draft
{-# INLINE begin #-}
begin expected = newDraft 2 (64 + min 65536 expected)

-- | Whether it has about this weight.
isFull :: Int -> Draft -> Bool
{-# INLINE isFull #-}
isFull weight draft = position draft >= 64 * weight

-- | Empties the draft once the first argument, which reads it, has been evaluated.
restart :: a -> Draft -> Draft
{-# NOINLINE restart #-}
restart reader draft = reader `pseq` seek 2 draft

-- | At the start of a word.
append :: Int -> Draft -> Draft
{-# INLINE append #-}
append !word !draft =
  let !at = shiftRight (position draft) 6
      !roomy = reserve at draft
      !written = write64 roomy at word
   in write64 written 0 (64 * (at + 1))

-- | Starts an entry. 'putValue' or 'copyValue' must follow.
putKey :: Key k => Layout -> k -> Draft -> Draft
{-# INLINE putKey #-}
putKey layout k !draft
  | layout /= sized = append (mix (toWord k)) draft
  | otherwise = let !begun = beginSized draft; !keyed = putWhole k begun in endKey keyed

beginSized :: Draft -> Draft
{-# INLINE beginSized #-}
beginSized !draft = let !at = shiftRight (position draft) 6; !marked = write64 draft 1 at in seek (at + 1) marked

endKey :: Draft -> Draft
endKey !draft =
  let !first = index64 draft 1 + 1
      !end = max (first + 1) (wordsUpTo (position draft))
      !hashed = write64 draft first (mix (xorInt (index64 draft first) (hashOfRest draft (first + 1) end)))
      !measured = write64 hashed (first - 1) (end - first - 1)
   in seek end measured

copyKey :: Layout -> Block -> Int -> Draft -> Draft
{-# INLINE copyKey #-}
copyKey layout block i !draft = if layout /= sized then append (hashAt block i) draft else copySizedKey block i draft

copySizedKey :: Block -> Int -> Draft -> Draft
copySizedKey !block !i !draft = withTail block i $ \from to _ ->
  let !at = shiftRight (position draft) 6
      !marked = write64 draft 1 at
      !measured = append (to - from) marked
      !hashed = append (hashAt block i) measured
   in appendWords block from to hashed

appendWords :: Block -> Int -> Int -> Draft -> Draft
appendWords !block !from !to !draft =
  let !at = shiftRight (position draft) 6
      !roomy = seek (at + to - from) draft
   in copyWords block from to at roomy

putValue :: Key v => Layout -> v -> Draft -> Draft
{-# INLINE putValue #-}
putValue layout v !draft = case layout of
  0 -> put v draft
  1 -> append (toWord v) draft
  _ -> let !written = putWhole v draft in endValue written

endValue :: Draft -> Draft
endValue !draft =
  let !start = index64 draft 1
      !end = wordsUpTo (position draft)
      !measured = write64 draft start (index64 draft start + shiftLeft (end - start - 2) 32)
   in write64 measured 0 (64 * end)

copyValue :: Layout -> Block -> Int -> Draft -> Draft
{-# INLINE copyValue #-}
copyValue layout block i !draft = case layout of
  0 -> draft
  1 -> append (index64 block (3 + countOf block + i)) draft
  _ -> withTail block i (\_ from to -> let !written = appendWords block from to draft in endValue written)

sortDraft :: Repeats -> Layout -> Draft -> Block
{-# INLINE sortDraft #-}
sortDraft repeats layout draft = blockSort draft (2 * layout + fromEnum repeats)

-- | A block of just this key.
single :: Key k => k -> Block
single k =
  let !empty = newDraft 2 8
      !keyed = putKey sized k empty
      !full = endValue keyed
   in sortDraft Keep sized full

-- | Each element is to be written.
blankItems :: Int -> Items a
{-# INLINE blankItems #-}
blankItems count = coerce (newItems count ())

-- | Does not evaluate the elements.
itemsOf :: [a] -> Items a
{-# NOINLINE itemsOf #-}
itemsOf xs = let !empty = blankItems (length xs) in go 0 xs empty
  where
    go !_ [] !items = items
    go i (x : rest) items = let !more = writeItem items i x in go (i + 1) rest more

-- | A kernel gives no bytes if a block has left the node since it was entered.
withBlocks :: (Items Block -> Int -> Bytes) -> Int -> [Block] -> Bytes
{-# INLINE withBlocks #-}
withBlocks kernel argument blocks = go 0
  where
    go !tries =
      let !items = held tries blocks; !result = kernel items argument
       in if bytesLength result == 0 then go (tries + 1) else result

-- | Each waits on the stack while the rest are entered, so a full node cannot take it away. The result depends on the
-- number, so that each try enters them again.
held :: Int -> [Block] -> Items Block
{-# NOINLINE held #-}
held tries blocks = go (min 0 tries) blocks
  where
    go !at (!block : rest) = block `pseq` let !items = go (at + 1) rest in writeItem items at block
    go at [] = blankItems at

-- | The first may have left again by the end.
entered :: [Block] -> Items Block
{-# NOINLINE entered #-}
entered blocks = go 0 blocks
  where
    go !total (block : rest) = go (total + bytesLength block) rest
    go total [] = itemsOf (if total < 0 then [] else blocks)

-- | Their entries in a zone, in order. Those of one key are in the order of the blocks. Nothing if the zone
-- must be divided.
uniteBlocks :: Repeats -> Zone -> [Block] -> Maybe Block
uniteBlocks repeats zone blocks = case withBlocks blockUnite (2 * zone + fromEnum repeats) blocks of
  result -> if bytesLength result == 1 then Nothing else Just result

-- | 'uniteBlocks', for any number of them. If the zone must be divided, it gives blocks to go on with. On a full node
-- those are cut to the zone one by one, since they may not fit together.
uniteOrTrim :: Repeats -> Zone -> [Block] -> Either [Block] Block
uniteOrTrim repeats zone blocks
  | bytesLength whole > 1 = Right whole
  | bytesLength whole == 1 = Left blocks
  | otherwise = go 0 maxBound minBound [] blocks
  where
    !whole = let !items = entered blocks in blockUnite items (2 * zone + fromEnum repeats)
    go !weight !least !most done (block : rest)
      | countOf own == 0 = go weight least most done rest
      | otherwise = go (weight + weightOf own) (min least (min a z)) (max most (max a z)) (own : done) rest
      where
        !own = fromMaybe block (uniteBlocks Keep zone [block])
        (a, z) = let !plain = unpacked own in (hashAt plain 0, hashAt plain (countOf own - 1))
    go weight least most done []
      | weight > maxWeight zone && least /= most && depthOf zone < 48 = Left (reverse done)
      | otherwise = maybe (Left (reverse done)) Right (uniteBlocks repeats zone (reverse done))

sieveOf :: Block -> Maybe Sieve
{-# NOINLINE sieveOf #-}
sieveOf block = let !sieve = blockSieve block in if bytesLength sieve == 0 then Nothing else Just sieve

subtractBlocks :: Block -> [(Block, Maybe Sieve)] -> Block
subtractBlocks block [] = block
subtractBlocks !block others
  | bytesLength result > 0 = result
  -- One by one, since they may not fit in the node together.
  | otherwise = foldl' (\rest other -> withBlocks (const . blockSubtract) 0 (rest : add other [])) block others
  where
    -- It does not enter the others, which would bring them back from the disk.
    !result = blockSubtract $! itemsOf (block : foldr add [] others)
    add (other, Just sieve) rest = other : sieve : rest
    add (other, Nothing) rest = let !none = newBytes 0 in other : none : rest

-- | Combines what lies from one index up to another, which is greater, as a balanced tree.
halve :: (a -> a -> a) -> (Int -> a) -> Int -> Int -> a
{-# INLINE halve #-}
halve combine item = go
  where
    go !from !to
      | to - from == 1 = item from
      | otherwise =
          let !middle = shiftRight (from + to) 1; !earlier = go from middle in lazy (combine earlier $! go middle to)

-- | Leaves one entry for each key, of the type of the first argument. The function takes a later value first. Each
-- result is rebuilt, which takes time in step with its size, so values that can grow are combined in a balanced tree.
combineRepeats :: forall k v. (Key k, Key v) => k -> (v -> v -> v) -> Block -> Block
{-# INLINE combineRepeats #-}
combineRepeats key combine = \ !block ->
  let layout = layoutOf key (undefined :: v)
      endOf !from !i = if i < countOf block && isSameKey block from block i then endOf from (i + 1) else i
      fold !total !i !to
        | i == to = total
        | otherwise = let !v = valueAt block i in fold (rebuilt (combine v total)) (i + 1) to
      combined from to = case form (undefined :: v) of
        SomeBits -> halve (\earlier later -> rebuilt (combine later earlier)) (valueAt block) from to
        _ -> fold (valueAt block from) (from + 1) to
      go !from !draft
        | from == countOf block = sortDraft Keep layout draft
        | otherwise =
            let !to = endOf from (from + 1)
                !keyed = copyKey layout block from draft
                !done
                  | to == from + 1 = copyValue layout block from keyed
                  | otherwise = putValue layout (combined from to) keyed
             in go to done
      !empty = begin ((countOf block - repeatsIn block) * (if layout == sized then 4 else layout + 1))
   in go 0 empty
