{-# LANGUAGE ExistentialQuantification #-}
data T = forall a. Show a => T a deriving Show
main :: IO ()
main = return ()
