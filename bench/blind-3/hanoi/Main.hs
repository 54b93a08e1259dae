-- The Towers of Hanoi on four pegs, where disks move only between pegs that are joined. A breadth-first search from
-- the tower on peg 0 counts the shortest ways to every position, and keeps one of them.
--
-- Arguments: the number of disks, the number of shards, and the joined pairs, such as 01 12 23 30.
import Control.DeepSeq (NFData (..))
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.Char (digitToInt)
import qualified Data.IntMap.Strict as IntMap
import Data.List (foldl')
import System.Environment (getArgs)

-- Two bits for each disk, the smallest first.
type Position = Int

data Move = Move !Int !Int

data Route = Route {ways :: !Integer, trail :: ![Move]}

data Arrival = Arrival !Position !Route

instance NFData Arrival where
  rnf x = x `seq` ()

-- The last two layers of the positions that one shard owns.
data Shard = Shard {previous :: !(IntMap.IntMap Route), current :: !(IntMap.IntMap Route), population :: !Int}

shardOf :: IntMap.IntMap Route -> IntMap.IntMap Route -> Shard
shardOf old now = Shard old now (IntMap.size now)

tower :: Int -> Int -> Position
tower disks peg = peg * ((4 ^ disks - 1) `div` 3)

owner :: Int -> Position -> Int
owner shards p = ((p * 0x2545F4914F6CDD1D) `shiftR` 33 .&. 0xFFFFFFF) `mod` shards

successors :: Int -> [Move] -> Position -> [(Move, Position)]
successors disks moves p =
  [(m, p `xor` ((from `xor` to) `shiftL` top from)) | m@(Move from to) <- moves, top from < top to]
  where
    ones = tower disks 1
    top peg = let x = p `xor` (peg * ones) in countTrailingZeros (complement (x .|. x `shiftR` 1) .&. ones)

send :: Int -> Int -> [Move] -> Shard -> Array Int [Arrival]
send disks shards moves shard = accumArray (flip (:)) [] (0, shards - 1)
  [ (owner shards q, Arrival q (Route n (m : ms)))
  | (p, Route n ms) <- IntMap.toList (current shard), (m, q) <- successors disks moves p ]

receive :: Shard -> [Arrival] -> Shard
receive (Shard old now _) = shardOf now . foldl' add IntMap.empty
  where
    add next (Arrival q route)
      | q `IntMap.member` old || q `IntMap.member` now = next
      | otherwise = IntMap.insertWith (\new kept -> kept {ways = ways new + ways kept}) q route next

data Census = Census {depth :: !Int, positions :: !Int, widest :: !Int, towers :: ![(Int, Int, Route)]}

explore :: Int -> Int -> [Move] -> Census
explore disks shards moves = go (Census 0 0 0 []) start
  where
    start = [ shardOf IntMap.empty (IntMap.fromList [(0, Route 1 []) | owner shards 0 == i]) | i <- [0 .. shards - 1] ]
    go census@(Census d total most found) layer
      | size == 0 = census
      | otherwise = length reached `seq` go (Census (d + 1) (total + size) (max most size) (reached ++ found)) next
      where
        size = sum (map population layer)
        reached = [ (peg, d, route) | peg <- [1 .. 3], let p = tower disks peg
                  , Just route <- [IntMap.lookup p (current (layer !! owner shards p))] ]
        post = parMap rdeepseq (send disks shards moves) layer
        next = [receive shard (concatMap (! i) post) | (i, shard) <- zip [0 ..] layer] `using` parList rseq

main :: IO ()
main = do
  disks : shards : pairs <- getArgs
  let moves = concat [[Move a b, Move b a] | [a, b] <- map (map digitToInt) pairs]
      census = explore (read disks) (read shards) moves
  putStrLn (show (positions census) ++ " positions in " ++ show (depth census) ++ " layers of at most " ++ show (widest census))
  sequence_
    [ putStrLn ("peg " ++ show peg ++ ": " ++ show d ++ " moves in " ++ show (ways route) ++ " ways, such as "
                ++ unwords [show a ++ show b | Move a b <- take 8 (reverse (trail route))] ++ " ...")
    | (peg, d, route) <- reverse (towers census) ]
