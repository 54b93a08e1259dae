import Control.Monad.Par

main :: IO ()
main = print (runPar (get (runPar (newFull True))))
