{-# LANGUAGE BangPatterns #-}

-- | The structure of HashMap and HashSet: a trie on the hash, five bits at a time from the lowest. Entries come out in
-- GHC's order, also where hashes clash.
module Lazuli.HashTrie where

import Control.DeepSeq (NFData (..))
import Data.Foldable (Foldable (..))
import Data.Hashable
import Data.List (sort)
import Lazuli.Base (build)
import Lazuli.Hash (mix)
import Lazuli.Monad (Semigroup (..), stimesIdempotentMonoid)
import Lazuli.Prim
import Lazuli.Radix (bitOf, hasDigit, slotOf)
import Lazuli.Read (Read (..), readApplied, readListPrecDefault)

-- | A branch has a bit for each digit that has a child, and the children, which are evaluated and not Empty. There may
-- be spare items after them. A leaf starts with its hash. So does a clash, which holds two leaves or more.
data HashMap k v = Branch !Int !(Items (HashMap k v)) | Leaf !Int !k v | Clash !Int ![HashMap k v] | Empty

digitAt :: Int -> Int -> Int
{-# INLINE digitAt #-}
digitAt shift code = andInt (shiftRightUnsigned code shift) 31

deeper :: Int -> Int
{-# INLINE deeper #-}
deeper shift = shift + 5

slot :: Items a -> Int -> a
{-# INLINE slot #-}
slot children at = case indexItem children at of Box child -> child

leaf :: Int -> k -> Box v -> HashMap k v
{-# INLINE leaf #-}
leaf code key (Box x) = Leaf code key x

clash :: Int -> [HashMap k v] -> HashMap k v
clash code leaves = case [one | one@Leaf {} <- leaves] of
  [] -> Empty
  [one] -> one
  several -> length several `seq` Clash code several

hasKey :: Eq k => k -> HashMap k v -> Bool
hasKey key (Leaf _ k _) = key == k
hasKey _ _ = False

-- | Of a leaf or a clash.
codeOf :: HashMap k v -> Int
codeOf (Leaf code _ _) = code
codeOf (Clash code _) = code
codeOf _ = 0

-- | Joins two leaves or clashes, whose hashes differ.
fork :: Int -> HashMap k v -> HashMap k v -> HashMap k v
fork !shift !a !b
  | i == j = let !child = fork (deeper shift) a b in Branch (bitOf i) (newItems 1 child)
  | otherwise = Branch (orInt (bitOf i) (bitOf j)) (writeItem (newItems 2 a) (fromEnum (i < j)) b)
  where
    !i = digitAt shift (codeOf a)
    !j = digitAt shift (codeOf b)

-- | A leaf or a clash that is left alone moves up.
branch :: Int -> Items (HashMap k v) -> HashMap k v
{-# INLINE branch #-}
branch !digits !children
  | andInt digits (digits - 1) /= 0 = Branch digits children
  | digits == 0 = Empty
  | Branch {} <- slot children 0 = Branch digits children
  | otherwise = slot children 0

-- | Copies the items from one position up to another, to positions so much greater.
moveItems :: Int -> Int -> Int -> Items a -> Items a -> Items a
moveItems !from !to !by !source !target
  | from >= to = target
  | otherwise = case readItem source from of
      Box x -> let !written = writeItem target (from + by) x in moveItems (from + 1) to by source written

withNewChild :: Int -> Items (HashMap k v) -> Int -> HashMap k v -> HashMap k v
withNewChild !digits !children !digit !child =
  let !at = slotOf digits digit
      !start = newItems (countOnes digits + 1) child
      !front = moveItems 0 at 0 children start
   in Branch (orInt digits (bitOf digit)) (moveItems at (countOnes digits) 1 children front)

withoutChild :: Int -> Items (HashMap k v) -> Int -> HashMap k v
withoutChild !digits !children !digit =
  let !copy = copyItems children
      !closed = moveItems (slotOf digits digit + 1) (countOnes digits) (-1) children copy
   in branch (digits - bitOf digit) (writeItem closed (countOnes digits - 1) Empty)

-- One key

search :: Eq k => Int -> k -> HashMap k v -> r -> (v -> r) -> r
{-# INLINE search #-}
search code key trie absent found = searchBy (among key) code key trie absent found

-- | The function chooses among the leaves of a clash.
searchBy :: Eq k => ([HashMap k v] -> HashMap k v) -> Int -> k -> HashMap k v -> r -> (v -> r) -> r
{-# INLINE searchBy #-}
searchBy choose !code !key trie absent found = go code trie
  where
    go !rest (Branch digits children)
      | hasDigit digits (digitAt 0 rest) =
          go (shiftRightUnsigned rest (deeper 0)) (slot children (slotOf digits (digitAt 0 rest)))
    go _ (Leaf c k x) | c == code && key == k = found x
    go _ (Clash c leaves) | c == code, Leaf _ _ x <- choose leaves = found x
    go _ _ = absent

among :: Eq k => k -> [HashMap k v] -> HashMap k v
{-# NOINLINE among #-}
among key = foldr (\one rest -> if hasKey key one then one else rest) Empty

-- | Puts a leaf for the key, or Empty, in the key's place: the first if it is absent, and otherwise the function's. That
-- is given the key that GHC's sets keep: the old one, unless it is in a clash.
change :: Eq k => Int -> k -> (() -> HashMap k v) -> (k -> v -> HashMap k v) -> HashMap k v -> HashMap k v
{-# INLINE change #-}
change code key fresh revise trie = changeBy replace code key fresh revise trie
  where
    replace _ digits children at child = branch digits (writeItem (copyItems children) at child)

changeBy :: Eq k
  => (HashMap k v -> Int -> Items (HashMap k v) -> Int -> HashMap k v -> HashMap k v)
  -> Int -> k -> (() -> HashMap k v) -> (k -> v -> HashMap k v) -> HashMap k v -> HashMap k v
{-# INLINE changeBy #-}
changeBy replace !code !key fresh revise trie = go 0 trie
  where
    go !shift old@(Branch digits children)
      | not (hasDigit digits digit) = adding old (withNewChild digits children digit)
      | Box child <- readItem children (slotOf digits digit) = case go (deeper shift) child of
          Empty -> withoutChild digits children digit
          new -> replace old digits children (slotOf digits digit) new
      where
        !digit = digitAt shift code
    go _ old@(Leaf c k x) | c == code = if key == k then revise k x else adding old (\new -> Clash code [old, new])
    go _ old@(Clash c leaves) | c == code = case among key leaves of
      Leaf _ _ x -> replaceIn code key leaves $! revise key x
      _ -> adding old (\new -> clash code (leaves ++ [new]))
    go _ Empty = fresh ()
    go shift old = adding old (fork shift old)
    {-# INLINE adding #-}
    adding old add = case fresh () of
      Empty -> old
      new -> add new

replaceIn :: Eq k => Int -> k -> [HashMap k v] -> HashMap k v -> HashMap k v
{-# NOINLINE replaceIn #-}
replaceIn code key leaves new =
  case break (hasKey key) leaves of (front, back) -> clash code (front ++ new : drop 1 back)

upsert :: (Eq k, Hashable k) => k -> (() -> Box v) -> (v -> Box v) -> HashMap k v -> HashMap k v
{-# INLINE upsert #-}
upsert key fresh revise trie =
  let !code = hash key in change code key (\_ -> leaf code key (fresh ())) (\_ x -> leaf code key (revise x)) trie

remove :: (Eq k, Hashable k) => k -> HashMap k v -> HashMap k v
remove key trie =
  let !code = hash key in search code key trie trie (\_ -> change code key (\_ -> Empty) (\_ _ -> Empty) trie)

collect :: (Eq k, Hashable k) => (v -> Box v) -> (k -> v -> v -> Box v) -> [(k, v)] -> HashMap k v
{-# INLINE collect #-}
collect fresh combine entries = collectBy const fresh combine entries

-- | The first function chooses between a new key and an equal old one. Nothing else holds the trie until the list ends,
-- so its branches are written in place.
collectBy :: (Eq k, Hashable k) => (k -> k -> k) -> (v -> Box v) -> (k -> v -> v -> Box v) -> [(k, v)] -> HashMap k v
{-# INLINE collectBy #-}
collectBy choose fresh combine entries = foldl' add Empty entries
  where
    add trie (key, x) =
      let !code = hash key
          revise k old = leaf code (choose key k) (combine key x old)
       in changeBy overwrite code key (\_ -> leaf code key (fresh x)) revise trie
    overwrite old _ children at child = writeItem children at child `seq` old

-- Whole tries

-- | Replaces each leaf by one of the same key, or by Empty.
rebuild :: (Int -> k -> a -> HashMap k b) -> HashMap k a -> HashMap k b
{-# INLINE rebuild #-}
rebuild f trie = go trie
  where
    go (Branch digits children) = fill digits 0 0 0 $! newItems (countOnes digits) Empty
      where
        fill 0 !_ !kept !_ !target = branch kept target
        fill rest from kept to target = case go (slot children from) of
          Empty -> fill later (from + 1) kept to target
          child -> fill later (from + 1) (kept + rest - later) (to + 1) $! writeItem target to child
          where
            later = andInt rest (rest - 1)
    go (Leaf code key x) = f code key x
    go (Clash code leaves) = clash code (map go leaves)
    go Empty = Empty

-- | Revises each entry of the first trie: by one function if the second lacks its key, and otherwise by the other.
sift :: Eq k => (a -> Maybe c) -> (k -> a -> b -> Maybe c) -> HashMap k a -> HashMap k b -> HashMap k c
{-# INLINE sift #-}
sift alone both a b =
  rebuild (\code key x -> maybe Empty (Leaf code key) (search code key b (alone x) (both key x))) a

unite :: Eq k => (k -> v -> v -> Box v) -> HashMap k v -> HashMap k v -> HashMap k v
{-# INLINE unite #-}
unite combine left right = go 0 left right
  where
    go !_ a Empty = a
    go _ Empty b = b
    go shift (Branch these as) (Branch those bs) = fill both 0 $! newItems (countOnes both) Empty
      where
        !both = orInt these those
        fill 0 !_ !target = Branch both target
        fill rest to target =
          let !digit = trailingZeros rest
              childOf digits children = if hasDigit digits digit then slot children (slotOf digits digit) else Empty
              !a = childOf these as
              !b = childOf those bs
              !child = go (deeper shift) a b
           in fill (andInt rest (rest - 1)) (to + 1) $! writeItem target to child
    go shift a@Branch {} b = go shift a (alone shift b)
    go shift a b@Branch {} = go shift (alone shift a) b
    go shift a b | codeOf a /= codeOf b = fork shift a b
    go _ (Leaf code key x) (Leaf _ other y) | key == other = leaf code key (combine key x y)
    go _ a@(Leaf _ _ _) b@Clash {} = absorb combine b a
    go _ a (Clash _ leaves) = foldl' (absorb (\key y x -> combine key x y)) a (map (withKeyFrom a) leaves)
    go _ a b = absorb (\key y x -> combine key x y) a b
    alone shift !child = Branch (bitOf (digitAt shift (codeOf child))) (newItems 1 child)

-- | Gives a leaf the equal key of a clash, if that has one.
withKeyFrom :: Eq k => HashMap k v -> HashMap k v -> HashMap k v
withKeyFrom (Clash _ leaves) (Leaf code key x) | Leaf _ k _ <- among key leaves = Leaf code k x
withKeyFrom _ one = one

-- | Adds a leaf to a leaf or a clash of the same hash.
absorb :: Eq k => (k -> v -> v -> Box v) -> HashMap k v -> HashMap k v -> HashMap k v
{-# NOINLINE absorb #-}
absorb combine others new@(Leaf code key x) = change code key (\_ -> new) (\_ -> leaf code key . combine key x) others
absorb _ others _ = others

-- | Folds take each entry's hash too.
foldRight :: (Int -> k -> v -> r -> r) -> r -> HashMap k v -> r
{-# INLINE foldRight #-}
foldRight f end trie = go trie end
  where
    go (Branch digits children) after = from 0
      where
        from !at = if at == countOnes digits then after else case slot children at of
          Leaf code key x -> f code key x (from (at + 1))
          child -> go child (from (at + 1))
    go (Leaf code key x) after = f code key x after
    go (Clash _ leaves) after = foldr go after leaves
    go Empty after = after

foldStrictly :: (r -> Int -> k -> v -> r) -> r -> HashMap k v -> r
{-# INLINE foldStrictly #-}
foldStrictly f start trie = go start trie
  where
    go !acc (Branch digits children) = foldl' go acc (childrenOf digits children)
    go acc (Leaf code key x) = f acc code key x
    go acc (Clash _ leaves) = foldl' go acc leaves
    go acc Empty = acc

childrenOf :: Int -> Items a -> [a]
{-# INLINE childrenOf #-}
childrenOf digits children = [child | at <- [0 .. countOnes digits - 1], Box child <- [indexItem children at]]

listOf :: (k -> v -> a) -> HashMap k v -> [a]
{-# INLINE listOf #-}
listOf f trie = build (\more end -> foldRight (\_ key x rest -> more (f key x) rest) end trie)

traverseLeaves :: Applicative f => (b -> Box b) -> (k -> a -> f b) -> HashMap k a -> f (HashMap k b)
{-# INLINE traverseLeaves #-}
traverseLeaves settle f trie = go trie
  where
    go (Branch digits children) = fmap (branchOf digits) (traverse go (childrenOf digits children))
    go (Leaf code key x) = fmap (leaf code key . settle) (f key x)
    go (Clash code leaves) = fmap (clash code) (traverse go leaves)
    go Empty = pure Empty

branchOf :: Int -> [HashMap k v] -> HashMap k v
branchOf digits list = fill 0 list $! newItems (countOnes digits) Empty
  where
    fill !_ [] !target = Branch digits target
    fill at (!child : rest) target = fill (at + 1) rest $! writeItem target at child

-- | The entries of each hash.
groups :: HashMap k v -> [(Int, [(k, v)])]
groups trie = go trie []
  where
    go (Branch digits children) rest = foldr go rest (childrenOf digits children)
    go Empty rest = rest
    go one rest = (codeOf one, listOf (,) one) : rest

isWithin :: Eq k => (a -> b -> Bool) -> HashMap k a -> HashMap k b -> Bool
{-# INLINE isWithin #-}
isWithin related a b = foldRight (\code key x rest -> search code key b False (related x) && rest) True a

-- Instances

instance (Eq k, Eq v) => Eq (HashMap k v) where
  Branch these as == Branch those bs =
    these == those && and [slot as at == slot bs at | at <- [0 .. countOnes these - 1]]
  Leaf c k x == Leaf d l y = c == d && k == l && x == y
  a@(Clash _ as) == b@(Clash _ bs) = length as == length bs && isWithin (==) a b
  a == b = null a && null b

instance (Ord k, Ord v) => Ord (HashMap k v) where
  compare a b = compare (ranked a) (ranked b)
    where
      ranked trie =
        [(length entries > 1, fromIntegral code :: Word, length entries, sort entries) | (code, entries) <- groups trie]

instance (Hashable k, Hashable v) => Hashable (HashMap k v) where
  hashWithSalt start trie = foldl' step start (groups trie)
    where
      step salt (code, [(_, x)]) = hashWithSalt (mix salt code) x
      step salt (code, entries) = foldl' mix (mix salt code) (sort (map (hashWithSalt (mix salt code)) entries))

instance (Show k, Show v) => Show (HashMap k v) where
  showsPrec precedence trie = showParen (precedence > 10) (showString "fromList " . shows (listOf (,) trie))

instance (Eq k, Hashable k, Read k, Read v) => Read (HashMap k v) where
  readPrec = readApplied "fromList" (collect Box (\_ new _ -> Box new))
  readListPrec = readListPrecDefault

instance (NFData k, NFData v) => NFData (HashMap k v) where
  rnf trie = foldStrictly (\_ _ key x -> rnf key `seq` rnf x) () trie

instance (Eq k, Hashable k) => Semigroup (HashMap k v) where
  a <> b = unite (\_ x _ -> Box x) a b
  stimes = stimesIdempotentMonoid

instance (Eq k, Hashable k) => Monoid (HashMap k v) where
  mempty = Empty

instance Functor (HashMap k) where
  {-# INLINE fmap #-}
  fmap f trie = rebuild (\code key x -> Leaf code key (f x)) trie

instance Foldable (HashMap k) where
  {-# INLINE foldr #-}
  {-# INLINE foldl' #-}
  {-# INLINE toList #-}
  foldr f end trie = foldRight (\_ _ x rest -> f x rest) end trie
  foldl f start trie = foldl f start (toList trie)
  foldl' f start trie = foldStrictly (\acc _ _ x -> f acc x) start trie
  foldMap f trie = foldNested (\_ x -> f x) trie
  toList trie = listOf (\_ x -> x) trie
  null Empty = True
  null _ = False

-- | It brackets as the trie does, which shows in a sum of floating-point numbers.
foldNested :: Monoid m => (k -> v -> m) -> HashMap k v -> m
foldNested f (Branch digits children) = foldr1 (<>) (map (foldNested f) (childrenOf digits children))
foldNested f (Leaf _ key x) = f key x
foldNested f (Clash _ leaves) = foldr1 (<>) (map (foldNested f) leaves)
foldNested _ Empty = mempty

instance Traversable (HashMap k) where
  traverse f trie = traverseLeaves Box (\_ x -> f x) trie
