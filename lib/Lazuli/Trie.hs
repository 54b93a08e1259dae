{-# LANGUAGE BangPatterns #-}

-- | The algorithms that Data.IntMap and Data.IntMap.Strict share, and IntMap's instances.
-- Each function is the counterpart of its namesake in "Lazuli.Tree".
module Lazuli.Trie where

import Control.DeepSeq (NFData (..), deepseq)
import Data.Foldable (Foldable (..))
import Lazuli.Base (Located, build)
import qualified Lazuli.List as List
import Lazuli.Monad (Semigroup (..), liftA2, stimesIdempotentMonoid)
import Lazuli.Patricia (pivotBetween)
import Lazuli.Prim
import Lazuli.Radix
import Lazuli.Read (Read (..), readApplied, readListPrecDefault)

singleton :: Int -> a -> IntMap a
{-# INLINE singleton #-}
singleton key x = Leaf key x

size :: IntMap a -> Int
size trie = foldStrictly (\n _ _ -> n + 1) 0 trie

-- One key

search :: Int -> IntMap a -> r -> (a -> r) -> r
{-# INLINE search #-}
search !key trie absent found = go trie
  where
    go (Branch _ shift digits children) = go (childOf digits children (digitAt shift key))
    go (Leaf k x) | k == key = found x
    go _ = absent

upsert :: Int -> Box a -> (a -> Box a) -> IntMap a -> IntMap a
{-# INLINE upsert #-}
upsert key fresh revise trie = change key (unbox fresh) (\_ x -> unbox (revise x)) trie
  where
    unbox (Box x) = Just x

insert :: Int -> a -> IntMap a -> IntMap a
insert key x trie = upsert key (Box x) (\_ -> Box x) trie

change :: Int -> Maybe a -> (Int -> a -> Maybe a) -> IntMap a -> IntMap a
{-# INLINE change #-}
change !key fresh revise trie = go trie
  where
    go (Branch base shift digits children) | baseAt shift key == base =
      let !digit = digitAt shift key
       in withChild base shift digits children digit $! go (childOf digits children digit)
    go (Leaf k x) | k == key = maybe Tip (Leaf key) (revise key x)
    go other = maybe other (\new -> link key new other) fresh

delete :: Int -> IntMap a -> IntMap a
delete key trie = search key trie trie (\_ -> change key Nothing (\_ _ -> Nothing) trie)

noEntry :: Located => a
{-# NOINLINE noEntry #-}
noEntry = error "IntMap: an empty map has no least or greatest element"

least, greatest :: IntMap a -> r -> (Int -> a -> r) -> r
{-# INLINE least #-}
{-# INLINE greatest #-}
least trie absent found = go trie
  where
    go (Branch _ _ _ children) = go (slot children 0)
    go (Leaf key x) = found key x
    go Tip = absent
greatest trie absent found = go trie
  where
    go (Branch _ _ digits children) = go (slot children (countOnes digits - 1))
    go (Leaf key x) = found key x
    go Tip = absent

deleteMin, deleteMax :: IntMap a -> IntMap a
deleteMin (Branch base shift digits children) =
  withChild base shift digits children (trailingZeros digits) (deleteMin (slot children 0))
deleteMin _ = Tip
deleteMax (Branch base shift digits children) =
  withChild base shift digits children (63 - leadingZeros digits) (deleteMax (slot children (countOnes digits - 1)))
deleteMax _ = Tip

-- | The least and the greatest key that a digit's child could hold.
firstKey, lastKey :: Int -> Int -> Int -> Int
firstKey base shift digit = base + shiftLeft digit shift
lastKey base shift digit = firstKey base shift (digit + 1) - 1

-- | The nearest entry on one side of a key, or at it. The descent remembers the nearest subtree that it has passed.
atMost, atLeast :: Int -> IntMap a -> Maybe (Int, a)
atMost !key trie = go Tip trie
  where
    go !passed branch@(Branch base shift digits children)
      | baseAt shift key /= base = end (if key < base then passed else branch)
      | otherwise =
          let !digit = digitAt shift key
              !at = slotOf digits digit
           in go (if at > 0 then slot children (at - 1) else passed) (childOf digits children digit)
    go passed (Leaf k x) | k <= key = Just (k, x)
    go passed _ = end passed
    end subtree = greatest subtree Nothing (curry Just)
atLeast !key trie = go Tip trie
  where
    go !passed branch@(Branch base shift digits children)
      | baseAt shift key /= base = end (if key < base then branch else passed)
      | otherwise =
          let !digit = digitAt shift key
              !at = slotOf digits (digit + 1)
           in go (if at < countOnes digits then slot children at else passed) (childOf digits children digit)
    go passed (Leaf k x) | k >= key = Just (k, x)
    go passed _ = end passed
    end subtree = least subtree Nothing (curry Just)

-- | The entries whose keys pass a test that holds for a prefix of all Ints, and the others.
spanKeys :: (Int -> Bool) -> IntMap a -> (IntMap a, IntMap a)
spanKeys test trie = let !lower = keep True trie; !higher = keep False trie in (lower, higher)
  where
    keep wanted (Branch base shift digits children) = assemble base shift digits $ \digit ->
      let child = childOf digits children digit
       in case (test (firstKey base shift digit) == wanted, test (lastKey base shift digit) == wanted) of
            (True, True) -> child
            (False, False) -> Tip
            _ -> keep wanted child
    keep wanted leaf@(Leaf key _) | test key == wanted = leaf
    keep _ _ = Tip

-- Two maps

merge ::
  (Int -> a -> b -> Maybe c) -> (IntMap a -> IntMap c) -> (IntMap b -> IntMap c) -> IntMap a -> IntMap b -> IntMap c
{-# INLINE merge #-}
merge combine onlyFirst onlySecond first second = go first second
  where
    go Tip t = onlySecond t
    go s Tip = onlyFirst s
    go (Leaf p x) (Leaf q y) | p == q = maybe Tip (Leaf p) (combine p x y)
    go s t =
      let !shift = shiftOf s `max` shiftOf t `max` splitShift (keyOf s) (keyOf t)
          !inFirst = digitsAt shift s
          !inSecond = digitsAt shift t
       in assemble (baseAt shift (keyOf s)) shift (orInt inFirst inSecond) $ \digit ->
            go (childAt shift inFirst s digit) $! childAt shift inSecond t digit

shiftOf :: IntMap a -> Int
shiftOf (Branch _ shift _ _) = shift
shiftOf _ = 0

-- | A tree seen as a branch at its own digit or a higher one, where it is the only child.
digitsAt :: Int -> IntMap a -> Int
digitsAt shift (Branch _ own digits _) | own == shift = digits
digitsAt shift trie = bitOf (digitAt shift (keyOf trie))

childAt :: Int -> Int -> IntMap a -> Int -> IntMap a
{-# INLINE childAt #-}
childAt shift digits (Branch _ own _ children) digit | own == shift = childOf digits children digit
childAt _ digits trie digit = if hasDigit digits digit then trie else Tip

unite :: (Int -> a -> a -> Box a) -> IntMap a -> IntMap a -> IntMap a
{-# INLINE unite #-}
unite combine a b = merge (\key x y -> case combine key x y of Box z -> Just z) id id a b

union :: IntMap a -> IntMap a -> IntMap a
union a b = unite (\_ x _ -> Box x) a b

intersection, difference :: IntMap a -> IntMap b -> IntMap a
intersection a b = merge (\_ x _ -> Just x) (const Tip) (const Tip) a b
difference a b = merge (\_ _ _ -> Nothing) id (const Tip) a b

disjoint :: IntMap a -> IntMap b -> Bool
disjoint a b = null (intersection a b)

isSubmapOfBy :: (a -> b -> Bool) -> IntMap a -> IntMap b -> Bool
{-# INLINE isSubmapOfBy #-}
isSubmapOfBy related a b =
  allUnsigned (\key _ -> search key b False (const True)) a && allUnsigned (\key x -> search key b False (related x)) a

-- | Tests the negative keys last, as GHC does where the order shows only in what is evaluated.
allUnsigned :: (Int -> a -> Bool) -> IntMap a -> Bool
{-# INLINE allUnsigned #-}
allUnsigned test trie = go trie
  where
    go branch@(Branch _ _ _ children) = all (go . slot children) (unsignedSlots branch)
    go (Leaf key x) = test key x
    go Tip = True

-- | The slots of a branch, with those of negative keys last.
unsignedSlots :: IntMap a -> [Int]
{-# INLINE unsignedSlots #-}
unsignedSlots (Branch _ shift digits _) = [if at < count then at else at - count | at <- [first .. first + count - 1]]
  where
    !count = countOnes digits
    !first = if shift + digitBits == 64 then slotOf digits (digitAt shift 0) else 0
unsignedSlots _ = []

-- Every entry

mapBoxed :: (Int -> a -> Box b) -> IntMap a -> IntMap b
{-# INLINE mapBoxed #-}
mapBoxed f trie = mapMaybeWithKey (\key x -> case f key x of Box y -> Just y) trie

mapMaybeWithKey :: (Int -> a -> Maybe b) -> IntMap a -> IntMap b
{-# INLINE mapMaybeWithKey #-}
mapMaybeWithKey f trie = go trie
  where
    go (Branch base shift digits children) = assemble base shift digits (go . slot children . slotOf digits)
    go (Leaf key x) = maybe Tip (Leaf key) (f key x)
    go Tip = Tip

traverseBoxed :: Applicative f => (Int -> a -> f (Box b)) -> IntMap a -> f (IntMap b)
{-# INLINE traverseBoxed #-}
traverseBoxed f trie = go trie
  where
    go (Branch base shift digits children) =
      let rebuild new = assemble base shift digits ((new !!) . slotOf digits)
       in fmap (rebuild . ($ [])) (byHalves (liftA2 (.)) (fmap (:) . go) digits children)
    go (Leaf key x) = fmap (\(Box y) -> Leaf key y) (f key x)
    go Tip = pure Tip

foldMapWithKey :: Monoid r => (Int -> a -> r) -> IntMap a -> r
{-# INLINE foldMapWithKey #-}
foldMapWithKey f trie = go trie
  where
    go (Branch _ _ digits children) = byHalves mappend go digits children
    go (Leaf key x) = f key x
    go Tip = mempty

-- | Combines a branch's children. It brackets as a binary tree of the keys' bits would, which is what GHC has.
byHalves :: (r -> r -> r) -> (IntMap a -> r) -> Int -> Items (IntMap a) -> r
{-# INLINE byHalves #-}
byHalves combine f digits children = halves digits
  where
    halves !part
      | low == high = f (slot children (slotOf digits low))
      | otherwise = halves below `combine` halves (part - below)
      where
        low = trailingZeros part
        high = 63 - leadingZeros part
        below = andInt part (bitOf (pivotBetween low high) - 1)

childList :: Int -> Items (IntMap a) -> [IntMap a]
{-# INLINE childList #-}
childList digits children = map (slot children) [0 .. countOnes digits - 1]

foldAscending, foldDescending :: (Int -> a -> r -> r) -> r -> IntMap a -> r
{-# INLINE foldAscending #-}
{-# INLINE foldDescending #-}
foldAscending f end trie = foldInOrder 1 f end trie
foldDescending f end trie = foldInOrder (-1) f end trie

-- | Branches that a fold has yet to finish: the children, the next slot and how many are left.
data Pending a = Pending !(Items (IntMap a)) !Int !Int !(Pending a) | Finished

foldInOrder :: Int -> (Int -> a -> r -> r) -> r -> IntMap a -> r
{-# INLINE foldInOrder #-}
foldInOrder step f end trie = case trie of
  Tip -> end
  _ -> let !root = newItems 1 trie in walk root 0 1 Finished
  where
    walk !children !at !left !later
      | left == 0 = case later of
          Pending others next count rest -> walk others next count rest
          Finished -> end
      | otherwise = case slot children at of
          Leaf key x -> f key x (walk children (at + step) (left - 1) later)
          Branch _ _ digits inner ->
            let !count = countOnes digits
             in walk inner (if step > 0 then 0 else count - 1) count (Pending children (at + step) (left - 1) later)
          Tip -> end

foldStrictly :: (r -> Int -> a -> r) -> r -> IntMap a -> r
{-# INLINE foldStrictly #-}
foldStrictly f start trie = List.foldl' (\acc (key, x) -> f acc key x) start (toAscList trie)

toAscList :: IntMap a -> [(Int, a)]
{-# INLINE toAscList #-}
toAscList trie = build (\cons nil -> foldAscending (\key x -> cons (key, x)) nil trie)

elems :: IntMap a -> [a]
{-# INLINE elems #-}
elems trie = build (\cons nil -> foldAscending (\_ x -> cons x) nil trie)

-- | Takes linear time for as long as the keys ascend.
fromEntries :: (e -> (Int, a)) -> [e] -> IntMap a
{-# INLINE fromEntries #-}
fromEntries _ [] = Tip
fromEntries entry (first : others) = case entry first of (key, x) -> ascending Bottom key x others
  where
    ascending !stack !key x [] = finish (Leaf key x) stack
    ascending stack key x rest@(e : es) = case entry e of
      (next, y)
        | key < next -> ascending (push (splitShift key next) (Leaf key x) stack) next y es
        | otherwise -> List.foldl' add (finish (Leaf key x) stack) rest
    add trie e = case entry e of (key, x) -> insert key x trie

-- | Whether two maps have the same keys, and values that pass a test.
inStep :: (a -> a -> Bool) -> IntMap a -> IntMap a -> Bool
{-# INLINE inStep #-}
inStep related first second = go first second
  where
    go branch@(Branch p s digits as) (Branch q t digits' bs) =
      p == q && s == t && digits == digits' && and [go (slot as i) (slot bs i) | i <- unsignedSlots branch]
    go (Leaf p x) (Leaf q y) = p == q && related x y
    go Tip Tip = True
    go _ _ = False

-- No value is evaluated unless all the keys agree.
instance Eq a => Eq (IntMap a) where
  a == b = inStep (\_ _ -> True) a b && inStep (==) a b

instance Ord a => Ord (IntMap a) where
  compare a b = compare (toAscList a) (toAscList b)

instance Show a => Show (IntMap a) where
  showsPrec precedence trie = showParen (precedence > 10) (showString "fromList " . shows (toAscList trie))

instance Read a => Read (IntMap a) where
  readPrec = readApplied "fromList" (fromEntries id)
  readListPrec = readListPrecDefault

instance Semigroup (IntMap a) where
  (<>) = union
  stimes = stimesIdempotentMonoid

instance Monoid (IntMap a) where
  mempty = Tip

instance Functor IntMap where
  {-# INLINE fmap #-}
  fmap f trie = mapBoxed (\_ x -> Box (f x)) trie

instance Foldable IntMap where
  {-# INLINE foldr #-}
  {-# INLINE foldl' #-}
  {-# INLINE toList #-}
  foldr f end trie = foldAscending (\_ -> f) end trie
  foldl f start trie = foldDescending (\_ x acc -> f acc x) start trie
  foldl' f start trie = foldStrictly (\acc _ x -> f acc x) start trie
  toList trie = elems trie
  foldMap f trie = foldMapWithKey (\_ -> f) trie
  maximum trie = List.maximum (elems trie)
  minimum trie = List.minimum (elems trie)
  elem wanted trie = not (allUnsigned (\_ x -> not (wanted == x)) trie)
  length = size
  null Tip = True
  null _ = False

instance Traversable IntMap where
  traverse f trie = traverseBoxed (\_ x -> Box <$> f x) trie

instance NFData a => NFData (IntMap a) where
  rnf trie = foldr deepseq () trie
