import Control.Monad.Par

main :: IO ()
main = print (runPar (newFull True >>= \v -> pure $! runPar (get v)))
