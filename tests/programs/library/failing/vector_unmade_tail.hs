import qualified Data.Vector.Unboxed as U

main = print (U.sum (U.tail (U.filter (> 9) (U.enumFromN (0 :: Int) 5))))
