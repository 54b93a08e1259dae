-- A Seq's sorts leave ties where GHC's do, under orders that are lawful and that are not.
import Data.Foldable
import Data.Ord (comparing)
import Data.Sequence (Seq, (<|), (|>))
import qualified Data.Sequence as S

-- Of every length up to 150, made from a list and at both ends.
samples :: [Seq (Int, Int)]
samples = concat [[S.fromList items, foldl' add S.empty items] | n <- [0 .. 150], let items = map (keyed n) [1 .. n]]
  where
    keyed n i = ((n * 7919 + i * i * 31) `mod` 101 `mod` 7, i)
    add xs x = if even (fst x) then x <| xs else xs |> x

report :: String -> (Seq (Int, Int) -> Seq (Int, Int)) -> IO ()
report name f = putStrLn (name ++ " " ++ show (foldl' (foldl' (\h (_, i) -> h * 131 + i)) 0 (map f samples)))

main :: IO ()
main = do
  forM_ [("sortBy", S.sortBy), ("unstableSortBy", S.unstableSortBy)] $ \(name, sorter) -> do
    report name (sorter (comparing fst))
    report (name ++ " without EQ") (sorter (\a b -> if fst a < fst b then LT else GT))
    report (name ++ " in a circle") (sorter (\a b -> toEnum ((fst a - fst b + 1) `mod` 3)))
  forM_ [("sortOn", S.sortOn), ("unstableSortOn", S.unstableSortOn)] $ \(name, sorter) -> do
    report name (sorter (fromIntegral . fst))
    report (name ++ " with NaN") (sorter (\(k, _) -> if k == 3 then 0 / 0 else fromIntegral k :: Double))
