{-# LANGUAGE RankNTypes #-}
run :: (forall s. s -> a) -> a
run f = f ()
main = print (run id)
