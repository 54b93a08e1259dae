-- Each operation on a Seq gives the items and the shape that GHC's does. The shape shows in how foldMap
-- brackets. Each line is a digest of many random cases.
import Control.Applicative
import Data.Bits
import Data.Foldable
import Data.Semigroup (stimes)
import Data.Sequence (Seq, (<|), (><), (|>))
import qualified Data.Sequence as S

-- Far from associative.
newtype Digest = Digest Int

instance Semigroup Digest where Digest a <> Digest b = Digest ((a * 31337 + b * 7919 + a * b + 1) `mod` 1000000007)
instance Monoid Digest where mempty = Digest 5

shape :: Seq Int -> Int
shape xs = case foldMap Digest xs of Digest n -> n + length xs

randoms :: Int -> [Int]
randoms = map (\s -> shiftR s 33 .&. 0xffffff) . tail . iterate (\s -> s * 6364136223846793005 + 1442695040888963407)

-- Made at its ends and by joining, so that digits and nodes are of every size.
grown :: Int -> Seq Int
grown seed = case randoms seed of a : b : rest -> foldl' step S.empty (take (a `mod` (1 + b `mod` 90)) rest)
  where
    step xs r = case r `mod` 16 of
      0 | length xs < 60 -> xs >< (r <| xs)
      1 | _ S.:< rest <- S.viewl xs -> rest
      2 | rest S.:> _ <- S.viewr xs -> rest
      k -> if even k then r `mod` 99 <| xs else xs |> r `mod` 99

cases :: [(Int, Seq Int, Seq Int)]
cases = [(seed * 7919 `mod` (length a + 2), a, grown (seed + 100000)) | seed <- [1 .. 400], let a = grown seed]

report :: String -> (Int -> Seq Int -> Seq Int -> [Seq Int]) -> IO ()
report name f = putStrLn (name ++ " " ++ show (foldl' mix 0 [shape xs | (k, a, b) <- cases, xs <- f k a b]))
  where mix h n = (h * 131 + n) `mod` 1000000007

pair :: (a, a) -> [a]
pair (a, b) = [a, b]

nested :: Seq (Seq Int) -> [Seq Int]
nested xs = [fmap shape xs]

main :: IO ()
main = do
  report "ends" (\_ a b -> [a, a >< b])
  report "fromList" (\k a _ -> [S.fromList (toList a), S.fromList [1 .. k * 7]])
  report "replicate" (\k a _ -> [S.replicate k 1, S.fromFunction (k * 7) id, S.iterateN k succ 0, 3 <$ a] ++ S.replicateA k [1])
  report "unfold" (\k _ _ -> [S.unfoldr (\n -> (n, n - 1) <$ find (> 0) [n]) k, S.unfoldl (\n -> (n - 1, n) <$ find (> 0) [n]) k])
  report "splitAt" (\k a _ -> pair (S.splitAt k a))
  report "take" (\k a _ -> [S.take k a])
  report "drop" (\k a _ -> [S.drop k a])
  report "spans" (\k a _ -> concatMap pair [S.spanl (/= k) a, S.spanr (/= k) a] ++ [S.takeWhileL (/= k) a, S.dropWhileR (/= k) a, S.takeWhileR (/= k) a, S.dropWhileL (/= k) a])
  report "insertAt" (\k a b -> [S.insertAt k 0 a, foldl' (\xs i -> S.insertAt i i xs) a b])
  report "deleteAt" (\k a b -> [S.deleteAt k a, foldl' (\xs i -> S.deleteAt (i `mod` (length xs + 1)) xs) a b])
  report "maps" (\k a _ -> [S.update k 0 a, fmap succ a, S.mapWithIndex (+) a, S.reverse a, fst (S.unzip (S.zip a a))] ++ traverse pure a ++ S.traverseWithIndex (\i _ -> [i]) a)
  report "filter" (\_ a _ -> S.filter even a : pair (S.partition odd a))
  report "sort" (\_ a _ -> [S.sort a, S.sortOn negate a, S.unstableSort a])
  report "scans" (\_ a _ -> [S.scanl (+) 0 a, S.scanr (+) 0 a] ++ [scan (+) a | not (null a), scan <- [S.scanl1, S.scanr1]])
  report "zips" (\k a b -> [S.zipWith (-) a b, S.zipWith3 (\x y z -> x + y - z) a b (S.take k a), S.zipWith4 (\x y z w -> x + y * z - w) a b a (S.take k b)])
  report "tails" (\_ a _ -> nested (S.tails a))
  report "inits" (\_ a _ -> nested (S.inits a))
  report "chunksOf" (\k a _ -> nested (S.chunksOf (1 + k `mod` 9) a))
  report "apply" (\k a b -> let few = S.take (k `mod` 9) a in [fmap (+) few <*> b, liftA2 (-) b few, few <* b])
  report "cycles" (\k a b -> [S.take (k `mod` 12) a *> b, stimes (1 + k `mod` 9) b] ++ [S.cycleTaking (k * 3) b | not (null b)])
  report "intersperse" (\_ a _ -> [S.intersperse 0 a])
  report "bind" (\k a b -> [S.take (k `mod` 9) a >>= (`S.take` b)])
  report "foldMapWithIndex" (\_ a _ -> [S.singleton n | Digest n <- [S.foldMapWithIndex (\i x -> Digest (i + x)) a, fold (fmap Digest a)]])
