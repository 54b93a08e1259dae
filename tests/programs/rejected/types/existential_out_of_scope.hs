{-# LANGUAGE ExistentialQuantification #-}
data T = forall a. Num a => T {field :: a}
f t | T x <- t = (x + n) `seq` () where n = 1
main :: IO ()
main = return ()
