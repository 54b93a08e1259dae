-- Searches for conjunctive filters that select orders with a high mean price. A table is a record of lazily built
-- indexes, and a filter is a closure over one of them.
-- Arguments: orders, filters.
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import qualified Data.IntMap as IM
import qualified Data.IntSet as IS
import Data.List
import System.Environment (getArgs)

data Order = Order {price :: Int, attributes :: [Int]}

data Table = Table {rows :: Array Int Order, indexes :: [IM.IntMap IS.IntSet]}

mix :: Int -> Int -> Int
mix a b = let x = (a `xor` (b * 7046029254386353131)) * 2685821657736338717 in (x `xor` (x `shiftR` 29)) .&. maxBound

table :: Int -> Table
table n = Table orders [IM.map IS.fromList (IM.fromListWith (++) [(attributes o !! c, [i]) | (i, o) <- assocs orders]) | c <- [0 .. 3]]
  where orders = listArray (1, n) [Order (mix i 9 `mod` 1000) [mix (mix i 7) c `mod` 200 | c <- [1 .. 4]] | i <- [1 .. n]]

-- | The orders whose attribute lies in a range.
between :: IM.IntMap IS.IntSet -> Int -> Int -> IS.IntSet
between index low high = IS.unions [IM.findWithDefault IS.empty v index | v <- [low .. high]]

main :: IO ()
main = do
  [n, filters] <- map read <$> getArgs
  let t = table n
      columns = map between (indexes t)
      score f = (sum prices `div` (20 + length prices), f)
        where
          chosen = [(columns !! ((f + k) `mod` 4)) low (low + 7) | k <- [0, 1], let low = mix (mix f 3) k `mod` 190]
          prices = [price (rows t ! i) | i <- IS.toList (foldl1' IS.intersection chosen)]
  print (sum (map IM.size (indexes t)))
  print (take 3 (sortBy (flip compare) (parMap rdeepseq score [1 .. filters])))
