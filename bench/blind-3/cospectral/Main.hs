-- How many trees share their spectrum with another? A tree's characteristic polynomial is its matching polynomial,
-- so we list every free tree once, from its centroid, and group the trees by their numbers of matchings.
--
-- Arguments: the number of vertices (odd, so that the centroid is one vertex), the greatest degree, and the buckets.
import Control.DeepSeq (NFData (..))
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List (foldl', tails)
import qualified Data.Map.Strict as Map
import System.Environment (getArgs)

type Poly = [Int]

plus :: Poly -> Poly -> Poly
plus (a : as) (b : bs) = let c = a + b in c `seq` c : plus as bs
plus as [] = as
plus [] bs = bs

times :: Poly -> Poly -> Poly
times [] _ = []
times [a] bs = map (a *) bs
times (a : as) bs = plus (map (a *) bs) (0 : times as bs)

-- A rooted tree, with all its matchings and those that leave the root free.
data Rooted = Rooted {order :: !Int, matchings :: Poly, rootFree :: Poly, branches :: [Rooted]}

vertex :: Rooted
vertex = Rooted 1 [1] [1] []

graft :: Rooted -> Rooted -> Rooted
graft (Rooted n m f bs) b@(Rooted n' m' f' _) =
  Rooted (n + n') (plus (times m m') (0 : times f f')) (times f m') (b : bs)

-- Every way to bring a tree to n vertices with at most k more branches from a stock, which has the largest first.
complete :: Int -> Int -> [Rooted] -> Rooted -> [Rooted]
complete n k stock tree
  | missing == 0 = [tree]
  | otherwise = [ t | rest@(b : _) <- takeWhile enough (tails (dropWhile ((> missing) . order) stock))
                    , t <- complete n (k - 1) rest (graft tree b) ]
  where
    missing = n - order tree
    enough (b : _) = k * order b >= missing
    enough [] = False

rootedUpTo :: Int -> Int -> [Rooted]
rootedUpTo degree n = foldl' (\stock size -> complete size (degree - 1) stock vertex ++ stock) [] [1 .. n]

-- A tree's polynomial as one number, and the branches at its centroid.
data Entry = Entry !Integer ![Rooted]

instance NFData Entry where
  rnf x = x `seq` ()

entry :: Rooted -> Entry
entry tree = Entry (foldr (\c rest -> toInteger c + rest `shiftL` 18) 0 (drop 2 (matchings tree))) (branches tree)

draw :: [Rooted] -> String
draw bs = "(" ++ concatMap (draw . branches) bs ++ ")"

-- For each size of family, how many there are and the first drawing of a member.
type Tally = Map.Map Int (Int, String)

combine :: (Int, String) -> (Int, String) -> (Int, String)
combine (m, s) (n, t) = let k = m + n; u = min s t in k `seq` u `seq` (k, u)

tally :: [Entry] -> Tally
tally entries = Map.fromListWith combine
  [(length family, (1, minimum (map draw family))) | family <- Map.elems families]
  where families = Map.fromListWith (++) [(key, [bs]) | Entry key bs <- entries]

main :: IO ()
main = do
  [n, degree, buckets] <- map read <$> getArgs
  let stock = rootedUpTo degree (n `div` 2)
      row rest = accumArray (flip (:)) [] (0, buckets - 1)
        [ (fromInteger (key `mod` 1000003) `mod` buckets, e)
        | e@(Entry key _) <- map entry (complete n (degree - 1) rest (graft vertex (head rest))) ]
      rows = map row (init (tails stock)) `using` parBuffer 200 rdeepseq :: [Array Int [Entry]]
      columns = parMap rdeepseq (\i -> tally (concatMap (! i) rows)) [0 .. buckets - 1]
  putStrLn (show (length rows) ++ " largest branches")
  let total = Map.toList (Map.unionsWith combine columns)
  putStrLn (show (sum [size * count | (size, (count, _)) <- total]) ++ " trees")
  putStrLn ("families by size " ++ show [(size, count) | (size, (count, _)) <- take 8 total])
  putStrLn ("the largest has " ++ show (fst (last total)) ++ ", such as " ++ snd (snd (last total)))
