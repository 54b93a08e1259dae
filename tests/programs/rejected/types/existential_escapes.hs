{-# LANGUAGE ExistentialQuantification #-}
data T = forall a. Num a => T {field :: a}
open (T x) = x
main :: IO ()
main = return ()
