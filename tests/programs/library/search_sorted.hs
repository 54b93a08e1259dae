-- Holds minimiseSorted to its definition on random trees, with ties, children out of order, infinite lists, and bounds,
-- tests and tails that fail or never end.
-- Arguments: the first seed, the number of trees, the depth of their solutions, and whether anything may be endless.
import Control.Parallel.Search
import Control.Parallel.Strategies
import Data.Bits
import qualified Data.Map as Map
import System.Environment

-- | Before its own bound is known, it costs what its previous sibling does, or else its parent.
data Node = Node {name :: !Int, before :: !Int, path :: [Int]}

data Flaw = Sound | BadTail | BadBound | BadTest
  deriving (Eq, Show)

draw :: Int -> Int -> Int -> Int
draw salt seed range = (scramble (scramble (seed + salt)) `shiftR` 8) `mod` range
  where
    scramble x = let y = (x `xor` (x `shiftR` 31)) * 6364136223846793005 + 1 in y `xor` (y `shiftR` 29)

check :: Int -> Bool -> Int -> String
check depth mayHang seed = case expected of
  Just (_, flaw) | flaw /= Sound -> "fails"
  _ | fmap (reverse . path) found == fmap (snd . fst) expected -> show (fmap fst expected)
  _ -> "WRONG " ++ show (expected, fmap path found)
  where
    root = Node seed minBound []
    level = length . path
    hasInfiniteLists = draw 1 seed 2 == 0
    bound node = draw 2 (name node) (1 + 2 * draw 3 seed 3) + sum (path node) `div` 2
    isSolution node = level node == depth && draw 4 (name node) (1 + 40 * draw 5 seed 3) == 0
    costOf node = max (before node) (bound node)
    children node
      | level node == depth = []
      | hasInfiniteLists && draw 6 (name node) 2 == 0 = from 0 (costOf node)
      | otherwise = take (1 + draw 7 (name node) 4) (from 0 (costOf node))
      where
        from i cost = let child = Node (draw (20 + i) (name node) (bit 50)) cost (i : path node) in child : from (i + 1) (costOf child)
    flawOf node
      | even seed && level node > 0 && costOf node > depth `div` 2 && draw 11 (name node) 100 == 0 =
          [BadTail, BadBound, BadTest] !! draw 12 (name node) 3
      | otherwise = Sound

    -- A node's later siblings cost no less, so they can wait until it is taken.
    expected = first (add [root] Map.empty)
    add [] open = open
    add nodes@(node : _) open =
      Map.insert (if flawOf node `elem` [BadTail, BadBound] then before node else costOf node, reverse (path node)) nodes open
    first open = Map.minViewWithKey open >>= \((key, node : later), others) ->
      if flawOf node /= Sound || isSolution node then Just (key, flawOf node) else first (add (children node) (add later others))

    spoilt flaw cost node value
      | flawOf node == flaw = error (show flaw)
      | mayHang && isLate && draw 13 (name node) 400 == 0 = forever (name node) `seq` value
      | otherwise = value
      where
        isLate = any (\(winner, _) -> (cost, reverse (path node)) > winner) expected
    forever n = if n < 0 then n else forever (n `xor` 1)
    found =
      minimiseSorted
        (\node -> spoilt BadBound (before node) node (bound node))
        (\node -> spoilt BadTest (costOf node) node (isSolution node))
        (foldr (\child rest -> spoilt BadTail (before child) child (child : rest)) [] . children)
        root

main :: IO ()
main = do
  [from, count, depth, hangs] <- map read <$> getArgs
  mapM_ putStrLn (parMap rdeepseq (check depth (hangs == 1)) [from .. from + count - 1])
  let among nodes isSolution = minimiseSorted id isSolution (\n -> if n == 0 then nodes else []) (0 :: Int)
  print (among [5, 2, 1] (> 0), among [3, 9, 2] (`elem` [9, 2]), among [1 ..] (== 20000), among [] (> 0))
