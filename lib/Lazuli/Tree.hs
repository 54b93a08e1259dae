{-# LANGUAGE BangPatterns #-}

-- | The algorithms on search trees that Data.Map, Data.Map.Strict and Data.Set share, and Map's instances.
--
-- A new value arrives in a Box or a Maybe, which is evaluated at once. A strict caller evaluates the value
-- before it fills the box, and a lazy one does not.
module Lazuli.Tree where

import Control.DeepSeq (NFData (..), deepseq)
import Data.Foldable (Foldable (..))
import Lazuli.Balance
import Lazuli.Base (Located, build, oneShot)
import qualified Lazuli.List as List
import Lazuli.Monad (Semigroup (..), liftA2, stimesIdempotentMonoid)
import Lazuli.Ord (steer, turn)
import Lazuli.Prim (Box (..), readItem)
import Lazuli.Read (Read (..), readApplied, readListPrecDefault)
import qualified Lazuli.TreeDraft as Draft

-- One key

search :: Ord k => k -> Map k a -> r -> (a -> r) -> r
{-# INLINE search #-}
search !key tree absent found = go tree
  where
    go (Node _ k x left right) = steer key k (found x) (\a b -> turn a b left right go)
    go Tip = absent

-- | Stores the first box's value if the key is new, and otherwise what the function makes of the old value.
upsert :: Ord k => k -> Box a -> (a -> Box a) -> Map k a -> Map k a
{-# INLINE upsert #-}
upsert !key fresh revise tree = go tree
  where
    go (Node n k x left right) = steer key k (case revise x of Box new -> Node n key new left right) $ \a b ->
      turn a b left right $ \ !side -> turn a b right left $ \other ->
        let !otherSize = n - 1 - size side
            !new = go side
         in if size new `outweighs` otherSize
              then if a < b then rotateRight k x new other else rotateLeft k x other new
              else turn a b new other (\l -> turn a b other new (Node (size new + otherSize + 1) k x l))
    go Tip = case fresh of Box new -> singleton key new

insert :: Ord k => k -> a -> Map k a -> Map k a
insert key x tree = upsert key (Box x) (\_ -> Box x) tree

-- | Like 'upsert', where Nothing means no entry. The function is given the stored key, which is kept.
change :: Ord k => k -> Maybe a -> (k -> a -> Maybe a) -> Map k a -> Map k a
{-# INLINE change #-}
change !key fresh revise tree = go tree
  where
    go (Node n k x left right) = case compare key k of
      LT -> reviseLeft go n k x left right
      GT -> reviseRight go n k x left right
      EQ -> maybe (append left right) (\new -> Node n k new left right) (revise k x)
    go Tip = maybe Tip (singleton key) fresh

delete :: Ord k => k -> Map k a -> Map k a
delete key tree = change key Nothing (\_ _ -> Nothing) tree

changeAt :: Located => (k -> a -> Maybe a) -> Int -> Map k a -> Map k a
changeAt revise !i (Node n key x left right) = case compare i (size left) of
  LT -> reviseLeft (changeAt revise i) n key x left right
  GT -> reviseRight (changeAt revise (i - size left - 1)) n key x left right
  EQ -> maybe (append left right) (\new -> Node n key new left right) (revise key x)
changeAt _ _ Tip = badPosition

badPosition, noEntry :: Located => a
{-# NOINLINE badPosition #-}
{-# NOINLINE noEntry #-}
badPosition = error "Map or Set: index out of range"
noEntry = error "Map or Set: an empty one has no least or greatest element"

-- | The nearest entry on one side of a key, or at it. The function says how that key compares with another.
nearest :: Ordering -> (k -> Ordering) -> Map k a -> Maybe (k, a)
{-# INLINE nearest #-}
nearest side order tree = go Tip tree
  where
    go !best t@(Node _ key _ left right) = case order key of
      LT -> go (if side == GT then t else best) left
      GT -> go (if side == LT then t else best) right
      EQ -> rootEntry t
    go best Tip = rootEntry best

rootEntry :: Map k a -> Maybe (k, a)
{-# INLINE rootEntry #-}
rootEntry (Node _ key x _ _) = Just (key, x)
rootEntry Tip = Nothing

-- Two trees

-- | The smaller keys, the node that holds the key or else Tip, and the larger keys.
data Parts k a = Parts !(Map k a) !(Map k a) !(Map k a)

splitAround :: Ord k => k -> Map k a -> Parts k a
splitAround _ Tip = Parts Tip Tip Tip
splitAround !key tree@(Node _ k x left right) = case compare key k of
  LT -> case splitAround key left of
    Parts lower at higher -> Parts lower at (link k x higher right)
  GT -> case splitAround key right of
    Parts lower at higher -> Parts (link k x left lower) at higher
  EQ -> Parts left tree right

unite :: Ord k => (k -> a -> a -> Box a) -> Map k a -> Map k a -> Map k a
{-# INLINE unite #-}
unite combine first second = go first second
  where
    go a Tip = a
    go a (Node 1 key y _ _) = change key (Just y) (\k x -> case combine k x y of Box new -> Just new) a
    go (Node 1 key x _ _) b = upsert key (Box x) (combine key x) b
    go Tip b = b
    go (Node _ key x left right) b = case splitAround key b of
      Parts lower at higher -> case (case at of Node _ _ y _ _ -> combine key x y; Tip -> Box x) of
        Box new -> link key new (go left lower) (go right higher)

union :: Ord k => Map k a -> Map k a -> Map k a
union a Tip = a
union a (Node 1 key y _ _) = search key a (insert key y a) (\_ -> a)
union (Node 1 key x _ _) b = insert key x b
union Tip b = b
union a@(Node _ key _ left right) b = case splitAround key b of
  Parts lower _ higher -> relink a (union left lower) (union right higher)

-- | Combines the values of shared keys, and applies a function to the subtrees that only one side has.
merge ::
  Ord k => (k -> a -> b -> Maybe c) -> (Map k a -> Map k c) -> (Map k b -> Map k c) -> Map k a -> Map k b -> Map k c
{-# INLINE merge #-}
merge combine onlyFirst onlySecond first second = go first second
  where
    go Tip b = onlySecond b
    go a Tip = onlyFirst a
    go (Node _ key x left right) b = case splitAround key b of
      Parts lower at higher ->
        let kept = case at of
              Node _ _ y _ _ -> combine key x y
              Tip -> snd <$> rootEntry (onlyFirst (singleton key x))
         in linkMaybe key kept (go left lower) (go right higher)

intersection, difference :: Ord k => Map k a -> Map k b -> Map k a
intersection Tip _ = Tip
intersection _ Tip = Tip
intersection a@(Node _ key _ left right) b = case splitAround key b of
  Parts lower at higher ->
    relink (if size at > 0 then a else Tip) (intersection left lower) (intersection right higher)
difference Tip _ = Tip
difference a Tip = a
difference a (Node _ key _ left right) = case splitAround key a of
  Parts lower _ higher ->
    let !before = difference lower left
        !after = difference higher right
     in if size before + size after == size a then a else append before after

disjoint :: Ord k => Map k a -> Map k b -> Bool
disjoint Tip _ = True
disjoint _ Tip = True
disjoint (Node 1 key _ _ _) b = search key b True (const False)
disjoint (Node _ key _ left right) b = case splitAround key b of
  Parts lower Tip higher -> disjoint left lower && disjoint right higher
  _ -> False

isSubmapOfBy :: Ord k => (a -> b -> Bool) -> Map k a -> Map k b -> Bool
{-# INLINE isSubmapOfBy #-}
isSubmapOfBy related first second = size first <= size second && go first second
  where
    go Tip _ = True
    go (Node 1 key x _ _) b = search key b False (related x)
    go (Node _ key x left right) b = case splitAround key b of
      Parts lower (Node _ _ y _ _) higher ->
        related x y && size left <= size lower && size right <= size higher && go left lower && go right higher
      _ -> False

-- | Tests a node before its subtrees, as GHC does where the order shows only in what is evaluated.
allFromRoot :: (k -> a -> Bool) -> Map k a -> Bool
{-# INLINE allFromRoot #-}
allFromRoot test tree = go tree
  where
    go (Node _ key x left right) = test key x && go left && go right
    go Tip = True

-- Every entry

mapBoxed :: (k -> a -> Box b) -> Map k a -> Map k b
{-# INLINE mapBoxed #-}
mapBoxed f tree = go tree
  where
    go (Node n key x left right) = case f key x of Box y -> Node n key y (go left) (go right)
    go Tip = Tip

mapMaybeWithKey :: (k -> a -> Maybe b) -> Map k a -> Map k b
{-# INLINE mapMaybeWithKey #-}
mapMaybeWithKey f tree = go tree
  where
    go (Node _ key x left right) = linkMaybe key (f key x) (go left) (go right)
    go Tip = Tip

filterWithKey :: (k -> a -> Bool) -> Map k a -> Map k a
{-# INLINE filterWithKey #-}
filterWithKey keep tree = go tree
  where
    go t@(Node _ key x left right) = relink (if keep key x then t else Tip) (go left) (go right)
    go Tip = Tip

-- | For a Set. A Map's parts keep none of its subtrees in GHC, and so have other shapes.
partitionKeys :: (k -> Bool) -> Map k a -> (Map k a, Map k a)
{-# INLINE partitionKeys #-}
partitionKeys keep tree = go tree
  where
    go t@(Node _ key _ left right) = case (go left, go right) of
      ((leftIn, leftOut), (rightIn, rightOut)) ->
        let !kept = keep key
            !inside = relink (if kept then t else Tip) leftIn rightIn
            !outside = relink (if kept then Tip else t) leftOut rightOut
         in (inside, outside)
    go Tip = (Tip, Tip)

foldMapWithKey :: Monoid r => (k -> a -> r) -> Map k a -> r
{-# INLINE foldMapWithKey #-}
foldMapWithKey f tree = go tree
  where
    go (Node 1 key x _ _) = f key x
    go (Node _ key x left right) = go left `mappend` (f key x `mappend` go right)
    go Tip = mempty

-- | Meets a node before its subtrees.
reduceFromRoot :: Located => String -> (a -> a -> a) -> Map k a -> a
{-# INLINE reduceFromRoot #-}
reduceFromRoot function combine tree = case tree of
  Node _ _ x left right -> go (go x left) right
  Tip -> List.reduce function combine []
  where
    go !best (Node _ _ x left right) = go (go (combine best x) left) right
    go best Tip = best

traverseBoxed :: Applicative f => (k -> a -> f (Box b)) -> Map k a -> f (Map k b)
{-# INLINE traverseBoxed #-}
traverseBoxed f tree = go tree
  where
    go (Node 1 key x _ _) = fmap (\(Box y) -> Node 1 key y Tip Tip) (f key x)
    go (Node n key x left right) = liftA2 (\l (Box y) -> Node n key y l) (go left) (f key x) <*> go right
    go Tip = pure Tip

mapKeysMonotonic :: (k -> j) -> Map k a -> Map j a
mapKeysMonotonic f (Node n key x left right) = Node n (f key) x (mapKeysMonotonic f left) (mapKeysMonotonic f right)
mapKeysMonotonic _ Tip = Tip

-- | Lazy right folds. They keep their own stack of nodes, so that a strict consumer fuses into a plain loop.
foldAscending, foldDescending :: (k -> a -> r -> r) -> r -> Map k a -> r
{-# INLINE foldAscending #-}
{-# INLINE foldDescending #-}
foldAscending f end tree = foldInOrder (\left _ -> left) (\_ right -> right) f end tree
foldDescending f end tree = foldInOrder (\_ right -> right) (\left _ -> left) f end tree

type Side k a = Map k a -> Map k a -> Map k a

foldInOrder :: Side k a -> Side k a -> (k -> a -> r -> r) -> r -> Map k a -> r
{-# INLINE foldInOrder #-}
foldInOrder before after f end tree = descend tree []
  where
    descend t@(Node _ _ _ left right) later = case before left right of
      Tip -> visit t later
      earlier -> descend earlier (t : later)
    descend Tip (t : later) = visit t later
    descend Tip [] = end

    visit (Node _ key x left right) later = let !next = after left right in f key x (descend next later)
    visit Tip _ = end

-- | Strict folds, which need no stack on the heap. As in GHC, the result for a subtree is evaluated only if the
-- function needs it.
foldStrictly, foldBackStrictly :: (r -> k -> a -> r) -> r -> Map k a -> r
{-# INLINE foldStrictly #-}
{-# INLINE foldBackStrictly #-}
foldStrictly f start tree = go start tree
  where
    go !acc (Node _ key x left right) = go (f (go acc left) key x) right
    go acc Tip = acc
foldBackStrictly f start tree = go start tree
  where
    go !acc (Node _ key x left right) = go (f (go acc right) key x) left
    go acc Tip = acc

toAscList :: Map k a -> [(k, a)]
{-# INLINE toAscList #-}
toAscList tree = build (\cons nil -> foldAscending (\key x -> cons (key, x)) nil tree)

elems :: Map k a -> [a]
{-# INLINE elems #-}
elems tree = build (\cons nil -> foldAscending (\_ x -> cons x) nil tree)

-- | Takes linear time for as long as the keys ascend.
fromEntries :: Ord k => (e -> (k, a)) -> [e] -> Map k a
{-# INLINE fromEntries #-}
fromEntries entry list = ascending Bottom list
  where
    ascending !stack [] = finish stack
    ascending stack rest@(e : es) = case entry e of
      (!key, x)
        | Push _ previous _ _ <- stack, previous >= key ->
            upsertAll Box (\_ new _ -> Box new) (finishEarly insert stack) (map entry rest)
        | otherwise -> ascending (push key x stack) es

-- | 'upsert' for each entry. The tree is a draft until it is so large that it may need to be spilled. Each use gets a
-- copy of this, so the work is in functions of its own.
upsertAll :: Ord k => (a -> Box a) -> (k -> a -> a -> Box a) -> Map k a -> [(k, a)] -> Map k a
{-# INLINE upsertAll #-}
upsertAll fresh revise start entries =
  let !small = if size start > Draft.mostNodes then Tip else start
      !links = Draft.linksOf small
      !keys = Draft.keysOf small
      !values = Draft.valuesOf small
   in foldr step end entries (if size start > Draft.mostNodes then start else Tip) links keys values
  where
    end !large !links !keys !values = if size large > 0 then large else Draft.finished links keys values

    {-# INLINE step #-}
    step entry next = oneShot $ \ !large -> oneShot $ \ !links -> oneShot $ \ !keys -> oneShot $ \ !values ->
      case entry of
        (!key, x) ->
          let !place = Draft.locate key links keys
              old | place > 0, Box y <- readItem values place = Just y
                  | size large > 0 = lookupLarge key large
                  | otherwise = Nothing
              store new
                | size large > 0 = let !larger = insert key new large in next larger links keys values
                | otherwise =
                    let !linked = if place > 0 then links else Draft.addLeaf place links
                        !at = if place > 0 then place else Draft.count linked
                        !ks = Draft.put keys at key
                        !vs = Draft.put values at new
                     in if Draft.count linked <= Draft.mostNodes then next Tip linked ks vs else leave linked ks vs
              leave linked ks vs =
                let !whole = Draft.finished linked ks vs
                    !noLinks = Draft.linksOf Tip
                    !noKeys = Draft.keysOf Tip
                    !noValues = Draft.valuesOf Tip
                 in next whole noLinks noKeys noValues
           in case maybe (fresh x) (revise key x) old of Box new -> store new

lookupLarge :: Ord k => k -> Map k a -> Maybe a
{-# NOINLINE lookupLarge #-}
lookupLarge key tree = search key tree Nothing Just

fromDistinctAscList :: [(k, a)] -> Map k a
{-# INLINE fromDistinctAscList #-}
fromDistinctAscList pairs = finish (List.foldl' (\stack (key, x) -> push key x stack) Bottom pairs)

-- | Walks two trees in step without making lists of them, until the function finds a difference.
compareEntries :: (k -> a -> k -> a -> Ordering) -> Map k a -> Map k a -> Ordering
{-# INLINE compareEntries #-}
compareEntries order first second = go (leftSpine first []) (leftSpine second [])
  where
    go (Node _ k x _ a : as) (Node _ j y _ b : bs) = order k x j y <> go (leftSpine a as) (leftSpine b bs)
    go as bs = compare (not (null as)) (not (null bs))

leftSpine :: Map k a -> [Map k a] -> [Map k a]
leftSpine t@(Node _ _ _ left _) !later = leftSpine left (t : later)
leftSpine Tip later = later

instance (Eq k, Eq a) => Eq (Map k a) where
  a == b = size a == size b && compareEntries (\k x j y -> if k == j && x == y then EQ else LT) a b == EQ

instance (Ord k, Ord a) => Ord (Map k a) where
  compare a b = compareEntries (\k x j y -> compare k j <> compare x y) a b

instance (Show k, Show a) => Show (Map k a) where
  showsPrec precedence tree = showParen (precedence > 10) (showString "fromList " . shows (toAscList tree))

instance (Ord k, Read k, Read a) => Read (Map k a) where
  readPrec = readApplied "fromList" (fromEntries id)
  readListPrec = readListPrecDefault

instance Ord k => Semigroup (Map k a) where
  (<>) = union
  stimes = stimesIdempotentMonoid

instance Ord k => Monoid (Map k a) where
  mempty = Tip
  mconcat = List.foldl' union Tip

instance Functor (Map k) where
  {-# INLINE fmap #-}
  fmap f tree = mapBoxed (\_ x -> Box (f x)) tree

instance Foldable (Map k) where
  {-# INLINE foldr #-}
  {-# INLINE foldl' #-}
  {-# INLINE toList #-}
  foldr f end tree = foldAscending (\_ -> f) end tree
  foldl f start tree = foldDescending (\_ x acc -> f acc x) start tree
  foldl' f start tree = foldStrictly (\acc _ x -> f acc x) start tree
  toList tree = elems tree
  foldMap f tree = foldMapWithKey (\_ -> f) tree
  maximum tree = reduceFromRoot "maximum" max tree
  minimum tree = reduceFromRoot "minimum" min tree
  foldr' f end tree = foldBackStrictly (\acc _ x -> f x acc) end tree
  elem wanted tree = not (allFromRoot (\_ x -> not (wanted == x)) tree)
  length = size
  null tree = size tree == 0

instance Traversable (Map k) where
  traverse f tree = traverseBoxed (\_ x -> Box <$> f x) tree

instance (NFData k, NFData a) => NFData (Map k a) where
  rnf (Node _ key x left right) = key `deepseq` x `deepseq` left `deepseq` rnf right
  rnf Tip = ()
