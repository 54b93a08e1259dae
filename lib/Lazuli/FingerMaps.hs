{-# LANGUAGE BangPatterns #-}

-- | Making a whole finger tree from another, or from a length. All but 'traverseItems' and 'refill' build a node only
-- when it is read.
module Lazuli.FingerMaps
  (mapItems, mapSharing, mirror, traverseItems, refill, copies, listShape, blocks, stretched) where

import Control.Applicative (liftA2, liftA3)
import Lazuli.Fingers

-- | Each item, with its position, becomes a node of the given weight. Each node is given its share of a value, which
-- the first function divides by a number of items.
expand :: Int -> (Int -> s -> (s, s)) -> (s -> a -> Node b) -> s -> Seq a -> Seq b
{-# INLINE expand #-}
expand scale divide f = tree
  where
    tree _ Nil = Nil
    tree s (Single a) = Single (node s a)
    tree s (Deep n front middle back) =
      let (first, later) = divide (digitWeight front) s
          (inner, final) = divide (size middle) later
       in Deep (n * scale) (digit first front) (tree inner middle) (digit final back)

    digit s (One a) = One (node s a)
    digit s (Two a b) = two node Two s a b
    digit s (Three a b c) = three node Three s a b c
    digit s (Four a b c d) = let (first, later) = divide (weight a) s in three node (Four (node first a)) later b c d

    node s (Item x) = f s x
    node s (Pair n a b) = two node (Pair (n * scale)) s a b
    node s (Triple n a b c) = three node (Triple (n * scale)) s a b c

    {-# INLINE two #-}
    {-# INLINE three #-}
    two new make s a b = let (first, later) = divide (weight a) s in make (new first a) (new later b)
    three new make s a b c = let (first, later) = divide (weight a) s in two new (make (new first a)) later b c

mapSharing :: (Int -> s -> (s, s)) -> (s -> a -> b) -> s -> Seq a -> Seq b
{-# INLINE mapSharing #-}
mapSharing divide f = expand 1 divide (\s x -> Item (f s x))

mapItems :: (Int -> a -> b) -> Seq a -> Seq b
mapItems f = mapSharing (\count i -> (i, i + count)) f 0

mapNode :: (a -> b) -> Node a -> Node b
mapNode f (Item x) = Item (f x)
mapNode f (Pair n a b) = Pair n (mapNode f a) (mapNode f b)
mapNode f (Triple n a b c) = Triple n (mapNode f a) (mapNode f b) (mapNode f c)

mirror :: Seq a -> Seq a
mirror Nil = Nil
mirror (Single a) = Single (mirrorNode a)
mirror (Deep n front middle back) = Deep n (digit back) (mirror middle) (digit front)
  where
    digit = digitOf . reverse . map mirrorNode . nodesOf

mirrorNode :: Node a -> Node a
mirrorNode (Pair n a b) = Pair n (mirrorNode b) (mirrorNode a)
mirrorNode (Triple n a b c) = Triple n (mirrorNode c) (mirrorNode b) (mirrorNode a)
mirrorNode item = item

traverseItems :: Applicative f => (a -> f b) -> Seq a -> f (Seq b)
{-# INLINE traverseItems #-}
traverseItems f = tree
  where
    tree Nil = pure Nil
    tree (Single a) = Single <$> node a
    tree (Deep n front middle back) = liftA3 (Deep n) (digit front) (tree middle) (digit back)

    digit (One a) = One <$> node a
    digit (Two a b) = liftA2 Two (node a) (node b)
    digit (Three a b c) = liftA3 Three (node a) (node b) (node c)
    digit (Four a b c d) = liftA3 Four (node a) (node b) (node c) <*> node d

    node (Item x) = Item <$> f x
    node (Pair n a b) = liftA2 (Pair n) (node a) (node b)
    node (Triple n a b c) = liftA3 (Triple n) (node a) (node b) (node c)

-- | Takes elements from a list, and builds its result at once.
newtype Supply x a = Supply ([x] -> Supplied x a)

data Supplied x a = Supplied [x] a

instance Functor (Supply x) where
  fmap f m = pure f <*> m

instance Applicative (Supply x) where
  {-# INLINE (<*>) #-}
  pure a = Supply (\xs -> Supplied xs a)
  Supply first <*> Supply second = Supply $ \xs -> case first xs of
    Supplied later f -> case second later of Supplied rest a -> Supplied rest $! f a

-- | The same shape with the items of a list, which has enough.
refill :: Seq a -> [b] -> Seq b
refill shape items = case traverseItems (\_ -> Supply (\(x : xs) -> Supplied xs x)) shape of
  Supply fill -> case fill items of Supplied _ filled -> filled

-- | They share their nodes, so the number may be vast.
copies :: Int -> Node a -> Seq a
copies n a
  | n <= 6 = fromNodes (replicate n a)
  | otherwise = deep (digit front) (copies ((n - front - back) `quot` 3) (triple a a a)) (digit back)
  where
    digit count = digitOf (replicate count a)
    front = if n `rem` 3 == 1 then 2 else 3
    back = if n `rem` 3 == 0 then 3 else 2

-- | As 'copies', in the shape of a sequence that is made from a list. A long one has full fronts, two levels at a time.
listShape :: Int -> Node a -> Seq a
listShape n a = if n < 16 then copies n a else level (level listShape) n a
  where
    level inside count node = case (count - 4) `quotRem` 3 of
      (inner, more) ->
        deep (Three node node node) (inside inner (triple node node node)) (digitOf (replicate (more + 1) node))

-- | A sequence of two or more items, mapped by the first function, by each of the inner ones, and by the last.
--
-- The sequence is folded up, level by level, into one node. The inner copies are that node, in the shape of their
-- functions. The outer two give the digits of each level, and what lies between those and the inner copies.
blocks :: (a -> b) -> Seq (a -> b) -> (a -> b) -> Seq a -> Seq b
blocks first inner final xs = assemble first inner final (size xs) plan
  where
    plan
      | size xs <= 3 = let items = map Item (foldrItems (:) [] xs) in Last items items items
      | (front, middle, back) <- padded xs = Level (spread front) (level front middle back) (spread back)
    level left Nil right = Last [right] [left, right] [left]
    level left (Single a) right = Last [a, right] [left, a, right] [left, a]
    level left (Deep _ front middle back) right =
      let (heads, wider) = trimFront (nodesOf front) middle
          (widest, tails) = trimBack wider (nodesOf back)
       in Level heads (level (joined (left : heads)) widest (joined (tails ++ [right]))) tails

-- | Each item, of two or more, so many times, which is at least seven. Equal nodes need only be counted.
stretched :: a -> Seq a -> a -> Int -> Seq a
stretched first inner final n = case padded (copies n item) of
  (front, middle, back) -> assemble (const first) (mapItems (const const) inner) (const final) n $
    Level (spread front) (level (triple item item item) front (size middle `quot` 3) back) (spread back)
  where
    item = Item ()
    level _ left 0 right = Last [right] (map mirrorNode [left, right]) [left]
    level a left 1 right = Last [right, a] (map mirrorNode [left, a, right]) [a, left]
    level a left count right =
      let heads = if count `rem` 3 == 2 then [a] else [a, a]
          tails = if count `rem` 3 == 1 then [a, a] else [a]
          later = (count - length heads - length tails) `quot` 3
       in Level heads (level (triple a a a) (joined (heads ++ [left])) later (joined (tails ++ [right]))) tails

-- | The digits of each level, and at the last the nodes that make up one inner copy.
data Plan a = Level [Node a] (Plan a) [Node a] | Last [Node a] [Node a] [Node a]

assemble :: (a -> b) -> Seq (a -> b) -> (a -> b) -> Int -> Plan a -> Seq b
assemble first inner final n = go
  where
    go (Level front later back) = around front (go later) back
    go (Last front parts back) =
      let whole = joined parts in around front (expand n (\_ s -> (s, s)) (\_ f -> mapNode f whole) () inner) back
    around front middle back = deep (digitOf (map (mapNode first) front)) middle (digitOf (map (mapNode final) back))

spread :: Node a -> [Node a]
spread = nodesOf . children

-- | Two or three nodes as one.
joined :: [Node a] -> Node a
joined = head . grouped

-- | These leave at most two nodes in a digit.
trimFront :: [Node a] -> Seq a -> ([Node a], Seq a)
trimFront nodes middle = case splitAt (length nodes - 2) nodes of
  (kept@(_ : _), moved) -> (kept, pushFront (joined moved) middle)
  _ -> (nodes, middle)

trimBack :: Seq a -> [Node a] -> (Seq a, [Node a])
trimBack middle (a : b : kept@(_ : _)) = (pushBack middle (pair a b), kept)
trimBack middle nodes = (middle, nodes)

-- | A sequence of four or more items, with a node of two or three of them at each end.
padded :: Seq a -> (Node a, Seq a, Node a)
padded ~(Deep _ front middle back) = case (front, popFront middle) of
  (One a, None) -> ends (a : nodesOf back)
  (One a, Some parent rest) -> withFirst (grouped (a : nodesOf (children parent))) rest
  _ -> withFirst (grouped (nodesOf front)) middle
  where
    ends nodes = case grouped nodes of ~[left, right] -> (left, Nil, right)
    withFirst ~(left : more) rest =
      let inside = foldr pushFront rest more
          withLast nodes others = (left, foldl pushBack others (init nodes), last nodes)
       in case (back, popBack inside) of
            (One a, None) -> ends (nodesOf (children left) ++ [a])
            (One a, Some parent others) -> withLast (grouped (nodesOf (children parent) ++ [a])) others
            _ -> withLast (grouped (nodesOf back)) inside
