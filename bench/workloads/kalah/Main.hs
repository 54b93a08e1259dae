-- Studies a random Kalah position (no extra turns). One lazy game tree is walked
-- by a census, by random play and by negamax under many evaluation functions.
-- Arguments: depth, evaluation functions, seed.
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)

-- | Twelve pits of five bits, the mover's first, and the mover's lead.
data Pos = Pos !Int !Int
data Tree = Tree !Pos [Tree]

pit :: Int -> Int -> Int
pit b i = (b `shiftR` (5 * i)) .&. 31

moves :: Pos -> [Pos]
moves (Pos board lead) = [sow (clear board i) lead i (pit board i) | i <- [0 .. 5], pit board i > 0]
  where
    clear b i = b .&. complement (31 `shiftL` (5 * i))
    sow b s j 0
      | j < 6 && pit b j == 1 = turn (clear (clear b j) (11 - j)) (s + 1 + pit b (11 - j))
      | otherwise = turn b s
    sow b s j k = case (j + 1) `mod` 13 of
      6 -> sow b (s + 1) 6 (k - 1)
      t -> sow (b + bit (5 * (if t > 6 then t - 1 else t))) s t (k - 1)
    turn b s = Pos ((b `shiftR` 30) .|. ((b .&. (bit 30 - 1)) `shiftL` 30)) (negate s)

tree :: Pos -> Tree
tree p = Tree p (map tree (moves p))

-- | An analysis: a value for leaves, and a way to combine the children.
type Analysis = (Pos -> Int, [Int] -> Int)

-- | The top two plies are sparked.
analyse :: Int -> Tree -> Analysis -> Int
analyse depth root (leaf, node) = go depth root
  where
    go d (Tree p ts)
      | d == 0 || null ts = leaf p
      | d > depth - 2 = node (parMap rseq (go (d - 1)) ts)
      | otherwise = node (map (go (d - 1)) ts)

negamax :: Int -> Analysis
negamax s = (value, negate . minimum)
  where
    weights = [(i, rand s i `mod` 16) | i <- [0 .. 5]]
    value (Pos b lead) = foldl' (\v (i, w) -> v + w * (pit b i - pit b (i + 6))) (24 * lead) weights

main :: IO ()
main = do
  [depth, count, seed] <- map read <$> getArgs
  let root = tree (Pos (sum [(3 + rand seed i `mod` 3) `shiftL` (5 * i) | i <- [0 .. 11]]) 0)
      census = (const 1, sum)
      chance = (\(Pos _ lead) -> 1000 * lead, \vs -> negate (sum vs `quot` length vs))
      results = parMap rseq (analyse depth root) (census : chance : map negamax [seed + 1 .. seed + count])
  putStrLn ("leaves, lead under random play " ++ show (take 2 results))
  putStrLn ("negamax " ++ show (minimum (drop 2 results), maximum (drop 2 results), sum (drop 2 results)))

-- | A stateless hash: the i-th non-negative random number of a seed.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral (seed * 1000003 + i + 1) * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
