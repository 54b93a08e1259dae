{-# LANGUAGE StrictData #-}

data Pair = Pair {left, right :: Int}

main :: IO ()
main = print (left (Pair 1 (error "evaluated")))
