import Control.Monad.Par

main :: IO ()
main = print (runPar (spawn (spawnP (error "unread" :: Int) >> pure ()) >> pure True))
