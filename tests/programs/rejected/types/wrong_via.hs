{-# LANGUAGE DerivingVia #-}
newtype N = N Int deriving Show via Bool
main = print (N 1)
