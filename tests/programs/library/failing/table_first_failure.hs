-- The entry that comes first in the table counts, though later ones fail too or never end.
import qualified Control.Parallel.Table as T

main :: IO ()
main = print (T.size (T.regroup (+) pairs table))
  where
    table = T.fromList [(n, ()) | n <- [1 .. 50000 :: Int]]
    first = head (filter (> 49000) (T.keys table))
    pairs n ()
      | n == first = error "the first"
      | n > 49500 = error "a later one"
      | n > 49000 = [(length (show (product [toInteger n ..])), n)]
      | otherwise = [(n, n)]
