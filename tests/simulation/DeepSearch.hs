-- A search that goes straight down to its answer, past siblings that cost more. Arguments: a shape and the depth.
import Control.Parallel.Search (minimise)
import System.Environment (getArgs)

data Node = Node {level :: !Int, cost :: !Int, isDead :: !Bool}

main :: IO ()
main = do
  [shape, size] <- getArgs
  let depth = read size
      isSolution node = level node == depth && not (isDead node)
      children (Node _ _ True) = []
      children (Node n c _) = case shape of
        "left" -> [Node (n + 1) c False, Node (n + 1) (c + 1) False]
        "middle" -> [Node (n + 1) c True, Node (n + 1) c False, Node (n + 1) c False]
        _ -> [Node (n + 1) (c + fromEnum (n + 1 == depth)) False, Node (n + 1) (c + 2) False]
  mapM_ (print . level) (minimise cost isSolution children (Node 0 0 False))
