{-# LANGUAGE Strict #-}

main :: IO ()
main = print ((\_ -> 1) (error "evaluated"))
