-- Values are evaluated throughout, even those that take no room.
import qualified Control.Parallel.Table as T
import Data.Functor.Identity

main :: IO ()
main = print (T.size (T.fromList [(1 :: Int, Identity (error "a part" :: ()))]))
