{-# LANGUAGE FunctionalDependencies #-}
class C b a | a -> b where c :: a -> b
instance C Bool Int where c = odd
main = putChar (c (1 :: Int))
