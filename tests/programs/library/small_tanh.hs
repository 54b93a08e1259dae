-- tanh of small arguments, down to where it is the identity.
main :: IO ()
main = do
  print (digest [tanh (k * 2 ^^ e :: Double) | e <- [-62 .. -4 :: Int], k <- [1.1, -1.37, 1.9]])
  print (digest [tanh (k * 2 ^^ e :: Float) | e <- [-62 .. -4 :: Int], k <- [1.1, -1.37, 1.9]])
  print (tanh 1e-13 :: Double, tanh (-0) :: Double, isNaN (tanh (0 / 0 :: Double)))
  where
    digest :: RealFloat a => [a] -> Integer
    digest = foldl (\h x -> (h * 31 + fst (decodeFloat x)) `mod` 1000000007) 0
