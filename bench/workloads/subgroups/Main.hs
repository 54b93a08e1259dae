-- Subgroup discovery: finds the conjunctions of three threshold tests that best
-- single out the positive rows of a table, by weighted relative accuracy.
-- A test is a function that closes over its column.
-- Arguments: rows, columns, seed.
import Data.Array
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)

data Test = Test { label :: String, holds :: Int -> Bool }

column :: Int -> Int -> Int -> Array Int Int
column rows seed c = listArray (0, rows - 1) vs
  where vs = [rand (seed + c) r `mod` 100 | r <- [0 .. rows - 1]] `using` evalList rseq

testsOn :: Int -> Array Int Int -> [Test]
testsOn c col = concat
  [ [ Test (name ++ "<" ++ show t) (\r -> col ! r < t)
    , Test (name ++ ">=" ++ show t) (\r -> col ! r >= t) ]
  | t <- [33, 66] ]
  where name = 'x' : show c

both :: Test -> Test -> Test
both a b = Test (label a ++ " & " ++ label b) (\r -> holds a r && holds b r)

-- | The best refinements of a test by one more.
refine :: Int -> (Int -> Int) -> Test -> [Test] -> [(Int, String)]
refine rows gain t more = top [(quality u, label (both t u)) | u <- more]
  where
    cover = filter (holds t) [0 .. rows - 1]
    quality u = foldl' (\s r -> if holds u r then s + gain r else s) 0 cover

top :: [(Int, String)] -> [(Int, String)]
top = take 4 . sortBy (flip compare)

main :: IO ()
main = do
  [rows, width, seed] <- map read <$> getArgs
  let cols = parMap rseq (column rows seed) [0 .. width - 1]
      signal r = head cols ! r + cols !! 2 ! r - cols !! 3 ! r + rand (seed - 1) r `mod` 120
      target = listArray (0, rows - 1) (map ((> 130) . signal) [0 ..]) :: Array Int Bool
      positives = length (filter id (elems target))
      gain r = if target ! r then rows - positives else negate positives
      tests = concat (zipWith testsOn [0 ..] cols)
      results = [refine rows gain (both a b) more | a : rest <- tails tests, b : more <- tails rest]
                  `using` parListChunk 4 rdeepseq
  putStrLn ("positives " ++ show positives)
  mapM_ (\(q, l) -> putStrLn (l ++ " " ++ show q)) (top (concat results))
  putStrLn ("checksum " ++ show (sum (map fst (concat results))))

-- | A stateless hash: the i-th non-negative random number of a seed.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral (seed * 1000003 + i + 1) * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
