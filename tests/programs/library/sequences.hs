import Control.DeepSeq (force)
import Data.Foldable (foldl', toList)
import Data.Sequence (Seq (..), ViewL (..), ViewR (..), (!?), (<|), (><), (|>))
import qualified Data.Sequence as S

-- | Edits that reach every shape of the tree.
step :: Seq Int -> Int -> Seq Int
step xs r = case r `mod` 13 of
  0 -> r <| xs
  1 -> xs |> r
  2 -> case S.viewl xs of _ :< rest -> rest; EmptyL -> xs
  3 -> case S.viewr xs of rest :> _ -> rest; EmptyR -> xs
  4 -> let (a, b) = S.splitAt i xs in b >< a
  5 -> S.update i r xs
  6 -> S.insertAt i r xs
  7 -> S.deleteAt i xs
  8 -> S.take 300 (xs >< S.drop i xs)
  9 -> S.adjust' (+ maybe 0 (`mod` 7) (xs !? (i `div` 2))) i xs
  10 -> S.mapWithIndex (+) xs
  11 -> S.reverse xs
  _ -> if r `mod` 5 == 0 then S.drop i xs else S.adjust negate i xs
  where
    i = r `div` 13 `mod` (S.length xs + 3) - 1

digest :: Seq Int -> Int
digest xs = foldl' (\h x -> h * 31 + x) (length xs) xs + sum [S.index xs i * i | i <- [0 .. S.length xs - 1]]

main :: IO ()
main = do
  let randoms = map (`div` 256) (iterate (\n -> (n * 1103515245 + 12345) `mod` 2147483648) 1)
      xs = S.fromList [3, 1, 4, 1, 5, 9, 2, 6 :: Int]
  print (foldl' (\h s -> h * 7 + digest s) 0 (scanl step S.empty (take 5000 randoms)))
  print (force xs, Just (S.singleton 'a'), S.null xs, S.viewl xs, S.viewr xs, xs < S.drop 1 xs, read "fromList [1]" :: Seq Int)
  print (S.fromFunction 3 (* 2), S.replicate 19 'a', S.index (S.replicate (10 ^ 15) 'a') (10 ^ 14), S.cycleTaking 10 xs)
  print (S.replicateA 2 "ab", S.replicateM 1 (Just 'a'), S.iterateN 3 succ 'a', S.lookup 8 xs, length (undefined <| xs))
  print (S.unfoldr (\n -> if n < 3 then Just (n, n + 1) else Nothing) 0, S.unfoldl (\n -> if n < 3 then Just (n + 1, n) else Nothing) 0)
  print (S.elemIndexL 1 xs, S.elemIndexR 1 xs, S.elemIndicesL 1 xs, S.elemIndicesR 1 xs)
  print (S.findIndexL even xs, S.findIndexR (> 9) xs, S.findIndicesL even xs, S.findIndicesR even xs)
  print (S.tails (S.take 2 xs), S.inits (S.take 2 xs), S.chunksOf 3 xs)
  print [f p xs | f <- [S.takeWhileL, S.takeWhileR, S.dropWhileL, S.dropWhileR, S.filter], p <- [odd, even, (> 0)]]
  print [f p xs | f <- [S.spanl, S.spanr, S.breakl, S.breakr, S.partition], p <- [odd, even, (> 0)]]
  print (S.sort xs, S.sortBy (flip compare) xs, S.sortOn odd xs, S.unstableSort xs, S.unstableSortBy compare xs, S.unstableSortOn negate xs)
  print (S.foldMapWithIndex (\i x -> [i * x]) xs, S.foldlWithIndex (\a i x -> a * i + x) 0 xs, S.foldrWithIndex (\i x a -> i * x - a) 0 xs)
  print (S.traverseWithIndex (\i x -> Just (i + x)) xs, traverse Just xs, S.intersperse 0 xs, xs >>= S.replicate 2, (,) <$> xs <*> pure 'a')
  print (S.scanl (+) 0 xs, S.scanl1 (-) xs, S.scanr (+) 0 xs, S.scanr1 (-) xs, foldl (-) 0 xs, maximum xs, toList (xs <> mempty))
  print (S.unzip (S.zip xs (S.drop 5 xs)), S.zipWith (+) xs xs, S.zip3 xs xs (S.take 1 xs), S.zipWith3 (,,) xs xs (S.take 0 xs), S.unzipWith (`divMod` 2) xs)
  print [case ys of Empty -> Empty; a :<| (rest :|> b) -> b :<| (rest :|> a); _ -> ys | ys <- toList (S.inits (S.take 3 xs))]
