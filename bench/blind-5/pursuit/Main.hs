-- Can three cops catch a robber on a random cubic graph, and how fast? Retrograde analysis over all positions.
-- Arguments: the number of vertices, which is even, and a seed for each graph.
import Control.Monad (forM_)
import Control.Parallel.Strategies
import Data.List (sortOn)
import qualified Data.Vector as V
import qualified Data.Vector.Unboxed as U
import Data.Word (Word8)
import System.Environment (getArgs)
import System.Random (mkStdGen, randoms)

-- Where a player may go from each vertex. Staying is allowed.
type Graph = V.Vector (U.Vector Int)

-- For each position, the number of moves in which the cops win, or `never`.
type Table = U.Vector Word8

never :: Word8
never = maxBound

-- A cycle and a random perfect matching.
cubic :: Int -> Int -> Graph
cubic n seed = V.generate n $ \v -> U.fromList [v, (v + 1) `mod` n, (v - 1) `mod` n, partner U.! v]
  where
    shuffled = map snd (sortOn fst (zip (randoms (mkStdGen seed) :: [Int]) [0 .. n - 1]))
    (left, right) = splitAt (n `div` 2) shuffled
    partner = U.replicate n 0 U.// (zip left right ++ zip right left)

index :: Int -> Int -> Int -> Int -> Int -> Int
index n a b c r = ((a * n + b) * n + c) * n + r

-- One spark for each placing of the first two cops.
tabulate :: Int -> (Int -> Int -> Int -> Int -> Word8) -> Table
tabulate n f = U.concat (parMap rseq block [(a, b) | a <- [0 .. n - 1], b <- [0 .. n - 1]])
  where
    block (a, b) = U.generate (n * n) $ \i -> let (c, r) = i `quotRem` n in f a b c r
{-# INLINE tabulate #-}

-- From the table with the cops to move, the same with one more move allowed.
deepen :: Graph -> Table -> Table
deepen graph table = fleeing `seq` tabulate n chase
  where
    n = V.length graph
    fleeing = tabulate n flee
    flee a b c r
      | r == a || r == b || r == c = 0
      | otherwise = U.maximum (U.map (\r' -> table U.! index n a b c r') (graph V.! r))
    chase a b c r
      | known /= never = known
      | best == never = never
      | otherwise = best + 1
      where
        known = table U.! index n a b c r
        best = over a $ \a' -> over b $ \b' -> over c $ \c' -> fleeing U.! index n a' b' c' r
    over v f = U.foldl' (\m v' -> min m (f v')) never (graph V.! v)
    {-# INLINE over #-}

solve :: Graph -> (Int, Table)
solve graph = go 0 (tabulate n caught)
  where
    n = V.length graph
    caught a b c r = if r == a || r == b || r == c then 0 else never
    go moves table
      | next == table = (moves, table)
      | otherwise = go (moves + 1) next
      where
        next = deepen graph table

main :: IO ()
main = do
  n : seeds <- map read <$> getArgs
  forM_ seeds $ \seed -> do
    let (longest, table) = solve (cubic n seed)
        (time, start) = minimum [ (U.maximum (U.slice (index n a b c 0) n table), [a, b, c])
                                | a <- [0 .. n - 1], b <- [a .. n - 1], c <- [b .. n - 1] ]
    putStrLn $ "graph " ++ show seed ++ ": the longest chase has " ++ show longest ++ " moves"
    putStrLn $ if time == never then "the robber escapes" else "from " ++ show start ++ " the cops need " ++ show time
