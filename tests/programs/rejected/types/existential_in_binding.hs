{-# LANGUAGE ExistentialQuantification #-}
data T = forall a. Num a => T {field :: a}
f t = let T _ = t in ()
main :: IO ()
main = return ()
