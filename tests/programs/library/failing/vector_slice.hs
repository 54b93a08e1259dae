import qualified Data.Vector as V

main = print (V.unsafeSlice 1 maxBound (V.fromList "abc"))
