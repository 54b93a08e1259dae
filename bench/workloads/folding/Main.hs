-- Enumerates the folds of a chain on the square lattice and tallies them by
-- contact map, then finds the ground states of a random HP protein. Each prefix
-- gives a large table, and the tables are merged into one.
-- Arguments: residues (at most 21), prefix length, seed.
import qualified Data.IntMap.Strict as IM
import qualified Data.Map.Strict as M
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)

data Fold = Fold
  { residues :: !Int, tip :: !Int, bent :: !Bool
  , occupied :: !(IM.IntMap Int), contacts :: !Integer }

steps :: [Int]
steps = [1, 64, -1, -64]

-- | The bit for a contact between residues i > j, which differ in parity.
contact :: Int -> Int -> Int
contact i j = i * 11 + j `div` 2

-- | Adds a residue. The first turn is always to the left.
grow :: Fold -> [Fold]
grow (Fold n p turned occ cs) =
  [ Fold (n + 1) q (turned || d /= 1) (IM.insert q n occ) (foldl' setBit cs touching)
  | d <- if turned then steps else take 2 steps
  , let q = p + d
  , IM.notMember q occ
  , let touching = [contact n j | e <- steps, e /= negate d, Just j <- [IM.lookup (q + e) occ]] ]

complete :: Int -> Fold -> [Fold]
complete n f
  | residues f >= n = [f]
  | otherwise = concatMap (complete n) (grow f)

tally :: Int -> Fold -> M.Map Integer Int
tally n f = M.fromListWith (+) [(contacts g, 1) | g <- complete n f]

main :: IO ()
main = do
  [n, prefix, seed] <- map read <$> getArgs
  let start = Fold 2 2081 False (IM.fromList [(2080, 0), (2081, 1)]) 0
      tables = map (tally n) (complete prefix start) `using` parBuffer 64 rseq
      maps = foldl' (M.unionWith (+)) M.empty tables
      oily = [i | i <- [0 .. n - 1], rand seed i `mod` 5 < 3]
      mask = foldl' setBit 0 [contact i j | i <- oily, j <- oily, j < i, odd (i - j)]
      spectrum = IM.fromListWith (+) [(popCount (c .&. mask), k) | (c, k) <- M.toList maps]
  putStrLn ("contact maps " ++ show (M.size maps))
  putStrLn ("folds " ++ show (sum (M.elems maps)))
  putStrLn ("folds by H-H contacts " ++ show (IM.toList spectrum))

-- | A stateless hash: the i-th non-negative random number of a seed.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral (seed * 1000003 + i + 1) * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
