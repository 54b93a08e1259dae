-- A long run of operations, with keys whose hashes often clash or share their low digits. The order of entries counts.
import Control.DeepSeq (force)
import qualified Data.HashMap.Lazy as Lazy
import qualified Data.HashMap.Strict as M
import qualified Data.HashSet as S
import Data.Hashable
import Data.List (foldl')
import Data.Monoid (Sum (..))

newtype Key = Key Int deriving (Eq, Ord, Show, Read)

instance Hashable Key where
  hashWithSalt salt key = hashWithSalt salt (hash key)
  hash (Key n) = [n `mod` 7, n * 1024, n * 2 ^ 57, n * 0x2545f4914f6cdd1d, n] !! (n `mod` 5)

-- Equal keys that can be told apart.
data Tagged = Tagged Int Char deriving (Show)

instance Eq Tagged where
  Tagged a _ == Tagged b _ = a == b

instance Hashable Tagged where
  hashWithSalt salt _ = salt

noise :: Int -> Int -> Int
noise limit i = (i * i * 7919 + i * 104729) `div` 13 `mod` limit

other :: Int -> M.HashMap Key Int
other i = M.fromListWith (-) [(Key (noise 300 (i + j)), j) | j <- [1 .. noise 90 i]]

step :: M.HashMap Key Int -> Int -> M.HashMap Key Int
step m i = case noise 17 i of
  0 -> M.union m (other i)
  1 -> M.unionWith (-) (other i) m
  2 -> M.difference m (other i)
  3 -> M.intersectionWith (+) m (M.unions (map other [i .. i + 9]))
  4 -> M.filterWithKey (\(Key k) x -> (k + x) `mod` 5 > 0) m
  5 -> foldl' (flip M.delete) m (M.keys (other i))
  6 -> M.mapKeys (\(Key k) -> Key (k * 7 `mod` 300)) m
  7 -> M.differenceWith (\x y -> if x > y then Just y else Nothing) m (other i)
  8 -> Lazy.unionWithKey (\(Key k) x y -> k + x - y) m (other i)
  9 -> M.alter (maybe (Just i) (const Nothing)) key m
  10 -> M.adjust negate key m
  11 -> snd (M.traverseWithKey (\_ x -> ((), x + 1)) m)
  _ -> M.insertWith (-) key i m
  where
    key = Key (noise 300 (3 * i))

main :: IO ()
main = do
  let maps = scanl step M.empty [1 .. 1500]
      sets = map M.keysSet maps
      neighbours f xs = hash (zipWith f xs (tail xs))
  print (hash (map M.toList maps), hash maps, hash sets, last maps, Just (last sets))
  print (neighbours compare maps, neighbours (==) maps, neighbours M.isSubmapOf maps, neighbours compare sets)
  print [neighbours (\a b -> S.toList (f a b)) sets | f <- [S.union, S.difference, S.intersection]]
  print (and [m == M.fromList (reverse (M.toList m)) && read (show m) == m | m <- take 100 maps])
  print (hash [getSum (foldMap (\x -> Sum (1 / (0.1 + fromIntegral x))) m) :: Double | m <- maps])
  print (hash [(M.foldl (flip (:)) [] m, M.foldr' (:) [] m, fst (traverse (\x -> ([x], x)) m), sum m) | m <- maps])
  let tagged tag = [[Tagged n tag | n <- ns] | ns <- [[1], [2], [1, 2], [3, 2, 1]]]
      mapOf keys = M.fromList (zip keys (map show keys))
      joined as bs = M.unionWithKey (\key x y -> show key ++ x ++ y) (mapOf as) (mapOf bs)
  mapM_ print
    [(S.fromList (as ++ bs), foldr S.insert (S.fromList as) bs, joined as bs) | as <- tagged 'a', bs <- tagged 'b']
  let big = M.fromList [(show n, n) | n <- [1 .. 30000 :: Int]]
  print (hash (M.keys big), M.size (force big), big M.! "777", S.map (`div` 3) (S.fromList [-40, -33 .. 200 :: Int]))
