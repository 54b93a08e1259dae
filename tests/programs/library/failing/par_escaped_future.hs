import Control.Monad.Par

main :: IO ()
main = print (runPar (spawn (get (runPar (spawn (spawnP True) >>= get))) >>= get))
