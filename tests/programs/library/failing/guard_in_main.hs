import Control.Monad

main :: IO ()
main = guard False
