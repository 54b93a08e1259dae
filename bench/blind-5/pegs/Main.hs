-- Counts the positions and games of English peg solitaire after each jump, up to symmetry.
-- Arguments: the number of jumps, and the number of shards.
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import qualified Data.IntMap.Strict as IM
import Data.List (foldl', transpose)
import qualified Data.Map as M
import System.Environment (getArgs)

type Hole = (Int, Int)
type Position = Int

-- How many games lead to each position.
type Shard = IM.IntMap Integer

holes :: [Hole]
holes = [(x, y) | x <- [-3 .. 3], y <- [-3 .. 3], abs x <= 1 || abs y <= 1]

numbers :: M.Map Hole Int
numbers = M.fromList (zip holes [0 ..])

pegsAt :: [Hole] -> Position
pegsAt = foldl' setBit 0 . map (numbers M.!)

symmetries :: [Hole -> Hole]
symmetries = [turn . mirror | mirror <- [id, \(x, y) -> (y, x)], turn <- take 4 (iterate (quarter .) id)]
  where
    quarter (x, y) = (negate y, x)

-- The holes that must be full, the one that must be empty, and all three under each symmetry.
data Jump = Jump !Position !Position [Position]

jumps :: [Jump]
jumps =
  [ Jump (pegsAt [from, over]) (pegsAt [to]) [pegsAt (map s [from, over, to]) | s <- symmetries]
  | from@(x, y) <- holes
  , (dx, dy) <- [(1, 0), (0, 1), (-1, 0), (0, -1)]
  , let over = (x + dx, y + dy)
        to = (x + 2 * dx, y + 2 * dy)
  , to `M.member` numbers
  ]

-- For each symmetry, the image of each third of the board.
imageTables :: [Array (Int, Int) Position]
imageTables = [listArray ((0, 0), (2, 2047)) [image s (bits `shiftL` (11 * part)) | part <- [0 .. 2], bits <- [0 .. 2047 :: Int]] | s <- symmetries]
  where
    image s p = pegsAt [s h | (h, i) <- M.toList numbers, testBit p i]

successors :: Position -> [Position]
successors p = [minimum (zipWith xor images changes) | Jump full empty changes <- jumps, p .&. full == full, p .&. empty == 0]
  where
    images = [t ! (0, p .&. 2047) .|. t ! (1, p `shiftR` 11 .&. 2047) .|. t ! (2, p `shiftR` 22) | t <- imageTables]

advance :: Int -> [Shard] -> [Shard]
advance count shards = parMap rseq (IM.unionsWith (+)) (transpose outboxes)
  where
    outboxes = parMap (evalList rseq) scatter shards
    scatter shard = elems $ accumArray add IM.empty (0, count - 1)
      [(owner q, (q, games)) | (p, games) <- IM.toList shard, q <- successors p]
    add box (q, games) = IM.insertWith (+) q games box
    owner q = (q * 0x2545F4914F6CDD1D) `shiftR` 40 `mod` count

main :: IO ()
main = do
  [depth, count] <- map read <$> getArgs
  let start = IM.singleton (pegsAt (filter (/= (0, 0)) holes)) 1
      report (i, shards) = do
        let (sizes, games) = unzip (parMap rdeepseq (\s -> (IM.size s, IM.foldl' (+) 0 s)) shards)
        putStrLn (unwords [show i, "jumps:", show (sum sizes), "positions,", show (sum games), "games"])
  mapM_ report (zip [0 .. depth] (iterate (advance count) [start]))
