{-# LANGUAGE ExistentialQuantification, FlexibleInstances #-}
class C a where c :: a -> String
instance C a where c _ = "gen"
instance {-# INCOHERENT #-} C Int where c _ = "int"
data T a = C a => T a
data S = forall a. Show a => S a
f t y = case t of T _ -> let m = c y in m
g t y = c y ++ (case t of T _ -> let l z = c z in l y)
h t y = (case S 'a' of S _ -> c y) ++ (case t of T _ -> let m = c y in m)
k t y = c y ++ (case t of T _ -> let m = c y in m)
control t y = c y ++ (case t of T _ -> c y)
main = print [use (T 'a') (1 :: Int) | use <- [f, g, h, k, control]]
