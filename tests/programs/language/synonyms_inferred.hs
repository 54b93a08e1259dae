-- Without a signature, a synonym has its pattern's type as an expression too.
{-# LANGUAGE PatternSynonyms, ViewPatterns #-}

pattern Limit = 1000000
pattern Twice x <- ((/ 2) -> x) where Twice x = x * 2
pattern Empty <- (null -> True)
pattern Origin = (0, Nothing)
pattern Pair a b = (a, b)
pattern Half x <- ((`div` 2) -> x) where Half = (* 2)
pattern Both x <- Pair x _ where Both x = Pair x undefined

size Empty = "empty"
size _ = "more"

main :: IO ()
main = do
  print (length (take Limit "abc"), Limit ^ 4, Limit / 3)
  print (Twice 3, case 3 of Twice x -> x, Half 4, fst (Both 'b'))
  print (size "", size (Just 1), Pair 'a' True, Pair () "b")
  print (Origin :: (Int, Maybe ()), Origin :: (Double, Maybe Char), [x | (Origin, x) <- [((0, Nothing), 'y')]])
