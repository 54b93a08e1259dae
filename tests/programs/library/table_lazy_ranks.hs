-- `smallest` evaluates a rank only as far as is needed to tell it from the others.
import qualified Control.Parallel.Table as T
import Data.List (sort)

main :: IO ()
main = mapM_ report [20, 5000]
  where
    report size = do
      let table = T.fromList [(k, ()) | k <- [1 .. size :: Int]]
      print (sort (T.keys (T.smallest 7 (\k _ -> (k, error "not needed" :: Int)) table)))
      print (sort (T.keys (T.smallest 3 (\k _ -> repeat (negate k)) table)))
