-- Finds the homometric families of k points on a circle of n: sets that no rotation or reflection
-- relates, but that have the same multiset of distances. The first stage lists the bracelets that
-- begin with given gaps, and puts them in buckets by their distances. The second reads one bucket
-- of every array, and groups equal distances.
-- Arguments: n (at most 60), k (at most 15), and the number of gaps in a prefix.
module Main (main) where

import Control.DeepSeq (NFData (..))
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List (foldl', tails)
import Data.Map.Strict (Map)
import qualified Data.Map.Strict as Map
import System.Environment (getArgs)

-- | How often each distance occurs, in four bits each.
data Spectrum = Spectrum !Int !Int deriving (Eq, Ord)

data Bracelet = Bracelet {spectrum :: !Spectrum, points :: !Int}

instance NFData Bracelet where
  rnf b = b `seq` ()

-- | For each size of family, how many there are and the least member of any.
type Census = Map Int (Int, Int)

buckets :: Int
buckets = 251

-- | The first gaps of a bracelet, of which the first is the least.
prefixes :: Int -> Int -> Int -> [[Int]]
prefixes n k depth = [g : rest | g <- [1 .. n `div` k], rest <- go g (depth - 1) (n - g * k)]
  where
    go :: Int -> Int -> Int -> [[Int]]
    go _ 0 _ = [[]]
    go g d slack = [g + e : rest | e <- [0 .. slack], rest <- go g (d - 1) (slack - e)]

-- | The ways to write a total as so many parts, none below the least.
compositions :: Int -> Int -> Int -> [[Int]]
compositions _ 1 total = [[total]]
compositions least parts total =
  [g : rest | g <- [least .. total - least * (parts - 1)], rest <- compositions least (parts - 1) (total - g)]

canonical :: Int -> [Int] -> Bool
canonical k gaps = leastOf gaps && leastOf (reverse gaps)
  where
    leastOf gs = all (gaps <=) (take k (tails (gs ++ gs)))

bracelet :: Int -> [Int] -> Bracelet
bracelet n gaps = Bracelet (Spectrum (pack [1 .. half `div` 2]) (pack [half `div` 2 + 1 .. half])) set
  where
    half = n `div` 2
    set = foldl' setBit 0 (init (scanl (+) 0 gaps))
    pack = foldl' (\acc d -> 16 * acc + popCount (set .&. (shiftR set d .|. shiftL set (n - d)))) 0

scatter :: Int -> Int -> [Int] -> Array Int [Bracelet]
scatter n k prefix =
  accumArray (flip (:)) [] (0, buckets - 1)
    [ (bucket (spectrum b), b)
    | rest <- compositions (head prefix) (k - length prefix) (n - sum prefix)
    , let gaps = prefix ++ rest
    , canonical k gaps
    , let b = bracelet n gaps
    ]
  where
    bucket (Spectrum x y) = (x + 7 * y) `mod` buckets

combine :: (Int, Int) -> (Int, Int) -> (Int, Int)
combine (a, x) (b, y) = let c = a + b; z = min x y in c `seq` z `seq` (c, z)

census :: [Bracelet] -> Census
census bs = Map.fromListWith combine [(size, (1, least)) | (size, least) <- Map.elems families]
  where
    families = Map.fromListWith combine [(spectrum b, (1, points b)) | b <- bs]

main :: IO ()
main = do
  [n, k, depth] <- map read <$> getArgs
  let rows = map (scatter n k) (prefixes n k depth) `using` parBuffer 200 rdeepseq
      columns = parMap rdeepseq (\c -> census (concatMap (! c) rows)) [0 .. buckets - 1]
  putStrLn ("prefixes " ++ show (length rows))
  putStr $ unlines
    [ show count ++ " families of " ++ show size ++ ", such as that of " ++ show (filter (testBit least) [0 .. n - 1])
    | (size, (count, least)) <- Map.toList (Map.unionsWith combine columns)
    ]
