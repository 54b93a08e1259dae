{-# LANGUAGE ExistentialQuantification #-}
data T = forall a. Num a => T {field :: a}
f t = field t `seq` ()
main :: IO ()
main = return ()
