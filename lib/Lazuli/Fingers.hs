{-# LANGUAGE BangPatterns #-}

-- | The finger tree behind Data.Sequence (Hinze and Paterson 2006), counted by size.
--
-- The nodes of one level are all equally deep, and the middle's are one deeper. The types do not say so, since
-- polymorphic recursion would pass dictionaries. A node's children may be unevaluated, so that a vast sequence is
-- built only where it is read.
--
-- Each operation gives the very shape that GHC's containers 0.6.4.1 gives, since the shape shows in how 'foldMap'
-- brackets. tests/programs/library/seq_shapes.hs compares them.
module Lazuli.Fingers where

import Data.List (foldl')
import Lazuli.Prim (Box (..))

data Node a = Item a | Pair !Int (Node a) (Node a) | Triple !Int (Node a) (Node a) (Node a)

data Digit a
  = One !(Node a)
  | Two !(Node a) !(Node a)
  | Three !(Node a) !(Node a) !(Node a)
  | Four !(Node a) !(Node a) !(Node a) !(Node a)

data Seq a = Nil | Single !(Node a) | Deep !Int !(Digit a) !(Seq a) !(Digit a)

data View a = None | Some !(Node a) !(Seq a)

weight :: Node a -> Int
{-# INLINE weight #-}
weight (Item _) = 1
weight (Pair n _ _) = n
weight (Triple n _ _ _) = n

size :: Seq a -> Int
{-# INLINE size #-}
size Nil = 0
size (Single a) = weight a
size (Deep n _ _ _) = n

foldDigit :: (Node a -> b -> b) -> b -> Digit a -> b
{-# INLINE foldDigit #-}
foldDigit f end (One a) = f a end
foldDigit f end (Two a b) = f a (f b end)
foldDigit f end (Three a b c) = f a (f b (f c end))
foldDigit f end (Four a b c d) = f a (f b (f c (f d end)))

digitWeight :: Digit a -> Int
digitWeight = foldDigit (\a n -> weight a + n) 0

nodesOf :: Digit a -> [Node a]
nodesOf = foldDigit (:) []

digitOf :: [Node a] -> Digit a
digitOf [a] = One a
digitOf [a, b] = Two a b
digitOf [a, b, c] = Three a b c
digitOf ~[a, b, c, d] = Four a b c d

pair :: Node a -> Node a -> Node a
pair a b = Pair (weight a + weight b) a b

-- | Two or more nodes in threes, and then in twos if that leaves none alone.
grouped :: [Node a] -> [Node a]
grouped [a, b] = [pair a b]
grouped [a, b, c, d] = [pair a b, pair c d]
grouped (a : b : c : more) = triple a b c : grouped more
grouped _ = []

deep :: Digit a -> Seq a -> Digit a -> Seq a
deep front middle back = Deep (digitWeight front + size middle + digitWeight back) front middle back

triple :: Node a -> Node a -> Node a -> Node a
triple a b c = Triple (weight a + weight b + weight c) a b c

children :: Node a -> Digit a
children (Pair _ a b) = Two a b
children (Triple _ a b c) = Three a b c
children item = One item

-- | Up to six, of which the front has the larger half.
fromNodes :: [Node a] -> Seq a
fromNodes [] = Nil
fromNodes [a] = Single a
fromNodes nodes = case splitAt ((length nodes + 1) `quot` 2) nodes of
  (front, back) -> deep (digitOf front) Nil (digitOf back)

pushFront :: Node a -> Seq a -> Seq a
pushFront !x Nil = Single x
pushFront x (Single a) = Deep (weight x + weight a) (One x) Nil (One a)
pushFront x (Deep n front middle back) = case front of
  One a -> Deep total (Two x a) middle back
  Two a b -> Deep total (Three x a b) middle back
  Three a b c -> Deep total (Four x a b c) middle back
  Four a b c d -> Deep total (Two x a) (pushFront (triple b c d) middle) back
  where
    total = weight x + n

pushBack :: Seq a -> Node a -> Seq a
pushBack Nil !x = Single x
pushBack (Single a) x = Deep (weight a + weight x) (One a) Nil (One x)
pushBack (Deep n front middle back) x = case back of
  One a -> Deep total front middle (Two a x)
  Two a b -> Deep total front middle (Three a b x)
  Three a b c -> Deep total front middle (Four a b c x)
  Four a b c d -> Deep total front (pushBack middle (triple a b c)) (Two d x)
  where
    total = n + weight x

popFront, popBack :: Seq a -> View a
{-# INLINE popFront #-}
{-# INLINE popBack #-}
popFront Nil = None
popFront (Single a) = Some a Nil
popFront (Deep n front middle back) = case front of
  One a -> Some a (withoutFront middle back)
  Two a b -> Some a (Deep (n - weight a) (One b) middle back)
  Three a b c -> Some a (Deep (n - weight a) (Two b c) middle back)
  Four a b c d -> Some a (Deep (n - weight a) (Three b c d) middle back)
popBack Nil = None
popBack (Single a) = Some a Nil
popBack (Deep n front middle back) = case back of
  One a -> Some a (withoutBack front middle)
  Two a b -> Some b (Deep (n - weight b) front middle (One a))
  Three a b c -> Some c (Deep (n - weight c) front middle (Two a b))
  Four a b c d -> Some d (Deep (n - weight d) front middle (Three a b c))

withoutFront :: Seq a -> Digit a -> Seq a
{-# NOINLINE withoutFront #-}
withoutFront middle back = case popFront middle of
  None -> fromNodes (nodesOf back)
  Some a rest -> Deep (size middle + digitWeight back) (children a) rest back

withoutBack :: Digit a -> Seq a -> Seq a
{-# NOINLINE withoutBack #-}
withoutBack front middle = case popBack middle of
  None -> fromNodes (nodesOf front)
  Some a rest -> Deep (digitWeight front + size middle) front rest (children a)

append :: Seq a -> Seq a -> Seq a
append left right = glue left [] right

glue :: Seq a -> [Node a] -> Seq a -> Seq a
glue Nil between right = foldr pushFront right between
glue left between Nil = foldl' pushBack left between
glue (Single a) between right = pushFront a (foldr pushFront right between)
glue left between (Single a) = pushBack (foldl' pushBack left between) a
glue (Deep m front left inner) between (Deep n outer right back) =
  Deep (m + sum (map weight between) + n) front (glue left (grouped (foldDigit (:) rest inner)) right) back
  where
    rest = between ++ nodesOf outer

-- | The position is in range.
itemAt :: Int -> Seq a -> Box a
{-# INLINE itemAt #-}
itemAt !i (Deep n front middle back)
  | i < width front = itemOf (pick i front)
  | i >= n - width back = itemOf (pick (i - n + width back) back)
  | otherwise = inTree (i - width front) middle
  where
    -- The outermost nodes are items, so they need not be weighed.
    width = foldDigit (\_ count -> count + 1) 0
    itemOf (Item x) = Box x
    itemOf node = inNode 0 node
itemAt i short = inTree i short

pick :: Int -> Digit a -> Node a
pick !_ (One a) = a
pick i (Two a b) = if i == 0 then a else b
pick i (Three a b c) = if i == 0 then a else if i == 1 then b else c
pick i (Four a b c d) = if i < 2 then (if i == 0 then a else b) else if i == 2 then c else d

inTree :: Int -> Seq a -> Box a
inTree !i (Deep _ front middle back)
  | i < inFront = inDigit i front
  | j < 0 = inTree (i - inFront) middle
  | otherwise = inDigit j back
  where
    inFront = digitWeight front
    j = i - inFront - size middle
inTree i (Single a) = inNode i a
inTree _ Nil = error "Data.Sequence: item of nothing"

inDigit :: Int -> Digit a -> Box a
inDigit !i digit = case digit of
  One a -> inNode i a
  Two a b -> inTwo i a b
  Three a b c -> inThree i a b c
  Four a b c d -> if i < weight a then inNode i a else inThree (i - weight a) b c d

inNode :: Int -> Node a -> Box a
inNode !_ (Item x) = Box x
inNode i (Pair _ a b) = inTwo i a b
inNode i (Triple _ a b c) = inThree i a b c

inTwo :: Int -> Node a -> Node a -> Box a
{-# INLINE inTwo #-}
inTwo i a b = if i < weight a then inNode i a else inNode (i - weight a) b

inThree :: Int -> Node a -> Node a -> Node a -> Box a
{-# INLINE inThree #-}
inThree i a b c = if i < weight a then inNode i a else inTwo (i - weight a) b c

-- | In dictionary order. Most comparisons end early, so the first items are found without making lists.
compareItems :: (a -> a -> Ordering) -> Seq a -> Seq a -> Ordering
{-# INLINE compareItems #-}
compareItems order a b = first 0
  where
    !common = min (size a) (size b)
    first i
      | i == common = compare (size a) (size b)
      | i == 32 = later (drop i (foldrItems (:) [] a)) (drop i (foldrItems (:) [] b))
      | Box x <- itemAt i a, Box y <- itemAt i b = order x y <> first (i + 1)
    later (x : xs) (y : ys) = order x y <> later xs ys
    later _ _ = compare (size a) (size b)

-- | The position is in range.
alterAt :: (a -> Box a) -> Int -> Seq a -> Seq a
alterAt f = tree
  where
    tree !i (Deep n front middle back)
      | i < inFront = Deep n (digit i front) middle back
      | j < 0 = Deep n front (tree (i - inFront) middle) back
      | otherwise = Deep n front middle (digit j back)
      where
        inFront = digitWeight front
        j = i - inFront - size middle
    tree i (Single a) = Single (node i a)
    tree _ Nil = Nil

    digit !i (One a) = One (node i a)
    digit i (Two a b) = two node Two i a b
    digit i (Three a b c) = three node Three i a b c
    digit i (Four a b c d) = if i < weight a then Four (node i a) b c d else three node (Four a) (i - weight a) b c d

    node !_ (Item x) = case f x of Box y -> Item y
    node i (Pair n a b) = two node (Pair n) i a b
    node i (Triple n a b c) = three node (Triple n) i a b c

    {-# INLINE two #-}
    {-# INLINE three #-}
    two new make i a b = if i < weight a then (make $! new i a) b else make a $! new (i - weight a) b
    three new make i a b c = if i < weight a then (make $! new i a) b c else two new (make a) (i - weight a) b c

foldrItems :: (a -> b -> b) -> b -> Seq a -> b
foldrItems f = flip tree
  where
    tree Nil rest = rest
    tree (Single a) rest = node a rest
    tree (Deep _ front middle back) rest = foldDigit node (tree middle (foldDigit node rest back)) front

    node (Item x) rest = f x rest
    node (Pair _ a b) rest = node a (node b rest)
    node (Triple _ a b c) rest = node a (node b (node c rest))

-- | Strict in what it accumulates.
foldlItems :: (b -> a -> b) -> b -> Seq a -> b
foldlItems f = tree
  where
    tree !acc Nil = acc
    tree acc (Single a) = node acc a
    tree acc (Deep _ front middle back) = digit (tree (digit acc front) middle) back

    digit !acc (One a) = node acc a
    digit acc (Two a b) = node (node acc a) b
    digit acc (Three a b c) = node (node (node acc a) b) c
    digit acc (Four a b c d) = node (node (node (node acc a) b) c) d

    node !acc (Item x) = f acc x
    node acc (Pair _ a b) = node (node acc a) b
    node acc (Triple _ a b c) = node (node (node acc a) b) c

foldMapItems :: Monoid m => (Int -> a -> m) -> Seq a -> m
{-# INLINE foldMapItems #-}
foldMapItems f = tree 0
  where
    tree !_ Nil = mempty
    tree i (Single a) = node i a
    tree i (Deep n front middle back) =
      digit i front <> (tree (i + digitWeight front) middle <> digit (i + n - digitWeight back) back)

    digit !i (One a) = node i a
    digit i (Two a b) = node i a <> node (i + weight a) b
    digit i (Three a b c) = digit i (Two a b) <> node (i + weight a + weight b) c
    digit i (Four a b c d) = digit i (Three a b c) <> node (i + weight a + weight b + weight c) d

    node !i (Item x) = f i x
    node i parent = digit i (children parent)
