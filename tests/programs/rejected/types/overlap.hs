{-# LANGUAGE FlexibleInstances #-}
class C a where c :: a -> Int
instance C (a, Bool) where c _ = 1
instance C (Bool, a) where c _ = 2
main = print (c (True, True))
