{-# LANGUAGE BangPatterns #-}

-- | The structure of IntSet: a Patricia tree whose leaves hold 256 keys each.
--
-- No leaf is blank and no branch has an empty side. A search's sets usually fit in one leaf, so the commonest
-- operations test for that inline before they call the general function.
--
-- Scattered keys, such as packed states, would each take a leaf and a branch, which is ten words. So a small subtree of
-- them is packed: it is just its keys, in order. Equal sets may differ in which of their subtrees are packed.
module Lazuli.IntSet where

import Control.DeepSeq (NFData (..), rwhnf)
import Lazuli.Base (build, oneShot)
import Lazuli.Bitmap
import Lazuli.Monad (Semigroup (..), stimesIdempotentMonoid)
import Lazuli.Ord (turn)
import Lazuli.Patricia
import Lazuli.Prim
import Lazuli.Read (Read (..), readApplied, readListPrecDefault)
import Lazuli.Sorted

type Key = Int

-- | A leaf has its first possible key and the words of a 'Bitmap'. Packed keys have the pivot of the branch that they
-- stand for, so they never fit in one leaf.
data IntSet = Packed !Int !Sorted | Branch !Int !IntSet !IntSet | Leaf !Int !Int !Int !Int !Int | Empty

-- | With their header, as many words as the collector copies on its quick path.
mostPacked :: Int
{-# INLINE mostPacked #-}
mostPacked = 31

baseOf :: Int -> Int
{-# INLINE baseOf #-}
baseOf key = andInt key (-256)

fullLeaf, leaf :: Int -> Bitmap -> IntSet
{-# INLINE fullLeaf #-}
{-# INLINE leaf #-}
fullLeaf base (Bitmap a b c d) = Leaf base a b c d
leaf base bits = if isBlank bits then Empty else fullLeaf base bits

branch :: Int -> IntSet -> IntSet -> IntSet
{-# INLINE branch #-}
branch _ Empty right = right
branch _ left Empty = left
branch pivot left right = Branch pivot left right

-- | Joins two sets whose ranges are apart, given a key from each range.
link :: Int -> IntSet -> Int -> IntSet -> IntSet
link p a q b = if p < q then branch (pivotBetween p q) a b else branch (pivotBetween q p) b a

-- | The keys from one position up to a later one.
ofKeys :: Int -> Int -> Sorted -> IntSet
ofKeys !from !to !keys
  | baseOf least == baseOf greatest = fullLeaf (baseOf least) (gather (from + 1) (onlyBit least))
  | to - from <= mostPacked = Packed pivot (slice from to keys)
  | otherwise = let !middle = rankOf pivot keys in Branch pivot (ofKeys from middle keys) (ofKeys middle to keys)
  where
    !least = index64 keys from
    !greatest = index64 keys (to - 1)
    !pivot = pivotBetween least greatest
    gather !at !bits = if at == to then bits else gather (at + 1) (zipWords orInt bits (onlyBit (index64 keys at)))

-- | What is left of a packed set, given its keys and a bit for each that stays.
keeping :: IntSet -> Sorted -> Int -> IntSet
keeping !set !keys !positions
  | positions == everyPosition keys = set
  | positions == 0 = Empty
  | otherwise = ofKeys 0 (countOnes positions) (atPositions positions keys)

-- | The sides of the branch that packed keys stand for.
unpack :: Int -> Sorted -> (IntSet, IntSet)
{-# NOINLINE unpack #-}
unpack pivot keys =
  let !middle = rankOf pivot keys
      !left = ofKeys 0 middle keys
      !right = ofKeys middle (keyCount keys) keys
   in (left, right)

-- | Of a set that has a pivot.
sides :: IntSet -> (IntSet, IntSet)
{-# INLINE sides #-}
sides (Branch _ left right) = (left, right)
sides (Packed pivot keys) = unpack pivot keys
sides _ = (Empty, Empty)

-- | Case analysis that presents a leaf's words as a Bitmap.
inspect :: IntSet -> r -> (Int -> Bitmap -> r) -> (Int -> IntSet -> IntSet -> r) -> (Int -> Sorted -> r) -> r
{-# INLINE inspect #-}
inspect set onEmpty onLeaf onBranch onPacked = case set of
  Leaf base a b c d -> onLeaf base (Bitmap a b c d)
  Branch pivot left right -> onBranch pivot left right
  Packed pivot keys -> onPacked pivot keys
  Empty -> onEmpty

singleton :: Int -> IntSet
singleton key = fullLeaf (baseOf key) (onlyBit key)

member :: Int -> IntSet -> Bool
{-# INLINE member #-}
member !key set = go set
  where
    go (Leaf base a b c d) = base == baseOf key && hasBit key (Bitmap a b c d)
    go (Branch pivot left right) = turn key pivot left right go
    go (Packed _ keys) = hasKey key keys
    go Empty = False

size :: IntSet -> Int
{-# INLINE size #-}
size set = inspect set 0 (\_ bits -> countBits bits) (\_ left right -> sizeOfBoth left right) (const keyCount)

sizeOfBoth :: IntSet -> IntSet -> Int
{-# NOINLINE sizeOfBoth #-}
sizeOfBoth left right = size left + size right

-- | A search is far quicker than copying the path, and in many programs most keys are there already.
insert, delete :: Int -> IntSet -> IntSet
insert !key set = case set of
  Leaf base a b c d | base == baseOf key -> fullLeaf base (zipWords orInt (Bitmap a b c d) (onlyBit key))
  _ -> if member key set then set else insertNew key set
delete !key set = inspect set Empty onLeaf onBranch onPacked
  where
    onLeaf base bits = if base == baseOf key then leaf base (zipWords andNot bits (onlyBit key)) else set
    onBranch pivot left right
      | key < pivot = branch pivot (delete key left) right
      | otherwise = branch pivot left (delete key right)
    onPacked _ keys =
      let !at = rankOf key keys
       in if isAt at key keys then keeping set keys (everyPosition keys - shiftLeft 1 at) else set

insertNew :: Int -> IntSet -> IntSet
insertNew !key set = inspect set (singleton key) onLeaf onBranch onPacked
  where
    onLeaf base bits
      | base == baseOf key = fullLeaf base (zipWords orInt bits (onlyBit key))
      | otherwise = unionApart key (singleton key) base set
    onBranch pivot left right
      | not (covers pivot key) = link key (singleton key) pivot set
      | otherwise = turn key pivot left right $ \side ->
          let !new = insertNew key side in turn key pivot new left (\l -> turn key pivot right new (Branch pivot l))
    onPacked pivot keys
      | covers pivot key && keyCount keys < mostPacked = Packed pivot more
      | otherwise = ofKeys 0 (keyCount keys + 1) more
      where
        !more = insertAt (rankOf key keys) key keys

-- | The first keys are inserted. Later ones wait in a buffer, which grows with the set, and join it all at once.
fromKeys :: [Int] -> IntSet
{-# INLINE fromKeys #-}
fromKeys keys = let !none = newBytes 0 in foldr step absorb keys Empty (-128) none
  where
    {-# INLINE step #-}
    step !key next = oneShot $ \ !set -> oneShot $ \ !count -> oneShot $ \ !buffer ->
      if ltUnsigned count (keyCount buffer)
        then next set (count + 1) $! write64 buffer count key
        else
          let !more = insert key $! absorb set count buffer
           in if count < 0 then next more (count + 1) buffer else next more 0 $! newBytes (bufferBytes more)

bufferBytes :: IntSet -> Int
{-# NOINLINE bufferBytes #-}
bufferBytes set = 8 * min (256 + 2 * size set) (shiftLeft 1 20)

-- | Adds the first so many keys of a buffer, and leaves those in another order.
absorb :: IntSet -> Int -> Bytes -> IntSet
{-# INLINE absorb #-}
absorb !set !count !buffer = if count <= 0 then set else union set $! ofUnsorted 0 count buffer

-- | It divides the keys in place at each pivot, with no branch that depends on them.
ofUnsorted :: Int -> Int -> Bytes -> IntSet
{-# NOINLINE ofUnsorted #-}
ofUnsorted !from !to !buffer = if to - from <= mostPacked then oneByOne from Empty else measure from maxBound minBound
  where
    oneByOne !at !set = if at == to then set else oneByOne (at + 1) (insert (index64 buffer at) set)
    measure !at !least !greatest
      | at < to = let !key = index64 buffer at in measure (at + 1) (min least key) (max greatest key)
      | ltUnsigned (greatest - least) (64 * (to - from)) = ofDense (baseOf least) (baseOf greatest) from to buffer
      | otherwise = divide (pivotBetween least greatest) from from buffer
    divide !pivot !middle !at !keys
      | at == to = Branch pivot (ofUnsorted from middle keys) (ofUnsorted middle to keys)
      | otherwise =
          let !key = index64 keys at
              !moved = write64 keys at (index64 keys middle)
           in divide pivot (middle + fromEnum (key < pivot)) (at + 1) $! write64 moved middle key

-- | The same for keys that lie close, given their first and last leaves. It sets their bits in one long bitmap.
ofDense :: Int -> Int -> Int -> Int -> Bytes -> IntSet
ofDense !first !final !from !to !buffer = let !blank = newBytes (shiftRight (final - first) 3 + 32) in fill from blank
  where
    wordOf key = shiftRight (key - first) 6
    fill !at !bits
      | at == to = leaves first final bits
      | otherwise =
          let !key = index64 buffer at
              !word = orInt (index64 bits (wordOf key)) (shiftLeft 1 (andInt key 63))
           in fill (at + 1) $! write64 bits (wordOf key) word
    leaves !low !high !bits
      | low == high = let word i = index64 bits (wordOf low + i) in leaf low (Bitmap (word 0) (word 1) (word 2) (word 3))
      | otherwise = let !p = pivotBetween low high in branch p (leaves low (p - 256) bits) $! leaves p high bits

-- Two sets

-- | Handles two leaves with the same base, or else leaves the work to the last function.
sameLeaves :: (Int -> Bitmap -> Bitmap -> r) -> (IntSet -> IntSet -> r) -> IntSet -> IntSet -> r
{-# INLINE sameLeaves #-}
sameLeaves onLeaves general s t = case s of
  Leaf p a b c d | Leaf q a' b' c' d' <- t, p == q -> onLeaves p (Bitmap a b c d) (Bitmap a' b' c' d')
  _ -> general s t

-- | 'sameLeaves', unless the first set is empty. Past that test the second is sure to be needed, so the caller
-- need not make a thunk of it.
unlessEmpty :: r -> (Int -> Bitmap -> Bitmap -> r) -> (IntSet -> IntSet -> r) -> IntSet -> IntSet -> r
{-# INLINE unlessEmpty #-}
unlessEmpty ifEmpty _ _ Empty _ = ifEmpty
unlessEmpty _ onLeaves general s !t = sameLeaves onLeaves general s t

-- | One step of a walk over two sets that are not leaves with the same base. It calls the first function with a
-- pivot and both sets' parts on each side of it, or the second with a key from each range if the sets are apart.
align :: (Int -> IntSet -> IntSet -> IntSet -> IntSet -> r) -> (Int -> Int -> r) -> IntSet -> IntSet -> r
{-# INLINE align #-}
align halves apart s t = case s of
  Leaf p _ _ _ _ -> pivoted t (apart p) (underSecond p)
  _ -> pivoted s (apart 0) $ \p -> pivoted t (underFirst p) (both p)
  where
    {-# INLINE pivoted #-}
    pivoted set onLeaf onPivot =
      inspect set (apart 0 1) (\base _ -> onLeaf base) (\p _ _ -> onPivot p) (\p _ -> onPivot p)
    both p q
      | p == q, (l, r) <- sides s, (l', r') <- sides t = halves p l l' r r'
      | isWider p q = underFirst p q
      | otherwise = underSecond p q
    underFirst p q
      | covers p q, (l, r) <- sides s = if q < p then halves p l t r Empty else halves p l Empty r t
      | otherwise = apart p q
    underSecond p q
      | covers q p, (l, r) <- sides t = if p < q then halves q s l Empty r else halves q Empty l s r
      | otherwise = apart p q

union, intersection, difference :: IntSet -> IntSet -> IntSet
{-# INLINE union #-}
{-# INLINE intersection #-}
{-# INLINE difference #-}
union !s !t = sameLeaves (\base a b -> fullLeaf base (zipWords orInt a b)) unionTrees s t
intersection s t = unlessEmpty Empty (\base a b -> leaf base (zipWords andInt a b)) intersectTrees s t
difference s t = unlessEmpty Empty (\base a b -> leaf base (zipWords andNot a b)) subtractTrees s t

unionTrees, intersectTrees, subtractTrees :: IntSet -> IntSet -> IntSet
{-# NOINLINE unionTrees #-}
{-# NOINLINE intersectTrees #-}
{-# NOINLINE subtractTrees #-}
unionTrees (Branch p l r) (Branch q l' r') | p == q = Branch p (union l l') (union r r')
unionTrees s t | Just key <- onlyKey t = insert key s | Just key <- onlyKey s = insert key t
unionTrees (Packed _ xs) (Packed _ ys) = unionKeys xs ys
unionTrees (Packed _ xs) t | isSparse t = unionKeys xs (sparseKeys t)
unionTrees s (Packed _ ys) | isSparse s = unionKeys (sparseKeys s) ys
unionTrees s t = align (\ !p !l !l' !r !r' -> Branch p (union l l') (union r r')) (\p q -> unionApart p s q t) s t
intersectTrees s@(Packed _ keys) t = keeping s keys (positionsIn t keys)
intersectTrees s t@(Packed _ keys) = keeping t keys (positionsIn s keys)
intersectTrees s t =
  align (\ !p !l !l' !r !r' -> branch p (intersection l l') $! intersection r r') (\_ _ -> Empty) s t
subtractTrees s@(Packed _ keys) t = keeping s keys (everyPosition keys - positionsIn t keys)
subtractTrees s t = align (\ !p !l !l' !r !r' -> branch p (difference l l') $! difference r r') (\_ _ -> s) s t

-- | 'link', but for two sparse leaves that are far apart. Sets of small numbers stay bitmaps, which is quicker.
unionApart :: Int -> IntSet -> Int -> IntSet -> IntSet
unionApart !p !s !q !t
  | leUnsigned 4096 (xorInt p q) && isSparse s && isSparse t = unionKeys (sparseKeys s) (sparseKeys t)
  | otherwise = link p s q t

unionKeys :: Sorted -> Sorted -> IntSet
{-# NOINLINE unionKeys #-}
unionKeys xs ys = merging xs ys (ofKeys 0)

onlyKey :: IntSet -> Maybe Int
{-# INLINE onlyKey #-}
onlyKey set@Leaf {} | size set == 1 = lookupMin set
onlyKey _ = Nothing

-- | Whether it is a leaf that has few enough keys to be worth packing.
isSparse :: IntSet -> Bool
isSparse (Leaf _ a b c d) = countBits (Bitmap a b c d) <= 8
isSparse _ = False

sparseKeys :: IntSet -> Sorted
{-# NOINLINE sparseKeys #-}
sparseKeys set = let !blank = newBytes (8 * size set) in foldAscending step (\ !_ !keys -> keys) set 0 blank
  where
    step key next = oneShot $ \ !at -> oneShot $ \ !keys -> next (at + 1) $! write64 keys at key

-- | A bit for the position of each key that is in a set.
positionsIn :: IntSet -> Sorted -> Int
{-# NOINLINE positionsIn #-}
positionsIn !set !keys = go set 0 (keyCount keys)
  where
    go !s !from !to | from == to = 0 | otherwise = inspect s 0 (onLeaf from 0) onBranch (\_ -> shared from 0 0)
      where
        onBranch pivot left right =
          let !middle = max from (min to (rankOf pivot keys)) in go left from middle + go right middle to
        onLeaf !at !found !base !bits
          | at == to = found
          | otherwise =
              let !key = index64 keys at
               in onLeaf (at + 1) (note at (baseOf key == base && hasBit key bits) found) base bits
        shared !at !other !found !others
          | at < to && ltUnsigned other (keyCount others) =
              let !x = index64 keys at
                  !y = index64 others other
               in shared (at + fromEnum (x <= y)) (other + fromEnum (y <= x)) (note at (x == y) found) others
          | otherwise = found
    note at isFound found = orInt found (shiftLeft (fromEnum isFound) at)

disjoint, isSubsetOf :: IntSet -> IntSet -> Bool
{-# INLINE disjoint #-}
{-# INLINE isSubsetOf #-}
disjoint s t = unlessEmpty True (\_ a b -> isBlank (zipWords andInt a b)) disjointTrees s t
isSubsetOf s t = unlessEmpty True (\_ a b -> isBlank (zipWords andNot a b)) isSubtreeOf s t

disjointTrees, isSubtreeOf :: IntSet -> IntSet -> Bool
{-# NOINLINE disjointTrees #-}
{-# NOINLINE isSubtreeOf #-}
disjointTrees (Packed _ keys) t = positionsIn t keys == 0
disjointTrees s (Packed _ keys) = positionsIn s keys == 0
disjointTrees s t = align (\_ !l !l' !r !r' -> disjoint l l' && disjoint r r') (\_ _ -> True) s t
isSubtreeOf (Packed _ keys) t = positionsIn t keys == everyPosition keys
isSubtreeOf s t = align (\_ !l !l' !r !r' -> isSubsetOf l l' && isSubsetOf r r') (\_ _ -> isEmpty s) s t

isEmpty :: IntSet -> Bool
isEmpty Empty = True
isEmpty _ = False

-- | Sets whose union is wanted, as a binary counter: how many there were, the last union and the earlier ones. So a key
-- is copied once for each doubling, and not once for each set.
data Pile = Pile !Int !IntSet ![IntSet]

emptyPile :: Pile
{-# INLINE emptyPile #-}
emptyPile = Pile 1 Empty []

addToPile :: Pile -> IntSet -> Pile
{-# INLINE addToPile #-}
addToPile (Pile count top below) set = case set of
  Branch {} -> carry (count + 1) (count + 1) set (top : below)
  _ -> Pile count (union top set) below

carry :: Int -> Int -> IntSet -> [IntSet] -> Pile
{-# NOINLINE carry #-}
carry !count !bits !top (next : below) | even bits = carry count (shiftRight bits 1) (union next top) below
carry count _ top below = Pile count top below

collapse :: Pile -> IntSet
{-# INLINE collapse #-}
collapse (Pile _ top []) = top
collapse (Pile _ top below) = case carry 0 0 top below of Pile _ whole _ -> whole

-- | The test appears once, so that it can be inlined.
filterKeys :: (Int -> Bool) -> IntSet -> IntSet
{-# INLINE filterKeys #-}
filterKeys keep set = go set
  where
    go s = inspect s Empty onLeaf (\p l r -> branch p (go l) $! go r) onPacked
      where
        onPacked _ keys = keeping s keys (sift 0 (everyPosition keys))
        onLeaf base (Bitmap a b c d) =
          leaf base (Bitmap (sift base a) (sift (base + 64) b) (sift (base + 128) c) (sift (base + 192) d))
        sift start bits = each s start bits bits
    each !s !start !kept rest
      | rest == 0 = kept
      | keep $! keyAt (trailingZeros rest) = each s start kept (andInt rest (rest - 1))
      | otherwise = each s start (xorInt kept (andInt rest (negate rest))) (andInt rest (rest - 1))
      where
        keyAt at = case s of Packed _ keys -> index64 keys at; _ -> start + at

-- Order

-- | The keys below one, and those from it up.
keysBelow, keysFrom :: Int -> IntSet -> IntSet
keysBelow !key set = inspect set Empty onLeaf onBranch onPacked
  where
    onLeaf base bits
      | base == baseOf key = leaf base (zipWords andInt bits (bitsBelow key))
      | otherwise = if base < key then set else Empty
    onBranch pivot left right = if key < pivot then keysBelow key left else branch pivot left (keysBelow key right)
    onPacked _ keys = keeping set keys (shiftLeft 1 (rankOf key keys) - 1)
keysFrom !key set = inspect set Empty onLeaf onBranch onPacked
  where
    onLeaf base bits
      | base == baseOf key = leaf base (zipWords andNot bits (bitsBelow key))
      | otherwise = if base > key then set else Empty
    onBranch pivot left right = if key < pivot then branch pivot (keysFrom key left) right else keysFrom key right
    onPacked _ keys = keeping set keys (andInt (everyPosition keys) (shiftLeft (-1) (rankOf key keys)))

lookupMin, lookupMax :: IntSet -> Maybe Int
{-# INLINE lookupMin #-}
{-# INLINE lookupMax #-}
lookupMin set = go set
  where
    go s = inspect s Nothing (\base bits -> Just $! base + lowestBit bits) (\_ left _ -> go left) $
      \_ keys -> Just $! index64 keys 0
lookupMax set = go set
  where
    go s = inspect s Nothing (\base bits -> Just $! base + highestBit bits) (\_ _ right -> go right) $
      \_ keys -> Just $! index64 keys (keyCount keys - 1)

-- | The nearest key on one side. The descent remembers the nearest subtree that it has passed.
lastBelow, firstFrom :: Int -> IntSet -> Maybe Int
lastBelow !key whole = go Empty whole
  where
    go !passed (Branch pivot left right) = turn key pivot passed left (\next -> turn key pivot left right (go next))
    go passed (Packed _ keys) | !at <- rankOf key keys, at > 0 = Just $! index64 keys (at - 1)
    go passed set = lookupMax (case set of Leaf {} | found@Leaf {} <- keysBelow key set -> found; _ -> passed)
firstFrom !key whole = go Empty whole
  where
    go !passed (Branch pivot left right) = turn key pivot right passed (\next -> turn key pivot left right (go next))
    go passed (Packed _ keys) | !at <- rankOf key keys, at < keyCount keys = Just $! index64 keys at
    go passed set = lookupMin (case set of Leaf {} | found@Leaf {} <- keysFrom key set -> found; _ -> passed)

-- | What a fold has yet to visit: a subtree, or packed keys from a position on.
data Later = Subtree !IntSet !Later | Keys !Int !Sorted !Later | Finished

-- | A lazy right fold. It keeps its own stack of subtrees, so that a strict consumer fuses into a plain loop.
foldAscending :: (Int -> r -> r) -> r -> IntSet -> r
{-# INLINE foldAscending #-}
foldAscending f end set = descend set Finished
  where
    descend (Leaf base a b c d) !later = walk base a b c d later
    descend (Branch _ left right) later = descend left (Subtree right later)
    descend (Packed _ keys) later = pick 0 keys later
    descend Empty _ = end

    pick !at !keys !later =
      walk (index64 keys at) 1 0 0 0 (if at + 1 < keyCount keys then Keys (at + 1) keys later else later)

    walk !base !a !b !c !d !later
      | a /= 0 = let !key = base + trailingZeros a in f key (walk base (andInt a (a - 1)) b c d later)
      | orInt b (orInt c d) /= 0 = walk (base + 64) b c d 0 later
      | Subtree next rest <- later = descend next rest
      | Keys at keys rest <- later = pick at keys rest
      | otherwise = end

foldDescending :: (Int -> r -> r) -> r -> IntSet -> r
{-# INLINE foldDescending #-}
foldDescending f end set = descend set Finished
  where
    descend (Leaf base a b c d) !later = walk (base + 192) d c b a later
    descend (Branch _ left right) later = descend right (Subtree left later)
    descend (Packed _ keys) later = pick (keyCount keys - 1) keys later
    descend Empty _ = end

    pick !at !keys !later = walk (index64 keys at) 1 0 0 0 (if at > 0 then Keys (at - 1) keys later else later)

    walk !base !d !c !b !a !later
      | d /= 0 =
          let !top = 63 - leadingZeros d
              !key = base + top
           in f key (walk base (xorInt d (shiftLeft 1 top)) c b a later)
      | orInt c (orInt b a) /= 0 = walk (base - 64) c b a 0 later
      | Subtree next rest <- later = descend next rest
      | Keys at keys rest <- later = pick at keys rest
      | otherwise = end

toAscList :: IntSet -> [Int]
{-# INLINE toAscList #-}
toAscList set = build (\cons nil -> foldAscending cons nil set)

instance Eq IntSet where
  {-# INLINE (==) #-}
  s == t = sameLeaves (\_ a b -> isBlank (zipWords xorInt a b)) equalTrees s t

equalTrees :: IntSet -> IntSet -> Bool
{-# NOINLINE equalTrees #-}
equalTrees (Packed _ xs) (Packed _ ys) = compareKeys xs ys == EQ
equalTrees !s !t = align (\_ !l !l' !r !r' -> l == l' && r == r') (\_ _ -> isEmpty s && isEmpty t) s t

-- | The order of the ascending lists, decided at the least key that is in only one of the sets.
instance Ord IntSet where
  compare s t = sameLeaves onLeaves onTrees s t
    where
      onLeaves _ a b
        | isBlank differing = EQ
        | hasBit first a = if highestBit b > first then LT else GT
        | otherwise = if highestBit a > first then GT else LT
        where
          differing = zipWords xorInt a b
          first = lowestBit differing
      onTrees (Packed _ xs) (Packed _ ys) = compareKeys xs ys
      onTrees _ _ = case firstDifference s t of
        Nothing -> EQ
        Just key
          | member key s -> if lookupMax t > Just key then LT else GT
          | otherwise -> if lookupMax s > Just key then GT else LT

firstDifference :: IntSet -> IntSet -> Maybe Int
firstDifference s t = sameLeaves onLeaves (align onHalves onApart) s t
  where
    onLeaves base a b =
      let bits = zipWords xorInt a b in if isBlank bits then Nothing else Just $! base + lowestBit bits
    onHalves _ l l' r r' = maybe (firstDifference r r') Just (firstDifference l l')
    onApart p q = lookupMin (if isEmpty t || not (isEmpty s) && p < q then s else t)

instance Show IntSet where
  showsPrec precedence set = showParen (precedence > 10) (showString "fromList " . shows (toAscList set))

instance Read IntSet where
  readPrec = readApplied "fromList" fromKeys
  readListPrec = readListPrecDefault

instance Semigroup IntSet where
  (<>) = union
  stimes = stimesIdempotentMonoid

instance Monoid IntSet where
  mempty = Empty

instance NFData IntSet where
  rnf = rwhnf
