{-# LANGUAGE BangPatterns #-}

-- | The structure of IntSet: a Patricia tree whose leaves hold 256 keys each.
--
-- No leaf is blank and no branch has an empty side, so equal sets have equal trees. A search's sets usually fit
-- in one leaf, so the commonest operations test for that inline before they call the general function.
module Lazuli.IntSet where

import Control.DeepSeq (NFData (..), rwhnf)
import Lazuli.Base (build)
import Lazuli.Bitmap
import qualified Lazuli.List as List
import Lazuli.Monad (Semigroup (..), stimesIdempotentMonoid)
import Lazuli.Ord (turn)
import Lazuli.Patricia
import Lazuli.Prim
import Lazuli.Read (readsApplied)

type Key = Int

-- | A leaf has its first possible key and the words of a 'Bitmap'.
data IntSet = Leaf !Int !Int !Int !Int !Int | Branch !Int !IntSet !IntSet | Empty
  deriving (Eq)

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

-- | Case analysis that presents a leaf's words as a Bitmap.
inspect :: IntSet -> r -> (Int -> Bitmap -> r) -> (Int -> IntSet -> IntSet -> r) -> r
{-# INLINE inspect #-}
inspect set onEmpty onLeaf onBranch = case set of
  Leaf base a b c d -> onLeaf base (Bitmap a b c d)
  Branch pivot left right -> onBranch pivot left right
  Empty -> onEmpty

singleton :: Int -> IntSet
singleton key = fullLeaf (baseOf key) (onlyBit key)

member :: Int -> IntSet -> Bool
{-# INLINE member #-}
member !key set = go set
  where
    go (Leaf base a b c d) = base == baseOf key && hasBit key (Bitmap a b c d)
    go (Branch pivot left right) = turn key pivot left right go
    go Empty = False

size :: IntSet -> Int
{-# INLINE size #-}
size set = inspect set 0 (\_ bits -> countBits bits) (\_ left right -> sizeOfBoth left right)

sizeOfBoth :: IntSet -> IntSet -> Int
{-# NOINLINE sizeOfBoth #-}
sizeOfBoth left right = size left + size right

insert, delete :: Int -> IntSet -> IntSet
insert !key set = inspect set (singleton key) onLeaf onBranch
  where
    onLeaf base bits
      | base == baseOf key = fullLeaf base (zipWords orInt bits (onlyBit key))
      | otherwise = link key (singleton key) base set
    onBranch pivot left right
      | not (covers pivot key) = link key (singleton key) pivot set
      | key < pivot = Branch pivot (insert key left) right
      | otherwise = Branch pivot left (insert key right)
delete !key set = inspect set Empty onLeaf onBranch
  where
    onLeaf base bits = if base == baseOf key then leaf base (zipWords andNot bits (onlyBit key)) else set
    onBranch pivot left right
      | key < pivot = branch pivot (delete key left) right
      | otherwise = branch pivot left (delete key right)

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
align halves apart s t = case (s, t) of
  (Leaf p _ _ _ _, Leaf q _ _ _ _) -> apart p q
  (Branch p l r, Leaf q _ _ _ _) -> underFirst p l r q
  (Leaf p _ _ _ _, Branch q l r) -> underSecond p q l r
  (Branch p l r, Branch q l' r')
    | p == q -> halves p l l' r r'
    | isWider p q -> underFirst p l r q
    | otherwise -> underSecond p q l' r'
  _ -> apart 0 1
  where
    underFirst p l r q
      | not (covers p q) = apart p q
      | q < p = halves p l t r Empty
      | otherwise = halves p l Empty r t
    underSecond p q l r
      | not (covers q p) = apart p q
      | p < q = halves q s l Empty r
      | otherwise = halves q Empty l s r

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
unionTrees s t = align (\ !p !l !l' !r !r' -> Branch p (union l l') (union r r')) (\p q -> link p s q t) s t
intersectTrees s t =
  align (\ !p !l !l' !r !r' -> branch p (intersection l l') $! intersection r r') (\_ _ -> Empty) s t
subtractTrees s t = align (\ !p !l !l' !r !r' -> branch p (difference l l') $! difference r r') (\_ _ -> s) s t

disjoint, isSubsetOf :: IntSet -> IntSet -> Bool
{-# INLINE disjoint #-}
{-# INLINE isSubsetOf #-}
disjoint s t = unlessEmpty True (\_ a b -> isBlank (zipWords andInt a b)) disjointTrees s t
isSubsetOf s t = unlessEmpty True (\_ a b -> isBlank (zipWords andNot a b)) isSubtreeOf s t

disjointTrees, isSubtreeOf :: IntSet -> IntSet -> Bool
{-# NOINLINE disjointTrees #-}
{-# NOINLINE isSubtreeOf #-}
disjointTrees s t = align (\_ !l !l' !r !r' -> disjoint l l' && disjoint r r') (\_ _ -> True) s t
isSubtreeOf s t = align (\_ !l !l' !r !r' -> isSubsetOf l l' && isSubsetOf r r') (\_ _ -> isEmpty s) s t

isEmpty :: IntSet -> Bool
isEmpty Empty = True
isEmpty _ = False

-- Order

-- | The keys below one, and those from it up.
keysBelow, keysFrom :: Int -> IntSet -> IntSet
keysBelow !key set = inspect set Empty onLeaf onBranch
  where
    onLeaf base bits
      | base == baseOf key = leaf base (zipWords andInt bits (bitsBelow key))
      | otherwise = if base < key then set else Empty
    onBranch pivot left right = if key < pivot then keysBelow key left else branch pivot left (keysBelow key right)
keysFrom !key set = inspect set Empty onLeaf onBranch
  where
    onLeaf base bits
      | base == baseOf key = leaf base (zipWords andNot bits (bitsBelow key))
      | otherwise = if base > key then set else Empty
    onBranch pivot left right = if key < pivot then branch pivot (keysFrom key left) right else keysFrom key right

lookupMin, lookupMax :: IntSet -> Maybe Int
{-# INLINE lookupMin #-}
{-# INLINE lookupMax #-}
lookupMin set = go set
  where
    go s = inspect s Nothing (\base bits -> Just $! base + lowestBit bits) (\_ left _ -> go left)
lookupMax set = go set
  where
    go s = inspect s Nothing (\base bits -> Just $! base + highestBit bits) (\_ _ right -> go right)

-- | A lazy right fold. It keeps its own stack of subtrees, so that a strict consumer fuses into a plain loop.
foldAscending :: (Int -> r -> r) -> r -> IntSet -> r
{-# INLINE foldAscending #-}
foldAscending f end set = descend set []
  where
    descend (Leaf base a b c d) later = walk base a b c d later
    descend (Branch _ left right) later = descend left (right : later)
    descend Empty _ = end

    walk !base !a !b !c !d later
      | a /= 0 = let !key = base + trailingZeros a in f key (walk base (andInt a (a - 1)) b c d later)
      | orInt b (orInt c d) /= 0 = walk (base + 64) b c d 0 later
      | next : rest <- later = descend next rest
      | otherwise = end

foldDescending :: (Int -> r -> r) -> r -> IntSet -> r
{-# INLINE foldDescending #-}
foldDescending f end set = descend set []
  where
    descend (Leaf base a b c d) later = walk (base + 192) d c b a later
    descend (Branch _ left right) later = descend right (left : later)
    descend Empty _ = end

    walk !base !d !c !b !a later
      | d /= 0 =
          let !top = 63 - leadingZeros d
              !key = base + top
           in f key (walk base (xorInt d (shiftLeft 1 top)) c b a later)
      | orInt c (orInt b a) /= 0 = walk (base - 64) c b a 0 later
      | next : rest <- later = descend next rest
      | otherwise = end

toAscList :: IntSet -> [Int]
{-# INLINE toAscList #-}
toAscList set = build (\cons nil -> foldAscending cons nil set)

-- | The order of the ascending lists, decided at the least key that is in only one of the sets.
instance Ord IntSet where
  compare s t = sameLeaves onLeaves (\_ _ -> onTrees) s t
    where
      onLeaves _ a b
        | isBlank differing = EQ
        | hasBit first a = if highestBit b > first then LT else GT
        | otherwise = if highestBit a > first then GT else LT
        where
          differing = zipWords xorInt a b
          first = lowestBit differing
      onTrees = case firstDifference s t of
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
  readsPrec = readsApplied "fromList" (List.foldl' (flip insert) Empty)

instance Semigroup IntSet where
  (<>) = union
  stimes = stimesIdempotentMonoid

instance Monoid IntSet where
  mempty = Empty

instance NFData IntSet where
  rnf = rwhnf
