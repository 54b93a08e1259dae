import Control.Parallel.Memo

main :: IO ()
main = print (memo (\_ -> error "the value" :: Int) ['a', error "the key"])
