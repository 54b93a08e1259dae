-- The most parsimonious evolutionary tree for some DNA sequences, by the branch and bound of Hendy and Penny: add the
-- species one at a time on every edge, and give up on a tree that already needs too many mutations.
--
-- Arguments: the number of species, the percentage of sites that mutate along an edge, and a seed.
import Control.Parallel.Strategies
import Data.Bits
import Data.List (delete, foldl', maximumBy, minimumBy, sortOn)
import Data.Ord (comparing)
import Data.Word (Word64)
import System.Environment (getArgs)

-- For each of the four bases, the sites of 64 at which it may stand.
data Sites = Sites !Word64 !Word64 !Word64 !Word64 deriving Eq

data Tree = Leaf !Int !Sites | Fork !Int !Sites !Tree !Tree deriving Eq

sites :: Tree -> Sites
sites (Leaf _ s) = s
sites (Fork _ s _ _) = s

mutations :: Tree -> Int
mutations (Leaf _ _) = 0
mutations (Fork n _ _ _) = n

-- Fitch's rule.
fork :: Tree -> Tree -> Tree
fork l r = Fork (mutations l + mutations r + popCount clash) (Sites (pick a a') (pick c c') (pick g g') (pick t t')) l r
  where
    Sites a c g t = sites l
    Sites a' c' g' t' = sites r
    clash = complement (a .&. a' .|. c .&. c' .|. g .&. g' .|. t .&. t')
    pick x y = x .&. y .|. clash .&. (x .|. y)

-- A tree hangs from its first species. These are the trees with one species more.
additions :: Tree -> Tree -> [Tree]
additions leaf (Fork _ _ first rest) = map (fork first) (go rest)
  where
    go tree@(Leaf _ _) = [fork tree leaf]
    go tree@(Fork _ _ l r) = fork tree leaf : [fork l' r | l' <- go l] ++ [fork l r' | r' <- go r]
additions leaf first = [fork first leaf]

-- The order in which the most awkward species comes next, and the tree that greed makes of it.
greedy :: Tree -> [Tree] -> ([Tree], Tree)
greedy tree [] = ([], tree)
greedy tree leaves = (leaf : later, final)
  where
    (leaf, grown) = maximumBy (comparing (mutations . snd)) [(l, cheapest (additions l tree)) | l <- leaves]
    (later, final) = greedy grown (delete leaf leaves)

cheapest :: [Tree] -> Tree
cheapest = minimumBy (comparing mutations)

-- Each species, with the mutations that those after it must add: one for each base that is new at its site.
withDebts :: Tree -> [Tree] -> [(Tree, Int)]
withDebts first leaves = zip leaves [count (last seen) - count s | s <- tail seen]
  where
    seen = scanl (\(Sites a c g t) (Sites a' c' g' t') -> Sites (a .|. a') (c .|. c') (g .|. g') (t .|. t')) (sites first) (map sites leaves)
    count (Sites a c g t) = sum (map popCount [a, c, g, t])

-- Near the top, the most promising child is searched first, and its brothers then start together from its bound.
search :: Int -> [(Tree, Int)] -> Tree -> Tree -> Tree
search _ [] best tree = cheapest [best, tree]
search depth ((leaf, debt) : later) best tree = case sortOn mutations (filter (hopeful best) (additions leaf tree)) of
  eldest : others | depth > 0 ->
    let best' = search (depth - 1) later best eldest
    in best' `seq` cheapest (best' : parMap rseq (search (depth - 1) later best') (filter (hopeful best') others))
  children -> foldl' (\b child -> if hopeful b child then search 0 later b child else b) best children
  where hopeful b child = mutations child + debt < mutations b

randoms :: Int -> [Int]
randoms = map (\x -> x `shiftR` 33 .&. 0x3FFFFFFF) . tail . iterate (\x -> x * 6364136223846793005 + 1442695040888963407)

-- Sequences that descend from one ancestor along a random tree.
evolve :: Int -> Int -> Int -> [Int] -> [[Int]]
evolve rate species seed ancestor
  | species == 1 = [mutated]
  | otherwise = evolve rate k left mutated ++ evolve rate (species - k) right mutated
  where
    cut : left : right : noise = randoms seed
    k = 1 + cut `mod` (species - 1)
    mutated = zipWith (\base r -> if r `mod` 100 < rate then (base + 1 + r `div` 100 `mod` 3) `mod` 4 else base) ancestor noise

newick :: Tree -> String
newick (Leaf name _) = show name
newick (Fork _ _ l r) = "(" ++ newick l ++ "," ++ newick r ++ ")"

main :: IO ()
main = do
  [species, rate, seed] <- map read <$> getArgs
  let encode dna = let at base = foldl' setBit 0 [i | (i, b) <- zip [0 ..] dna, b == base] in Sites (at 0) (at 1) (at 2) (at 3)
      first : others = zipWith Leaf [1 ..] (map encode (evolve rate species seed (replicate 64 0)))
      (ordered, guess) = greedy first others
      best = search 8 (withDebts first ordered) guess first
  putStrLn ("greed needs " ++ show (mutations guess) ++ " mutations")
  putStrLn ("the best needs " ++ show (mutations best) ++ ": " ++ newick best)
