import Data.Word

ranges :: (Bounded a, Integral a, Show a) => a -> IO ()
ranges middle = print (foldl (\digest c -> (digest * 131 + fromEnum c) `mod` 1000003) 0 (show lists))
  where
    points = [base + offset | base <- [minBound, middle, maxBound `div` 2, maxBound - 3], offset <- [0 .. 3]]
    lists =
      [take 9 [a, b .. z] | a <- points, b <- points, z <- points]
        ++ [take 9 [a, a - 1 .. z] ++ take 9 [a, a + 2 .. z] | a <- points, z <- points]

main :: IO ()
main = ranges (-2 :: Int) >> ranges (9 :: Word) >> ranges (9 :: Word64) >> ranges (9 :: Word8)
