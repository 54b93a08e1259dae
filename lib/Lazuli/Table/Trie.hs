{-# LANGUAGE BangPatterns #-}

-- | Any number of entries, as a binary trie of blocks by the bits of their hashes.
--
-- What 'fork' makes is a function of the entries alone: a zone is one block if they are light enough, or if one half
-- of it is empty and the other a block. So a shard that is made again is the same, however its entries came.
module Lazuli.Table.Trie
  ( Trie (..), Far, View (..), Tidy (..), Pile
  , far, near, count, leaf, fork, branch, compact, stow, isSpread, narrow, open, lower, upper, spans, allSpans, blocks
  , blockFor, repeatsOf, unite, sieved, without, emptyPile, pile, pileDraft, settle, triesOf, isThinned, pour, pourUpTo
  ) where

import Control.Parallel (par)
import Data.List (foldl')
import Lazuli.Base (oneShot)
import Lazuli.Flat (Draft)
import Lazuli.Prim hiding (narrow)
import Lazuli.Table.Block

-- | See src/table/far.h.
data Far a

foreign import prim "FarNew" farNew :: a -> Far a
foreign import prim "FarOpen" farOpen :: Far a -> Box a

-- | Does not evaluate its argument.
far :: a -> Far a
{-# NOINLINE far #-}
far x = farNew x

near :: Far a -> a
near box = case farOpen box of Box x -> x

-- | Each has the count of its entries.
data Trie = Empty | Fork !Int !Trie !Trie | Leaf !Int !Block !(Maybe Sieve) | Away !Int !(Far Trie)

count :: Trie -> Int
count Empty = 0
count (Fork n _ _) = n
count (Leaf n _ _) = n
count (Away n _) = n

leaf :: Block -> Trie
leaf block = if countOf block == 0 then Empty else Leaf (countOf block) block Nothing

fork :: Zone -> Trie -> Trie -> Trie
fork _ Empty b@Leaf {} = b
fork _ a@Leaf {} Empty = a
fork zone (Leaf _ a _) (Leaf _ b _)
  | weightOf a + weightOf b <= maxWeight zone, Just both <- uniteBlocks Keep zone [a, b] = leaf both
fork _ a b = branch a b

-- | Reads no block.
branch :: Trie -> Trie -> Trie
branch Empty Empty = Empty
branch a b = Fork (count a + count b) a b

-- | For a result: unless it is tiny, it will stay where it was made.
stow :: Trie -> Trie
stow Empty = Empty
stow trie@(Leaf _ block _) | 1024 * weightOf block <= 2048 + maxWeight (countOf block) = compact trie
stow trie = let !lasting = compact trie in Away (count lasting) (far lasting)

-- | Kernels pack some of their results, and this the rest.
compact :: Trie -> Trie
compact (Fork n a b) = Fork n (compact a) (compact b)
compact (Leaf n block sieve) = Leaf n (packed block) sieve
compact trie = trie

isSpread :: Trie -> Bool
isSpread (Away _ _) = True
isSpread (Fork _ a b) = isSpread a || isSpread b
isSpread _ = False

-- | A zone, and a node that has all of it.
data View = View !Zone !Trie

-- | Goes down to a smaller zone, as far as it can without leaving this node.
narrow :: Zone -> View -> View
narrow zone (View at (Fork _ a b))
  | at < zone =
      let next = shiftRight zone (depthOf zone - depthOf at - 1) in narrow zone (View next (if even next then a else b))
narrow _ view = view

-- | The trie of a zone. If that is a leaf, it may have entries of other zones too, as in the arguments below.
open :: Zone -> View -> Trie
open zone view = case narrow zone view of
  View at (Away _ box) -> open zone (View at (near box))
  View _ trie -> trie

lower, upper :: Zone -> Trie -> Trie
lower zone trie = open (2 * zone) (View zone trie)
upper zone trie = open (2 * zone + 1) (View zone trie)

-- | In order. None is empty.
spans :: Zone -> Trie -> [Span]
spans zone trie = [found | found@(Span _ from to) <- map (spanIn zone) (blocks trie []), from < to]

-- | For one reader of a whole table. No box is fetched unasked, so sparks ask for the next few.
allSpans :: Trie -> [Span]
allSpans trie = foldr par (go shards (drop 8 shards)) (take 8 shards)
  where
    shards = tops trie []
    tops (Fork _ a b) rest = tops a (tops b rest)
    tops away@Away {} rest = open rootZone (View rootZone away) : rest
    tops here rest = here : rest
    go (shard : rest) (later : more) = later `par` spans rootZone shard ++ go rest more
    go rest _ = concatMap (spans rootZone) rest

blocks :: Trie -> [Block] -> [Block]
blocks = foldLeaves (\block _ -> (block :))

foldLeaves :: (Block -> Maybe Sieve -> a -> a) -> Trie -> a -> a
foldLeaves _ Empty rest = rest
foldLeaves f (Leaf _ block sieve) rest = f block sieve rest
foldLeaves f (Fork _ a b) rest = foldLeaves f a (foldLeaves f b rest)
foldLeaves f (Away _ box) rest = foldLeaves f (near box) rest

-- | The one that would have a hash.
blockFor :: Int -> Trie -> Maybe Block
blockFor !_ Empty = Nothing
blockFor _ (Leaf _ block _) = Just block
blockFor hash (Fork _ a b) = blockFor (2 * hash) (if hash < 0 then b else a)
blockFor hash (Away _ box) = blockFor hash (near box)

-- | What becomes of the entries of one key.
data Tidy
  = KeepAll
  | KeepOne
  | Combine (Block -> Block) -- ^ For each block that may have several.
  | Thin (Block -> Block) -- ^ Only for one that it would shrink by enough to pay, or that has a hot key.
  | Rewrite (Block -> Block) -- ^ For every block.

repeatsOf :: Tidy -> Repeats
repeatsOf KeepOne = Drop
repeatsOf _ = Keep

-- | Those of one key are taken in the order of the tries.
unite :: Tidy -> Zone -> [Trie] -> Trie
unite tidy !zone tries = case filter ((> 0) . count) tries of
  [] -> Empty
  some
    | all isLeaf some ->
        either (halves . map leaf) (tidied tidy zone) (uniteOrTrim (repeatsOf tidy) zone [b | Leaf _ b _ <- some])
    | otherwise -> halves some
  where
    halves some =
      let !a = unite tidy (2 * zone) (map (lower zone) some)
       in lazy (fork zone a $! unite tidy (2 * zone + 1) (map (upper zone) some))
    isLeaf Leaf {} = True
    isLeaf _ = False

tidied :: Tidy -> Zone -> Block -> Trie
tidied (Combine f) zone block | repeatsIn block > 0 = divided zone (f block)
tidied (Thin f) zone block | 16 * repeatsIn block > countOf block || hasHotKey block = divided zone (f block)
tidied (Rewrite f) zone block = divided zone (f (unpacked block))
tidied _ _ block = leaf block

-- | All the entries of a hash end in one block, which cannot spill. So no block keeps 16 of them uncombined.
hasHotKey :: Block -> Bool
hasHotKey block = repeatsIn block >= 15 && go 8
  where
    go !i = i < countOf block && (hashAt block i == hashAt block (i - 8) || go (i + 8))

divided :: Zone -> Block -> Trie
divided zone block = if weightOf block <= maxWeight zone then leaf block else unite KeepAll zone [leaf block]

-- | For a trie that will often be subtracted.
sieved :: Trie -> Trie
sieved (Fork n a b) = Fork n (sieved a) (sieved b)
sieved (Leaf n block Nothing) = Leaf n (packed block) (sieveOf block)
sieved trie = trie

-- | The entries of a trie, which has none of other zones, whose keys are in none of the others.
without :: Zone -> Trie -> [Trie] -> Trie
without !zone trie others = case trie of
  Empty -> Empty
  Leaf _ block _ -> leaf (subtractBlocks block (foldr (foldLeaves (curry (:))) [] others))
  _ ->
    let half side part = without side (part zone trie) (map (part zone) others)
     in fork zone (half (2 * zone) lower) (half (2 * zone + 1) upper)

-- | Tries that are to be united, and how many entries went into them.
data Pile = Pile !Int !Layers

-- | The latest first. A layer has a rank and a height, and a full one makes a trie of the next rank.
data Layers = Bottom | Layer !Int !Int [Trie] !Layers

emptyPile :: Pile
emptyPile = Pile 0 Bottom

pile :: Tidy -> Zone -> Pile -> Block -> Pile
{-# NOINLINE pile #-}
pile tidy zone (Pile entries layers) block = Pile (entries + countOf block) (go 0 layers first)
  where
    first = if weightOf block > maxWeight zone then unite tidy zone [leaf block] else tidied tidy zone block
    go !rank (Layer same height tries below) !trie
      | same == rank && height == 63 = go (rank + 1) below (unite tidy zone (reverse (trie : tries)))
      | same == rank = Layer rank (height + 1) (trie : tries) below
    go rank below trie = Layer rank 1 [trie] below

pileDraft :: Tidy -> Zone -> Layout -> Pile -> Draft -> Pile
{-# NOINLINE pileDraft #-}
pileDraft tidy zone layout below draft =
  let !block = sortDraft (repeatsOf tidy) layout draft in pile tidy zone below block

triesOf :: Pile -> [Trie]
triesOf (Pile _ layers) = go [] layers
  where
    go done Bottom = done
    go done (Layer _ _ tries below) = go (foldl' (flip (:)) done tries) below

settle :: Tidy -> Zone -> Pile -> Trie
settle tidy zone = unite tidy zone . triesOf

-- | Whether keys have repeated within its tries, and so are likely to repeat between them.
isThinned :: Pile -> Bool
isThinned piled@(Pile entries _) = sum (map count (triesOf piled)) < entries

-- | Writes an entry for each item, and hands on the draft whenever it is full. `finish` gets the last one.
pour :: (a -> Draft -> Draft) -> (s -> Draft -> s) -> (s -> Draft -> s) -> s -> Int -> [a] -> s
{-# INLINE pour #-}
pour write flush finish start expected items = pourUpTo (maxWeight expected) write flush finish start expected items

-- | With drafts of about some weight.
pourUpTo :: Int -> (a -> Draft -> Draft) -> (s -> Draft -> s) -> (s -> Draft -> s) -> s -> Int -> [a] -> s
{-# INLINE pourUpTo #-}
pourUpTo !limit write flush finish start expected items =
  let !empty = begin (min limit expected) in foldr step end items start empty
  where
    end = oneShot (\ !state -> oneShot (\ !draft -> finish state draft))
    {-# INLINE step #-}
    step item next = oneShot $ \ !state -> oneShot $ \ !draft ->
      let !written = write item draft
          !full = isFull limit written
          !later = if full then flush state written else state
          !room = if full then restart later written else written
       in next later room
