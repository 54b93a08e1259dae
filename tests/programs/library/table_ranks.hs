-- `smallest` and `levelsUndirected` give what sorting and sets give, from empty tables to ones of many shards.
import qualified Control.Parallel.Table as T
import Data.List (sortOn)
import Data.Ord (Down (..))
import qualified Data.Set as Set

-- Whether it is the start of a stable sort of the table's list.
agrees :: (T.Key k, Ord k, Ord o) => Int -> (k -> Int -> o) -> T.Table k Int -> Bool
agrees n rank table = T.toList (T.smallest n rank table) == filter (`Set.member` best) (T.toList table)
  where
    best = Set.fromList (take n (sortOn (uncurry rank) (T.toList table)))

byTwoSets :: (Int -> [Int]) -> [Int] -> [Set.Set Int]
byTwoSets next = go Set.empty Set.empty
  where
    go older old found =
      let new = Set.fromList found Set.\\ older Set.\\ old in if null new then [] else new : go old new (concatMap next (Set.toList new))

main :: IO ()
main = do
  sequence_
    [ print
        [ and [ agrees n (\_ v -> v) numbers, agrees n (\_ v -> v `mod` 3) numbers, agrees n (\_ _ -> ()) numbers
              , agrees n (\k v -> (even v, Down k)) names ]
        | n <- [-1, 1, size `div` 3, size - 1, size + 1] ]
    | size <- [0, 1, 70, 5000, 20000]
    , let numbers = T.fromList [(i, i * i `mod` 10007) | i <- [1 .. size :: Int]]
          names = T.fromList [("a long name, " ++ show i, i) | i <- [1 .. size `div` 4]] ]
  print (T.size (T.smallest 0 (\_ _ -> error "not needed" :: Int) (T.fromList [(1 :: Int, ())])))
  -- The moves of a hypercube can be undone, and those of the ring cannot.
  let flips s = [if odd (s `div` 2 ^ i) then s - 2 ^ i else s + 2 ^ i | i <- [0 .. 15 :: Int]] :: [Int]
      ring s = [(s + 1) `mod` 5, (s + 1000) `mod` 3001, s]
      sets = map (Set.fromList . T.keys)
  print (map T.size (T.levelsUndirected flips [0]), map T.keys (T.levelsUndirected flips [0]) == map T.keys (T.levels flips [0]))
  print (sets (take 30 (T.levelsUndirected ring [0 .. 99])) == take 30 (byTwoSets ring [0 .. 99]))
  print (length (T.levelsUndirected flips []), length (take 2 (T.levelsUndirected (\s -> [if s == 1 then error "not needed" else 1]) [0 :: Int])))
