import Control.Monad.Par

main :: IO ()
main = print (runPar (new >>= \v -> fork (get v) >> pure True))
