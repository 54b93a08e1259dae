-- Wagner's algorithm for the generalised birthday problem: finds 2^k distinct numbers whose hashes cancel under xor.
-- Each round pairs the rows that agree in their next digit. usage: birthday DIGIT_BITS K PUZZLES
module Main (main) where

import Control.Monad (forM_)
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import qualified Data.IntMap.Strict as IntMap
import qualified Data.IntSet as IntSet
import Data.List (sort, tails)
import qualified Data.Set as Set
import Data.Word (Word64)
import System.Environment (getArgs)

data Origin = Leaf !Int | Pair !Origin !Origin

-- What is left of a hash of 128 bits, and the numbers that it came from.
data Row = Row {high :: !Word64, low :: !Word64, origin :: !Origin}

-- What one task made, by the shard that takes it next.
type Outbox = Array Int [Row]

shards :: Int
shards = 128

mix :: Word64 -> Word64
mix = fold 31 . (* 0x94d049bb133111eb) . fold 27 . (* 0xbf58476d1ce4e5b9) . fold 30 . (* 0x9e3779b97f4a7c15)
  where
    fold n x = x `xor` (x `shiftR` n)

leaves :: Origin -> [Int]
leaves (Leaf i) = [i]
leaves (Pair a b) = leaves a ++ leaves b

post :: [Row] -> Outbox
post rows = accumArray (flip (:)) [] (0, shards - 1) [(fromIntegral (low row) .&. (shards - 1), row) | row <- rows]

collisions :: Int -> [Row] -> [(Row, Row)]
collisions bits rows = [(a, b) | group <- IntMap.elems groups, a : rest <- tails group, b <- rest]
  where
    groups = IntMap.fromListWith (++) [(fromIntegral (low row .&. (bit bits - 1)), [row]) | row <- rows]

solve :: Int -> Int -> Int -> [[Int]]
solve bits k puzzle = Set.toList (Set.fromList (concat (exchange rdeepseq finish (iterate (exchange rseq pairUp) start !! (k - 1)))))
  where
    perShard = bit (bits + 1) `div` shards
    start = parMap rseq (\s -> post (map hashed [s * perShard .. (s + 1) * perShard - 1])) [0 .. shards - 1]
    hashed i = let x = fromIntegral (puzzle `shiftL` 32 + 2 * i) in Row (mix x) (mix (x + 1)) (Leaf i)

    exchange :: Strategy a -> ([Row] -> a) -> [Outbox] -> [a]
    exchange strategy work boxes = runEval $ do
      ready <- evalList rseq boxes
      parList strategy [work (concatMap (! s) ready) | s <- [0 .. shards - 1]]

    pairUp rows =
      post
        [ Row (h `shiftR` bits) (l `shiftR` bits .|. h `shiftL` (64 - bits)) (Pair (origin a) (origin b))
        | (a, b) <- collisions bits rows
        , let h = high a `xor` high b
        , let l = low a `xor` low b
        , h /= 0 || l /= 0
        ]

    -- The last round cancels two digits.
    finish rows =
      [ sort numbers
      | (a, b) <- collisions (2 * bits) rows
      , let numbers = leaves (Pair (origin a) (origin b))
      , IntSet.size (IntSet.fromList numbers) == bit k
      ]

main :: IO ()
main = do
  [bits, k, puzzles] <- map read <$> getArgs
  forM_ [1 .. puzzles] $ \puzzle ->
    putStrLn ("puzzle " ++ show puzzle ++ ": solutions start " ++ show (map (take 2) (solve bits k puzzle)))
