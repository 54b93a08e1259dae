import Control.Parallel.Memo

main :: IO ()
main = print (memoFix (\self n -> self ((n + 1) `mod` 100000)) (0 :: Int) :: Int)
