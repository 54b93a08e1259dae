import qualified Data.Vector.Unboxed as U

main = print (U.unsafeIndex (U.take 2 (U.fromList "abc")) 2)
