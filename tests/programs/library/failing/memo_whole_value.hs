import Control.Parallel.Memo

main :: IO ()
main = print (fst (memo (\n -> (n, error "a part" :: ())) 'a'))
