{-# LANGUAGE PatternSynonyms, ViewPatterns #-}

-- A pattern synonym's signature holds where it is matched, too.
import Data.Word

pattern Byte :: Word8 -> Int
pattern Byte b <- (fromIntegral -> b)

pattern Halves a b <- ((\n -> (fromIntegral n, fromIntegral n / 2)) -> (a, b))
pattern Halves :: Word8 -> Float -> Int

pattern Wrapped :: Word8
pattern Wrapped <- 300

pattern Twice :: Integral a => a -> a
pattern Twice n <- ((`divMod` 2) -> (n, 0))
  where
    Twice n = case n of
      Twice m | m > 100 -> 4 * m
      _ -> 2 * n

pattern Zero = 0

main :: IO ()
main = do
  putStrLn (case 300 of Byte b -> show b)
  putStrLn (case 16777217 of Halves a b -> show (a, b))
  print (case 44 of Wrapped -> True; _ -> False)
  print ([n | Twice n <- [1 .. 6 :: Int]], Twice (400 :: Integer))
  print (case 0 :: Int of Zero -> 'i', case 0.0 :: Double of Zero -> 'd')
