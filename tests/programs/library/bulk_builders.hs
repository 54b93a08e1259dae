-- Maps and sets that are built from long lists have GHC's entries and shapes, and short sorts GHC's laziness.
import Data.Bits
import qualified Data.IntMap as I
import qualified Data.IntMap.Strict as StrictI
import Data.List (foldl', sort, sortOn)
import qualified Data.Map as M
import qualified Data.Map.Strict as Strict
import Data.Ord (Down (..))
import qualified Data.Set as S

-- Far from associative, so it shows a tree's shape.
newtype Digest = Digest Int

instance Semigroup Digest where Digest a <> Digest b = Digest (mix a b + a * b `mod` 1000000007)
instance Monoid Digest where mempty = Digest 5

mix :: Int -> Int -> Int
mix a b = (a * 31337 + b * 7919 + 1) `mod` 1000000007

digest :: Foldable t => t Int -> Int
digest xs = case foldMap Digest xs of Digest n -> n

randoms :: Int -> [Int]
randoms = map (\s -> shiftR s 33) . tail . iterate (\s -> s * 6364136223846793005 + 1442695040888963407)

-- Equal keys that can be told apart.
data Tagged = Tagged Int Int

instance Eq Tagged where Tagged a _ == Tagged b _ = a == b
instance Ord Tagged where compare (Tagged a _) (Tagged b _) = compare a b

keyLists :: [[Int]]
keyLists =
  [ order (map (`rem` range) (take count (randoms (count + range))))
  | count <- [0, 1, 2, 31, 32, 33, 47, 48, 49, 63, 64, 65, 112, 200, 1500]
  , range <- [7, 70, 1000, maxBound]
  , order <- [id, reverse . sort, \keys -> [-40 .. -1] ++ keys, map (`shiftL` 40)]
  ]

report :: String -> ([(Int, Int)] -> [Int]) -> IO ()
report name result = putStrLn (name ++ " " ++ show (foldl' mix 0 (concat [result (zip keys [1 ..]) | keys <- keyLists])))

main :: IO ()
main = do
  report "Map.fromListWith" (\pairs -> let m = M.fromListWith mix pairs in digest m : M.keys m)
  report "Strict.fromListWithKey" (\pairs -> [digest (Strict.fromListWithKey (\k a b -> mix k (a - b)) pairs)])
  report "Map.fromList" (\pairs -> [digest (M.fromList pairs)])
  report "Set.fromList" (\pairs -> [digest (S.fromList (map fst pairs))])
  report "the last key stays" (\pairs -> [tag | Tagged _ tag <- S.toList (S.fromList (map (uncurry Tagged) pairs))])
  report "IntMap.fromListWith" (\pairs -> let m = I.fromListWith mix pairs in digest m : I.keys m)
  report "lazy values" (\pairs -> let bad = [(k, undefined) | (k, _) <- pairs] in
    [M.size (M.fromListWith undefined bad), I.size (I.fromListWith undefined bad)])
  report "sort" (sort . map fst)
  report "sort of words" (map fromIntegral . sort . map (\(k, _) -> fromIntegral k :: Word))
  report "sortOn" (map snd . sortOn fst)
  report "sortOn Down" (map snd . sortOn (Down . fst))
  print (sortOn Down [minBound, 0, maxBound, -1 :: Int], sort "the quick brown fox")
  print (length (sort [undefined :: Int]), length (sortOn (undefined :: () -> Int) [()]))
  print (map fst (sortOn fst [(2 :: Int, undefined), (1, undefined)]))
  -- These pass the size at which a draft is finished early.
  let many seed = [(k `mod` 900000, 1) | k <- take 1000000 (randoms seed)]
  print (digest (Strict.fromListWith (+) (many 1)), digest (StrictI.fromListWith (+) (many 2)))
