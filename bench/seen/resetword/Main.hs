-- Shortest reset words of slowly synchronising automata. Each automaton has three letters: a rotation, a
-- swap of two states and a merge of two states. The search is breadth-first over sets of states, which are
-- kept in 251 shards; at each level every shard sends the successors of its frontier to their owners.
-- Arguments: states, automata.
import Control.DeepSeq
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import qualified Data.IntSet as S
import System.Environment (getArgs)

shardCount :: Int
shardCount = 251

-- Shard r holds the quotient of each subset whose remainder is r.
data Shard = Shard {seen :: !S.IntSet, frontier :: !S.IntSet}

instance NFData Shard where rnf s = s `seq` ()

images :: Int -> Int -> Int -> [Int]
images n k s = filter (/= s) [rotated, swapped, merged]
  where
    rotated = (s `shiftL` 1 .|. s `shiftR` (n - 1)) .&. (bit n - 1)
    swapped | testBit s k /= testBit s (k + 1) = s `xor` (3 `shiftL` k)
            | otherwise = s
    merged | testBit s 0 = setBit (clearBit s 0) 1
           | otherwise = s

deal :: [Int] -> Array Int [Int]
deal xs = accumArray (flip (:)) [] (0, shardCount - 1) [(r, q) | x <- xs, let (q, r) = x `quotRem` shardCount]

level :: (Int -> [Int]) -> [Shard] -> [Shard]
level next shards = parMap rdeepseq receive (zip [0 ..] shards)
  where
    outboxes = parMap rdeepseq send (zip [0 ..] shards)
    send (r, shard) = deal [t | q <- S.toList (frontier shard), t <- next (q * shardCount + r)]
    receive (r, shard) =
      let new = S.fromList [q | box <- outboxes, q <- box ! r, q `S.notMember` seen shard]
       in Shard (S.union (seen shard) new) new

-- The length of a shortest reset word, and the number of subsets that were met.
resetLength :: Int -> Int -> (Int, Int)
resetLength n k = go 0 [Shard s s | qs <- elems (deal [bit n - 1]), let s = S.fromList qs]
  where
    singletons = elems (deal (map bit [0 .. n - 1]))
    go depth shards
      | or [q `S.member` frontier s | (qs, s) <- zip singletons shards, q <- qs] =
          (depth, sum (map (S.size . seen) shards))
      | otherwise = go (depth + 1) (level (images n k) shards)

main :: IO ()
main = do
  [n, count] <- map read <$> getArgs
  mapM_ (\k -> print (k, resetLength n k)) (take count [n `div` 2, n `div` 2 - 1 .. 1])
