{-# LANGUAGE RecordWildCards #-}
-- The Bayesian network of least description length for binary data, by dynamic programming over sets of variables.
-- Arguments: the number of variables, the most parents of one, the number of observations, and a seed.
import Control.Parallel (pseq)
import Control.Parallel.Strategies
import Data.Array (Array)
import Data.Array.Unboxed
import Data.Bits
import qualified Data.IntMap.Lazy as Lazy
import Data.List (foldl', sort)
import System.Environment (getArgs)
import System.Random
import Text.Printf

type Vars = Int

data Family = Family { cost :: !Double, parents :: !Vars } deriving (Eq, Ord)

data Net = Net { total :: !Double, families :: [(Int, Vars)] }

members :: Vars -> [Int]
members 0 = []
members s = countTrailingZeros s : members (s .&. (s - 1))

choose :: Int -> Int -> [Vars]
choose _ 0 = [0]
choose n k = [setBit s top | top <- [k - 1 .. n - 1], s <- choose top (k - 1)]

-- Each variable is a noisy function of up to three earlier ones.
observations :: Int -> Int -> Int -> UArray Int Int
observations n rows seed = listArray (1, rows) (map draw [1 .. rows] `using` parListChunk 1000 rseq)
  where
    causes = [take (min v 3) (randomRs (0, v - 1) (mkStdGen (seed + v))) | v <- [0 .. n - 1]]
    draw row = foldl' assign 0 (zip3 [0 ..] causes (randoms (mkStdGen (seed * 1000003 + row))))
    assign values (v, from, luck)
      | luck < chance = setBit values v
      | otherwise = values
      where
        chance = [0.15, 0.8, 0.35, 0.9 :: Double] !! length (filter (testBit values) from)

-- The nats that it takes to write down these columns.
information :: UArray Int Int -> Vars -> Double
information rows vars = sum [fromIntegral c * log (size / fromIntegral c) | c <- elems counts, c > 0]
  where
    columns = members vars
    size = fromIntegral (rangeSize (bounds rows))
    counts = accumArray (+) 0 (0, bit (popCount vars) - 1) [(cell row, 1) | row <- elems rows] :: UArray Int Int
    cell row = foldl' (\acc v -> 2 * acc + (row `shiftR` v .&. 1)) 0 columns

learn :: Int -> Int -> UArray Int Int -> Net
learn n limit rows = rows `pseq` (Lazy.elems joint `using` parListChunk 50 rseq) `pseq` foldr fill (best ! everything) [1 .. n]
  where
    everything = bit n - 1
    fill k rest = (map (best !) (choose n k) `using` parListChunk 500 rseq) `pseq` rest

    joint = Lazy.fromList [(s, information rows s) | k <- [0 .. limit + 1], s <- choose n k]
    penalty = log (fromIntegral (rangeSize (bounds rows))) / 2
    family v ps = Family (joint Lazy.! setBit ps v - joint Lazy.! ps + penalty * 2 ^ popCount ps) ps

    -- For each variable, its best parents within each set of the others.
    within :: Array Int (Array Vars Family)
    within = listArray (0, n - 1) [listArray (0, bit (n - 1) - 1) [pick v (widen v s) | s <- [0 .. bit (n - 1) - 1]] | v <- [0 .. n - 1]]
    pick v s = minimum ([family v s | popCount s <= limit] ++ [bestWithin v (clearBit s u) | u <- members s])
    bestWithin v s = within ! v ! narrow v s
    widen v s = s + (s .&. negate (bit v))
    narrow v s = s - (s .&. negate (bit v)) `shiftR` 1

    -- The best network on each set: some variable comes last.
    best :: Array Vars Net
    best = listArray (0, everything) (Net 0 [] : [foldr1 better (map (endingIn s) (members s)) | s <- [1 .. everything]])
    endingIn s v = Net (total + cost) ((v, parents) : families)
      where
        Net {..} = best ! clearBit s v
        Family {..} = bestWithin v (clearBit s v)
    better a b = if total a <= total b then a else b

main :: IO ()
main = do
  [n, limit, rows, seed] <- map read <$> getArgs
  let net = learn n limit (observations n rows seed)
  printf "%.2f nats\n" (total net)
  putStrLn (unwords [show v ++ "<-" ++ show (members ps) | (v, ps) <- sort (families net)])
