import Control.Monad.Par

main :: IO ()
main = print (runPar (new >>= \v -> fork (put v 1) >> fork (put v (1 :: Int)) >> get v))
