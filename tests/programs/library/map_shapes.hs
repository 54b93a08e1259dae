-- Each operation on a Map, a Set or an IntMap gives the shape that GHC's does. The shape
-- shows in how foldMap brackets. Each line is a digest of many random cases.
import Data.Bits
import qualified Data.IntMap as I
import Data.List (foldl', nub, sort)
import qualified Data.Map as M
import qualified Data.Map.Merge.Lazy as Merge
import qualified Data.Map.Strict as Strict
import qualified Data.Set as S

-- Far from associative.
newtype Digest = Digest Int

instance Semigroup Digest where Digest a <> Digest b = Digest ((a * 31337 + b * 7919 + a * b + 1) `mod` 1000000007)
instance Monoid Digest where mempty = Digest 5

shape :: Foldable t => t a -> Int
shape xs = case foldMap (const (Digest 3)) xs of Digest n -> n

randoms :: Int -> [Int]
randoms = map (\s -> shiftR s 33 .&. 0xffffff) . tail . iterate (\s -> s * 6364136223846793005 + 1442695040888963407)

-- Up to 70 keys. Many lists start with a long ascending run.
keysOf :: Int -> [Int]
keysOf seed = case randoms seed of
  a : b : c : rest ->
    let keys = map (`mod` 100) (take (a `mod` (1 + b `mod` 70)) rest)
        (front, back) = splitAt (c `mod` 60) keys
     in if even b then sort (nub front) ++ back else keys

type Table = M.Map Int Int

tableOf :: [Int] -> Table
tableOf keys = M.fromList (zip keys keys)

cases :: [(Int, [Int], [Int])]
cases = [(seed * 37 `mod` 100, keysOf seed, keysOf (seed + 100000)) | seed <- [1 .. 600]]

report :: String -> (Int -> [Int] -> [Int] -> [Int]) -> IO ()
report name shapes = putStrLn (name ++ " " ++ show (foldl' mix 0 (concat [shapes k a b | (k, a, b) <- cases])))
  where mix h n = (h * 131 + n) `mod` 1000000007

onMaps :: String -> (Int -> Table -> Table -> [Table]) -> IO ()
onMaps name f = report name (\k a b -> map shape (f k (tableOf a) (tableOf b) ++ f k (tableOf a) (tableOf (filter (< k) a)) ++ f k (tableOf (filter (> k) a)) (tableOf a)))

onSets :: String -> (Int -> S.Set Int -> S.Set Int -> [S.Set Int]) -> IO ()
onSets name f = report ("Set " ++ name) (\k a b -> map shape (f k (S.fromList a) (S.fromList b) ++ f k (S.fromList a) (S.fromList (filter (< k) a))))

pair :: (a, a) -> [a]
pair (a, b) = [a, b]

main :: IO ()
main = do
  let some k x = if x `mod` 7 < k `mod` 9 then Nothing else Just x
      keep k x = x `mod` 7 >= k `mod` 9 - 2
      entries = map (\x -> (x, x))
  report "fromList" (\_ a _ -> [shape (tableOf a), shape (Strict.fromList (entries a)), shape (S.fromList a)])
  report "fromListWith" (\_ a _ -> [shape (M.fromListWith (+) (entries a)), shape (Strict.fromListWith (+) (entries a))])
  report "fromAscList" (\_ a _ -> [shape (M.fromAscList (entries (sort a))), shape (Strict.fromAscList (entries (sort a))), shape (S.fromAscList (sort a))])
  report "fromDescList" (\_ a _ -> let d = reverse (sort a) in [shape (M.fromDescList (entries d)), shape (Strict.fromDescList (entries d)), shape (S.fromDescList d)])
  report "IntMap" (\k a _ -> [shape (I.fromList (entries (map f a))) | f <- [id, subtract k, \x -> (x - k) * 1021, \x -> shiftL x 57]])
  onMaps "insert" (\k a b -> [M.insert k 0 a, foldr (\x -> M.insertWith (+) x 1) a (M.keys b), snd (M.insertLookupWithKey (\_ x _ -> x) k 0 a)])
  onMaps "delete" (\k a b -> [M.delete k a, foldr M.delete a (M.keys b), M.adjust succ k a, M.update (const Nothing) k a])
  onMaps "alter" (\k a b -> [foldr (M.alter (maybe (Just 0) (const Nothing))) a (M.keys b)] ++ M.alterF (const [Nothing, Just 0]) k a)
  onMaps "union" (\_ a b -> [M.union a b, M.union b a, M.union a a, M.unions [a, b, M.map id a]])
  onMaps "unionWith" (\_ a b -> [M.unionWith (+) a b, M.unionWith (+) b a, Strict.unionWith (+) a b, M.unionsWith (+) [a, b, a]])
  onMaps "difference" (\_ a b -> [M.difference a b, M.difference b a, M.withoutKeys a (M.keysSet b)])
  onMaps "differenceWith" (\k a b -> [M.differenceWith (const . some k) a b, Strict.differenceWith (const . some k) b a])
  onMaps "intersection" (\_ a b -> [M.intersection a b, M.intersection b a, M.restrictKeys a (M.keysSet b)])
  onMaps "intersectionWith" (\_ a b -> [M.intersectionWith (+) a b, Strict.intersectionWith (+) b a])
  onMaps "mergeWithKey" (\k a b -> [M.mergeWithKey (\_ x _ -> some k x) (M.filter even) id a b])
  onMaps "merge" (\k a b -> [Merge.merge (Merge.filterMissing (const (keep k))) (Merge.mapMaybeMissing (const (some k))) (Merge.zipWithMaybeMatched (\_ x _ -> some k x)) a b])
  onMaps "filter" (\k a _ -> [M.filter (keep k) a, M.filter (/= k) a])
  onMaps "partition" (\k a _ -> pair (M.partition (keep k) a) ++ pair (M.partition (< k) a))
  onMaps "mapMaybe" (\k a b -> [M.mapMaybe (some k) a, Strict.mapMaybe (some k) a, M.compose a b] ++ M.traverseMaybeWithKey (\_ x -> [some k x]) a)
  onMaps "mapEither" (\k a _ -> pair (M.mapEither (\x -> maybe (Left x) Right (some k x)) a))
  onMaps "split" (\k a _ -> pair (M.split k a) ++ M.splitRoot a ++ case M.splitLookup k a of (l, _, r) -> [l, r])
  onMaps "antitone" (\k a _ -> [M.takeWhileAntitone (< k) a, M.dropWhileAntitone (< k) a] ++ pair (M.spanAntitone (< k) a))
  onMaps "take" (\k a _ -> let i = k `mod` 30 in [M.take i a, M.drop i a] ++ pair (M.splitAt i a))
  onMaps "At" (\k a _ -> concat [[M.deleteAt i a, M.updateAt (const (some k)) i a] | not (null a), let i = k `mod` length a])
  onMaps "ends" (\k a _ -> [M.deleteMin a, M.deleteMax a, M.updateMin (some k) a, M.updateMax (some k) a] ++ [m | Just (_, m) <- [M.minView a, M.maxView a]])
  onMaps "mapKeys" (\k a _ -> [M.mapKeys (xor k) a, M.mapKeys (+ 1) a, M.mapKeysWith (+) (`div` 2) a, M.mapKeysMonotonic succ a, M.fromSet id (M.keysSet a)])
  onSets "insert" (\k a b -> [S.insert k a, foldr S.delete a b] ++ S.alterF (const [False, True]) k a)
  onSets "combined" (\_ a b -> [S.union a b, S.union b a, S.difference a b, S.intersection a b, S.intersection b a])
  onSets "parts" (\k a _ -> [S.filter (keep k) a, S.map (xor k) a, S.take (k `mod` 30) a, S.drop (k `mod` 30) a] ++ pair (S.partition (keep k) a) ++ pair (S.split k a))
  report "Set products" (\k a b -> let x = S.fromList a; y = S.fromList (take (k `mod` 6) b) in [shape (S.cartesianProduct x y), shape (S.cartesianProduct y x), shape (S.disjointUnion x y)])
  report "Set powerSet" (\k a _ -> let p = S.powerSet (S.fromList (take (k `mod` 7) a)) in shape p : map shape (S.toList p))
