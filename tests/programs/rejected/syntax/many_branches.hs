{-# LANGUAGE ParallelListComp #-}
main = print [() | True | True | True | True | True | True | True | True | True | True | True | True | True | True | True | True]
