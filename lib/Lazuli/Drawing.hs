-- | Draws a binary tree as the package containers does.
module Lazuli.Drawing (Shape (..), draw) where

data Shape = Empty | Leaf String | Fork String Shape Shape

-- | A tree that hangs has each node above its children, and any other is turned on its side. A wide one has a line
-- between each two nodes.
draw :: Bool -> Bool -> Shape -> String
draw hangs isWide = unlines . (if hangs then hanging else turned)
  where
    gap = ["|" | isWide]
    hanging (Fork label left right) = label : gap ++ below "|  " (hanging left) ++ gap ++ below "   " (hanging right)
    hanging leaf = [text leaf]
    below bar = zipWith (++) ("+--" : repeat bar)
    turned = (\(above, own, under) -> above ++ own : under) . parts
    parts (Fork label left right) = (beside "   " "|  " right ++ gap, label, gap ++ beside "|  " "   " left)
    parts leaf = ([], text leaf, [])
    beside over beneath child = case parts child of
      (above, own, under) -> map (over ++) above ++ ("+--" ++ own) : map (beneath ++) under
    text (Leaf label) = label
    text _ = "|"
