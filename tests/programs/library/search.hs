-- Holds minimise to its definition on random trees, with ties, wrong bounds, and nodes that fail or never end.
-- Arguments: the first seed, the number of trees, their depth, and whether any node may be endless.
import Control.Parallel.Search
import Control.Parallel.Strategies
import Data.Bits
import qualified Data.Map as Map
import System.Environment

data Node = Node {name :: !Int, above :: !Int, path :: [Int]}

data Flaw = Sound | BadBound | BadTest | BadChildren
  deriving (Eq, Show)

draw :: Int -> Int -> Int -> Int
draw salt seed range = (scramble (scramble (seed + salt)) `shiftR` 8) `mod` range
  where
    scramble x = let y = (x `xor` (x `shiftR` 31)) * 6364136223846793005 + 1 in y `xor` (y `shiftR` 29)

-- | The seed chooses how far bounds scatter, how rare solutions and flaws are, and whether the tree has a bottom.
check :: Int -> Bool -> Int -> String
check depth mayHang seed = case expected of
  Just (_, flaw) | flaw /= Sound -> "fails"
  _ | fmap path found == fmap (reverse . snd . fst) expected -> show (fmap fst expected)
  _ -> "WRONG " ++ show (expected, fmap path found)
  where
    root = Node seed minBound []
    level = length . path
    isBottomless = draw 1 seed 4 == 0
    bound node = draw 2 (name node) (1 + 3 * draw 3 seed 3) + (if isBottomless then level node else level node `div` 4)
    isSolution node = level node >= depth - 2 && draw 4 (name node) (1 + 40 * draw 5 seed 3) == 0
    width node = if level node >= depth && not isBottomless then 0 else 1 + draw 6 (name node) 3
    costOf node = max (above node) (bound node)
    children node = [Node (draw (7 + i) (name node) (bit 50)) (costOf node) (i : path node) | i <- [0 .. width node - 1]]
    flawOf node
      | even seed && costOf node > depth `div` 2 + 2 && draw 11 (name node) 50 == 0 =
          [BadBound, BadTest, BadChildren] !! draw 12 (name node) 3
      | otherwise = Sound

    keyOf node = (if flawOf node == BadBound then above node else costOf node, reverse (path node))
    expected = first (Map.singleton (keyOf root) root)
    first open = Map.minViewWithKey open >>= \((key, node), others) -> case flawOf node of
      flaw | flaw == BadBound || flaw == BadTest -> Just (key, flaw)
      _ | isSolution node -> Just (key, Sound)
      BadChildren -> Just (key, BadChildren)
      _ -> first (foldr (\child -> Map.insert (keyOf child) child) others (children node))

    spoilt flaw cost node value
      | flawOf node == flaw = error (show flaw)
      | mayHang && isLate && draw 13 (name node) 400 == 0 = forever (name node) `seq` value
      | otherwise = value
      where
        isLate = any (\(winner, _) -> (cost, reverse (path node)) > winner) expected
    forever n = if n < 0 then n else forever (n `xor` 1)
    found =
      minimise
        (\node -> spoilt BadBound (above node) node (bound node))
        (\node -> spoilt BadTest (costOf node) node (isSolution node))
        (\node -> children node ++ spoilt BadChildren (costOf node) node [])
        root

main :: IO ()
main = do
  [from, count, depth, hangs] <- map read <$> getArgs
  mapM_ putStrLn (parMap rdeepseq (check depth (hangs == 1)) [from .. from + count - 1])
  let line bounds = minimise (bounds !!) (== length bounds - 1) (\i -> [i + 1]) 0
  print (line [minBound], line [maxBound], line [maxBound, minBound], minimise id (const False) (const []) 0)
  print (minimise (const 0) (== 20000) (\n -> [n + 1 | n < 20000]) (0 :: Int))
  print (minimise (const minBound) (== "ab") (\s -> [s ++ [c] | length s < 3, c <- "ab"]) "")
  -- These trees have no bottom, and cost stops rising in their left branches.
  print (minimise (\s -> if take 1 s == "a" then 2 else 1) (== "bbb") (\s -> ['a' : s, 'b' : s]) "b")
  print (minimise (min 3 . abs) (== 2) (\n -> if n == 0 then [-3, 1] else [n + signum n]) (0 :: Int))
  print (minimiseShowing undefined (min 3 . abs) (== 2) (\n -> if n == 0 then [-3, 1] else [n + signum n]) (0 :: Int))
