import Control.Monad.Par

main :: IO ()
main = print (runPar (new >>= \v -> put v [error "first" :: Int] >> error "second") :: Int)
