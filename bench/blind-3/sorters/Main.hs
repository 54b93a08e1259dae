-- Beam search for a short sorting network. By the zero-one principle, a prefix of a network is known by the set of
-- bit vectors that it can put out, and it sorts when only the sorted ones are left.
--
-- Arguments: the number of wires (a multiple of four), and the width of the beam.
import Control.DeepSeq (NFData (..))
import Control.Parallel.Strategies
import Data.Bits
import qualified Data.IntSet as IntSet
import Data.List (foldl', sortOn)
import qualified Data.Map.Strict as Map
import System.Environment (getArgs)

type Comparator = (Int, Int)

data Network = Network {outputs :: !IntSet.IntSet, comparators :: ![Comparator]}

-- The number of outputs, and a fingerprint of them.
data Rank = Rank !Int !Int deriving (Eq, Ord)

-- A network and a comparator to add to it.
data Candidate = Candidate !Rank !Network !Comparator

instance NFData Candidate where
  rnf x = x `seq` ()

scramble :: Int -> Int
scramble x = let y = (x + 1) * 0x2545F4914F6CDD1D in (y `xor` (y `shiftR` 29)) * 0x1B03738712FAD5C9

inverted :: Comparator -> Int -> Bool
inverted (i, j) x = testBit x i && not (testBit x j)

exchange :: Comparator -> Int -> Int
exchange (i, j) x = x `xor` bit i `xor` bit j

extend :: Network -> Comparator -> Network
extend (Network xs cs) c = Network (IntSet.union still (IntSet.map (exchange c) moved)) (c : cs)
  where (moved, still) = IntSet.partition (inverted c) xs

rank :: Network -> Rank
rank (Network xs _) = Rank (IntSet.size xs) (IntSet.foldl' (\h x -> h + scramble x) 0 xs)

-- The best few ways to go on, ranked without building their outputs.
candidates :: Int -> Network -> [Candidate]
candidates wires network = take 4 (sortOn (\(Candidate r _ _) -> r) useful)
  where
    xs = outputs network
    before = rank network
    useful = [ Candidate after network c
             | j <- [1 .. wires - 1], i <- [0 .. j - 1], let c = (i, j)
             , let after = IntSet.foldl' (account c) before xs, after /= before ]
    account c r@(Rank size h) x
      | not (inverted c x) = r
      | y `IntSet.member` xs = Rank (size - 1) (h - scramble x)
      | otherwise = Rank size (h - scramble x + scramble y)
      where y = exchange c x

-- Two layers of comparators on each group of four wires.
opening :: Int -> Network
opening wires = Network (IntSet.fromList (foldl' widen [0] groups)) (reverse layers)
  where
    groups = [0, 4 .. wires - 4]
    four = [(0, 1), (2, 3), (0, 2), (1, 3)]
    layers = [(g + i, g + j) | g <- groups, (i, j) <- four]
    patterns = IntSet.toList (outputs (foldl' extend (Network (IntSet.fromList [0 .. 15]) []) four))
    widen xs g = [x .|. p `shiftL` g | x <- xs, p <- patterns]

search :: Int -> Int -> Int -> [Candidate] -> (Network, Int)
search wires width checksum pool = case pool of
  Candidate (Rank size _) network c : _ | size == wires + 1 -> (extend network c, checksum)
  _ -> checksum' `seq` search wires width checksum' (take width (Map.elems distinct))
  where
    grown = [candidates wires (extend network c) | Candidate _ network c <- pool] `using` parListChunk 4 rdeepseq
    distinct = Map.fromList [(r, candidate) | candidate@(Candidate r _ _) <- concat grown]
    checksum' = foldl' (\s (Candidate (Rank _ h) _ _) -> (31 * s + h) `mod` 1000000007) checksum pool

main :: IO ()
main = do
  [wires, width] <- map read <$> getArgs
  let (network, checksum) = search wires width 0 (candidates wires (opening wires))
  putStrLn (show (length (comparators network)) ++ " comparators, ending " ++ show (reverse (take 6 (comparators network))))
  putStrLn ("checksum " ++ show checksum)
