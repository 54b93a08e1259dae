{-# LANGUAGE BangPatterns #-}

-- | The structure of Map and Set: a weight-balanced search tree, and the operations that need no comparisons.
--
-- No subtree of over one entry is more than three times its sibling's size. Each operation gives the very shape that
-- GHC's containers 0.6.4.1 gives, since the shape shows in how 'foldMap' brackets and in which of equals 'maximum'
-- picks. tests/programs/library/map_shapes.hs compares them.
module Lazuli.Balance where

data Map k a = Node !Int !k a !(Map k a) !(Map k a) | Tip

size :: Map k a -> Int
{-# INLINE size #-}
size (Node n _ _ _ _) = n
size Tip = 0

singleton :: k -> a -> Map k a
{-# INLINE singleton #-}
singleton key x = Node 1 key x Tip Tip

node :: k -> a -> Map k a -> Map k a -> Map k a
{-# INLINE node #-}
node key x left right = Node (size left + size right + 1) key x left right

-- | Whether a tree of the first size is too heavy to be the sibling of one of the second.
outweighs :: Int -> Int -> Bool
{-# INLINE outweighs #-}
outweighs a b = a > 3 * b && a > 1

-- | Makes a node of subtrees that are at most one rotation from balance, given their sizes.
balanceSized :: k -> a -> Int -> Map k a -> Int -> Map k a -> Map k a
{-# INLINE balanceSized #-}
balanceSized key x !leftSize !left !rightSize !right
  | leftSize `outweighs` rightSize = rotateRight key x left right
  | rightSize `outweighs` leftSize = rotateLeft key x left right
  | otherwise = Node (leftSize + rightSize + 1) key x left right

balance :: k -> a -> Map k a -> Map k a -> Map k a
balance key x left right = balanceSized key x (size left) left (size right) right

-- | Applies a function that adds or removes at most one key to one side of a node with the given size.
-- The other side's size is found by subtraction, since reading it would often miss the cache.
reviseLeft, reviseRight :: (Map k a -> Map k a) -> Int -> k -> a -> Map k a -> Map k a -> Map k a
{-# INLINE reviseLeft #-}
{-# INLINE reviseRight #-}
reviseLeft f n key x left right =
  let !other = n - 1 - size left; !new = f left in balanceSized key x (size new) new other right
reviseRight f n key x left right =
  let !other = n - 1 - size right; !new = f right in balanceSized key x other left (size new) new

rotateLeft, rotateRight :: k -> a -> Map k a -> Map k a -> Map k a
{-# NOINLINE rotateLeft #-}
{-# NOINLINE rotateRight #-}
rotateLeft !key x !left right = case right of
  Node _ rk rx (Node n ik ix il ir) outer
    | n >= 2 * size outer -> node ik ix (node key x left il) (node rk rx ir outer)
  Node _ rk rx inner outer -> node rk rx (node key x left inner) outer
  Tip -> node key x left right
rotateRight !key x left !right = case left of
  Node _ lk lx outer (Node n ik ix il ir)
    | n >= 2 * size outer -> node ik ix (node lk lx outer il) (node key x ir right)
  Node _ lk lx outer inner -> node lk lx outer (node key x inner right)
  Tip -> node key x left right

-- | Joins trees of any sizes around a key that lies between them.
link :: k -> a -> Map k a -> Map k a -> Map k a
link !key x !left !right
  | Node n rk rx rl rr <- right, n > 3 * size left = balance rk rx (link key x left rl) rr
  | Node n lk lx ll lr <- left, n > 3 * size right = balance lk lx ll (link key x lr right)
  | otherwise = node key x left right

-- | Joins trees of any sizes, where the first has the smaller keys.
append :: Map k a -> Map k a -> Map k a
append Tip !right = right
append left Tip = left
append left@(Node m lk lx ll lr) right@(Node n rk rx rl rr)
  | n > 3 * m = balance rk rx (append left rl) rr
  | m > 3 * n = balance lk lx ll (append lr right)
  | m > n = greatest left Tip (\key x -> balance key x (deleteMax left) right)
  | otherwise = least right Tip (\key x -> balance key x left (deleteMin right))

-- | The first tree with its root between other subtrees, which have either only gained keys or only lost some.
-- If neither has, that is the tree itself.
relink :: Map k a -> Map k a -> Map k a -> Map k a
relink tree@(Node n key x _ _) !left !right = if size left + size right + 1 == n then tree else link key x left right
relink Tip left right = append left right

mirror :: Map k a -> Map k a
mirror (Node n key x left right) = Node n key x (mirror right) (mirror left)
mirror Tip = Tip

linkMaybe :: k -> Maybe a -> Map k a -> Map k a -> Map k a
{-# INLINE linkMaybe #-}
linkMaybe key (Just x) !left !right = link key x left right
linkMaybe _ Nothing left right = append left right

least, greatest :: Map k a -> r -> (k -> a -> r) -> r
{-# INLINE least #-}
{-# INLINE greatest #-}
least tree absent found = go tree
  where
    go (Node _ key x left _) = case left of Tip -> found key x; _ -> go left
    go Tip = absent
greatest tree absent found = go tree
  where
    go (Node _ key x _ right) = case right of Tip -> found key x; _ -> go right
    go Tip = absent

deleteMin, deleteMax :: Map k a -> Map k a
deleteMin (Node _ _ _ Tip right) = right
deleteMin (Node n key x left right) = reviseLeft deleteMin n key x left right
deleteMin Tip = Tip
deleteMax (Node _ _ _ left Tip) = left
deleteMax (Node n key x left right) = reviseRight deleteMax n key x left right
deleteMax Tip = Tip

-- | The length of the prefix of the keys for which a test holds.
countWhile :: (k -> Bool) -> Map k a -> Int
{-# INLINE countWhile #-}
countWhile test tree = go 0 tree
  where
    go !count (Node n key _ left right) = if test key then go (count + n - size right) right else go count left
    go count Tip = count

-- | A tree being built in ascending order. Each entry has a perfect tree of the keys just before it, and those
-- trees grow towards the bottom of the stack like the digits of a binary number.
data Stack k a = Push !(Map k a) !k a !(Stack k a) | Bottom

push :: k -> a -> Stack k a -> Stack k a
push !key x = carry Tip
  where
    carry !right (Push left k y rest) | size left == size right = carry (node k y left right) rest
    carry right rest = Push right key x rest

finish :: Stack k a -> Map k a
finish stack = linkAll Tip stack

-- | For when a smaller key comes next. The last key is then inserted into the whole, unless it would be a leaf.
finishEarly :: (k -> a -> Map k a -> Map k a) -> Stack k a -> Map k a
finishEarly insert (Push lower@Node {} key x stack) = insert key x (linkAll lower stack)
finishEarly _ stack = finish stack

linkAll :: Map k a -> Stack k a -> Map k a
linkAll !right (Push left key x rest) = linkAll (link key x left right) rest
linkAll right Bottom = right
