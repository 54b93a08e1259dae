{-# LANGUAGE BangPatterns #-}

-- | Cutting a finger tree at a position, and adding or removing an item there. Every position here is in range.
module Lazuli.FingerCuts (splitBefore, startingAt, endingAt, insertBefore, removeAt) where

import Lazuli.Fingers

-- | The nodes before the one that holds a position, the position in that one, it, and those after.
data Focus a = Focus [Node a] !Int !(Node a) [Node a]

focus :: Int -> Digit a -> Focus a
focus position digit = go [] position (nodesOf digit)
  where
    go before !i ~(a : after)
      | i < weight a = Focus (reverse before) i a after
      | otherwise = go (a : before) (i - weight a) after

-- | Chooses by where a position is: in the front, the middle or the back.
locate :: Int -> Digit a -> Seq a -> Digit a -> (Focus a -> r) -> (Int -> r) -> (Focus a -> r) -> r
{-# INLINE locate #-}
locate i front middle back inFront inMiddle inBack
  | j < 0 = inFront (focus i front)
  | j < size middle = inMiddle j
  | otherwise = inBack (focus (j - size middle) back)
  where
    j = i - digitWeight front

-- | With up to five nodes for the front, or for the back.
withFront :: [Node a] -> Seq a -> Digit a -> Seq a
withFront [] middle back = withoutFront middle back
withFront [a, b, c, d, e] middle back = deep (Two a b) (pushFront (triple c d e) middle) back
withFront nodes middle back = deep (digitOf nodes) middle back

withBack :: Digit a -> Seq a -> [Node a] -> Seq a
withBack front middle [] = withoutBack front middle
withBack front middle [a, b, c, d, e] = deep front (pushBack middle (triple a b c)) (Two d e)
withBack front middle nodes = deep front middle (digitOf nodes)

-- | What comes before the node that holds a position, that node, and what comes after.
data Cut a = Cut !(Seq a) !(Node a) !(Seq a)

splitBefore :: Int -> Seq a -> (Seq a, Seq a)
splitBefore i xs = case cut (:) i xs of Cut before _ after -> (before, after)

-- | The function puts the node back in front of those after it, or leaves it out.
cut :: (Node a -> [Node a] -> [Node a]) -> Int -> Seq a -> Cut a
cut keep i (Deep _ front middle back) = locate i front middle back
  (\(Focus before _ a after) -> Cut (fromNodes before) a (withFront (keep a after) middle back))
  (\j -> case cut (\_ after -> after) j middle of
     Cut left parent right -> case focus (j - size left) (children parent) of
       Focus before _ a after -> Cut (withBack front left before) a (withFront (keep a after) right back))
  (\(Focus before _ a after) -> Cut (withBack front middle before) a (fromNodes (keep a after)))
cut keep _ ~(Single a) = Cut Nil a (fromNodes (keep a []))

-- | From the node that holds a position on, and up to that node. These have the shapes of 'tails' and 'inits'.
startingAt, endingAt :: Int -> Seq a -> Seq a
startingAt i (Deep _ front middle back) = locate i front middle back
  (\(Focus _ _ a after) -> withFront (a : after) middle back)
  (\j -> let later = startingAt j middle; Some parent right = popFront later
          in case focus (j - size middle + size later) (children parent) of
               Focus _ _ a after -> withFront (a : after) right back)
  (\(Focus _ _ a after) -> fromNodes (a : after))
startingAt _ short = short
endingAt i (Deep _ front middle back) = locate i front middle back
  (\(Focus before _ a _) -> fromNodes (before ++ [a]))
  (\j -> let Some parent left = popBack (endingAt j middle)
          in case focus (j - size left) (children parent) of Focus before _ a _ -> withBack front left (before ++ [a]))
  (\(Focus before _ a _) -> withBack front middle (before ++ [a]))
endingAt _ short = short

insertBefore :: a -> Int -> Seq a -> Seq a
insertBefore x = tree
  where
    tree i (Deep n front middle back) = locate i front middle back
      (\at -> withFront (grown at) middle back)
      (\j -> Deep (n + 1) front (tree j middle) back)
      (\at -> withBack front middle (grown at))
    tree i ~(Single a) = fromNodes (node i a)

    grown (Focus before i a after) = before ++ node i a ++ after

    node _ item@(Item _) = [Item x, item]
    node i parent = grouped (grown (focus i (children parent)))

-- | What is left of some nodes: some nodes, or only a lone child, which must join a neighbour.
data Rest a = Nodes [Node a] | Lone !(Node a)

removeAt :: Int -> Seq a -> Seq a
removeAt position xs = either Single id (tree position xs)
  where
    tree i (Deep n front middle back) = Right $! locate i front middle back
      (\at -> case shrunk at of
         Nodes nodes -> withFront nodes middle back
         Lone a -> case popFront middle of
           None -> fromNodes (joinFirst a (nodesOf back))
           Some parent rest -> withFront (joinFirst a (nodesOf (children parent))) rest back)
      (\j -> case tree j middle of
         Right rest -> Deep (n - 1) front rest back
         Left a -> withFront (nodesOf front ++ [a]) Nil back)
      (\at -> case shrunk at of
         Nodes nodes -> withBack front middle nodes
         Lone a -> case popBack middle of
           None -> fromNodes (joinLast (nodesOf front) a)
           Some parent rest -> withBack front rest (joinLast (nodesOf (children parent)) a))
    tree i ~(Single a) = case node i a of
      Nodes nodes -> Right (fromNodes nodes)
      Lone child -> Left child

    node _ (Item _) = Nodes []
    node i parent = case shrunk (focus i (children parent)) of
      Nodes [child] -> Lone child
      ~(Nodes nodes) -> Nodes (grouped nodes)

    shrunk (Focus before i a after) = case node i a of
      Nodes nodes -> Nodes (before ++ nodes ++ after)
      Lone child
        | not (null before) -> Nodes (joinLast before child ++ after)
        | not (null after) -> Nodes (joinFirst child after)
        | otherwise -> Lone child

    joinFirst child nodes = grouped (child : nodesOf (children (head nodes))) ++ tail nodes
    joinLast nodes child = init nodes ++ grouped (nodesOf (children (last nodes)) ++ [child])
