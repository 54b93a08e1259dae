-- Paths put values of different types in one field.
{-# LANGUAGE ExistentialQuantification #-}

data Some = forall a. Show a => Some !a

data Fold = forall s. Fold (s -> Int -> s) s (s -> String)

{-# NOINLINE none #-}
none :: Int -> Maybe Int
none n = if n > 0 then none (n - 1) else Nothing

{-# NOINLINE pairOrNone #-}
{-# NOINLINE noneOrNumber #-}
{-# NOINLINE nested #-}
pairOrNone, noneOrNumber, nested :: Int -> Some
pairOrNone n = if even n then Some (n, n) else Some (none n)
noneOrNumber n = if even n then Some (Nothing :: Maybe Char) else Some (fromIntegral n :: Double)
nested n = if even n then Some (n, Nothing :: Maybe ()) else Some (n, (n, 'x'))

{-# NOINLINE fold #-}
fold :: String -> Fold
fold "sum" = Fold (+) 0 show
fold _ = Fold (\_ x -> Just x) Nothing show

main :: IO ()
main = do
  mapM_ (\n -> case pairOrNone n of Some x -> print x) [1 .. 4]
  mapM_ (\n -> case noneOrNumber n of Some x -> print x) [1 .. 4]
  mapM_ (\n -> case nested n of Some x -> print x) [1 .. 4]
  mapM_ (\name -> case fold name of Fold step start end -> putStrLn (end (foldl step start []))) ["sum", "last"]
