import Control.Monad.Par

main :: IO ()
main = print (runPar (spawn (spawnP 1 >>= \v -> put v (2 :: Int)) >>= get))
