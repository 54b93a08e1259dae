import qualified Data.Vector as V
import qualified Data.Vector.Mutable as M

main = print (V.modify (\m -> M.unsafeWrite (M.tail m) (-1) 0) (V.fromList [1, 2, 3]))
