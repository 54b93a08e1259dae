-- Which resistances can be made from exactly n unit resistors, in series and in parallel? The reciprocal of such a
-- resistance is one too, so only those of at most 1 are kept.
--
-- Arguments: n, and the number of pairs that one task combines.
import Control.Parallel
import Data.Array
import Data.List (foldl')
import qualified Data.Set as Set
import System.Environment (getArgs)

-- In lowest terms.
data Fraction = Fraction !Int !Int deriving Eq

instance Ord Fraction where
  compare (Fraction a b) (Fraction c d) = compare (a * d) (c * b)

instance Show Fraction where
  show (Fraction a b) = show a ++ "/" ++ show b

type Values = Set.Set Fraction

-- Two networks or their duals in series, or the dual of that.
joined :: Fraction -> Fraction -> [Fraction]
joined (Fraction a b) (Fraction c d) = [series a b c d, series b a c d, series a b d c, series b a d c]
  where
    series p q r s = let n = p * s + r * q; m = q * s; g = gcd n m in Fraction (min n m `quot` g) (max n m `quot` g)

-- Large sets are cut at a middle value, and the two sides are merged in parallel.
merge :: Values -> Values -> Values
merge xs ys
  | Set.size xs < Set.size ys = merge ys xs
  | Set.size ys < 20000 = Set.union xs ys
  | otherwise = high `par` (low `pseq` Set.union low (Set.insert pivot high))
  where
    pivot = Set.elemAt (Set.size xs `div` 2) xs
    (xsLow, xsHigh) = Set.split pivot xs
    (ysLow, ysHigh) = Set.split pivot ys
    low = merge xsLow ysLow
    high = merge xsHigh ysHigh

both :: Values -> Values -> Values
both left right = right `par` (left `pseq` right `pseq` merge left right)

products :: Int -> Values -> Values -> Values
products grain xs ys
  | Set.size xs < Set.size ys = products grain ys xs
  | Set.size xs * Set.size ys <= grain = Set.fromList [z | x <- Set.toList xs, y <- Set.toList ys, z <- joined x y]
  | otherwise = both (products grain low ys) (products grain high ys)
  where (low, high) = Set.splitAt (Set.size xs `div` 2) xs

mergeAll :: [Values] -> Values
mergeAll [xs] = xs
mergeAll sets = both (mergeAll front) (mergeAll back)
  where (front, back) = splitAt (length sets `div` 2) sets

main :: IO ()
main = do
  [n, grain] <- map read <$> getArgs
  let values = listArray (1, n) (map made [1 .. n])
      made 1 = Set.singleton (Fraction 1 1)
      made k = mergeAll [products grain (values ! i) (values ! (k - i)) | i <- [1 .. k `div` 2]]
      count xs = 2 * Set.size xs - fromEnum (Fraction 1 1 `Set.member` xs)
      nearest (name, target) = name ++ " lies between " ++ unwords
        [maybe "nothing" show (look target (values ! n)) | look <- [Set.lookupLT, Set.lookupGT]]
  putStrLn ("resistances " ++ show (map count (elems values)))
  mapM_ (putStrLn . nearest) [("1/pi", Fraction 31830988618 100000000000), ("1/e", Fraction 36787944117 100000000000)]
  putStrLn ("greatest denominator " ++ show (foldl' (\m (Fraction _ b) -> max m b) 0 (values ! n)))
