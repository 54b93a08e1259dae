-- parAny against its definition, on lists whose elements and tails may fail or never end.
-- Arguments: the first seed, and the number of lists.
import Control.Monad (forM_)
import Control.Parallel.Search
import Data.Bits
import System.Environment (getArgs)

data Item = No Int | Yes Int | Fails | Endless Integer deriving Show

randoms :: Int -> [Int]
randoms = map (\x -> x `shiftR` 33 .&. 0xffffff) . drop 2 . iterate (\x -> x * 6364136223846793005 + 1442695040888963407)

-- It allocates, since GHC's threads switch only then.
passes :: Item -> Bool
passes (No work) = sum [1 .. toInteger work] < 0
passes (Yes work) = sum [1 .. toInteger work] >= 0
passes Fails = error "an element that is not needed"
passes (Endless n) = length (show n) < 0 || passes (Endless ((n + 1) `mod` 1000))

-- Only a list with a true element has trouble.
items :: Int -> (Bool, [Item])
items seed
  | kind `mod` 3 == 0 = (False, map plain (take count noise))
  | otherwise = (True, map troubled (take count noise) ++ Yes (work place) : end)
  where
    kind : size : place : ending : noise = randoms seed
    count = size `mod` ([1, 5, 70, 300] !! (kind `div` 3 `mod` 4))
    work r = if r `mod` 29 == 0 then r `mod` 300000 else r `mod` 50
    plain = No . work
    troubled r
      | r `mod` (count + 2) == 0 = Endless (toInteger r)
      | r `mod` 7 == 1 = Fails
      | otherwise = plain r
    end = case ending `mod` 4 of
      0 -> []
      1 -> error "a tail that is not needed"
      2 -> if passes (Endless 0) then [] else [Fails]
      _ -> map plain noise

-- Whether some of the numbers add up to the total. It searches within searches.
reaches :: Int -> [Int] -> Bool
reaches 0 _ = True
reaches total numbers =
  (if length numbers > 9 then parAny else any) id [reaches (total - n) rest | n : rest <- scanr (:) [] numbers, n <= total]

-- Whether each vertex of a graph with cycles leads to vertex 0. The last edge of each goes to an earlier one.
leadsHome :: Int -> [Bool]
leadsHome seed = reverse answers
  where
    answers = True : [parAny (answers !!) (edges v r) | (v, r) <- zip [1 .. 5] (randoms seed)]
    edges v r = [1 + r `div` 5 ^ k `mod` 5 | k <- [0 .. r `mod` 3]] ++ [r `mod` v]

main :: IO ()
main = do
  [first, lists] <- map read <$> getArgs
  forM_ (take lists [first ..]) $ \seed -> do
    let (expected, list) = items seed
    putStrLn (show seed ++ if parAnyShowing show passes list == expected then " " ++ show expected else " WRONG")
  print (parAny undefined (drop first ""), parAny (== 9000 + first) [1 ..], parAny (< 0) [1 .. 9000 + first])
  print [reaches (total + 2 * (first `mod` 9)) [2, 4 .. 26] | total <- [51, 100]]
  print (let answer = parAny id [answer, not answer, first >= 0] in answer)
  print (let { d = parAny id [d, e]; e = parAny id [d, first >= 0] } in d)
  print (let { a = parAny id [b, first >= 0]; b = parAny id [parAny id [b], a] } in (b, a))
  print (all (and . leadsHome) (take lists [first ..]))
  print [parAnyShowing display even [1, 2 * first] | display <- [const undefined, show . passes . Endless . toInteger]]
