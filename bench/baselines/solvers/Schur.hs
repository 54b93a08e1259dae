-- Counts colourings with no monochrome x + y = z. Each branch copies its table, and is pure.
import Control.Monad
import Control.Monad.ST
import Data.Array.ST
import Data.Array.Unboxed
import System.Environment

type Table = UArray (Int, Int) Bool

thawTable :: Table -> ST s (STUArray s (Int, Int) Bool)
thawTable = thaw

extend :: Int -> Table -> Table -> Int -> Int -> Maybe (Table, Table)
extend n has banned x c = runST $ do
  b <- thawTable banned
  let has' = has // [((c, x), True)]
      ((_, _), (k, _)) = bounds has
  forM_ [1 .. min x (n - x)] $ \y -> when (has' ! (c, y)) $ writeArray b (c, x + y) True
  dead <- or <$> forM [x + 1 .. n] (\z -> and <$> mapM (\d -> readArray b (d, z)) [1 .. k])
  if dead then return Nothing else Just . (,) has' <$> freeze b

count :: Int -> Int -> Int
count k n = go 1 0 none none
  where
    none = listArray ((1, 1), (k, n)) (repeat False)
    go x used has banned
      | x > n = 1
      | otherwise = sum [ go (x + 1) (max used c) h b | c <- [1 .. min k (used + 1)], not (banned ! (c, x))
                        , Just (h, b) <- [extend n has banned x c] ]

main :: IO ()
main = do
  [k, n] <- map read <$> getArgs
  print (count k n)
