{-# LANGUAGE FlexibleInstances, UndecidableInstances #-}
class C a where c :: a -> Int
instance C [[a]] => C [a] where c = length
main = print (c "a")
