import Control.Parallel.Search

-- Three nodes fail. The one whose bound fails has its parent's cost, so it comes first.
main :: IO ()
main = print (minimise bound isSolution children "")
  where
    bound node = if node == "bb" then error "the bound of bb" else length node
    isSolution node = if node == "aa" then error "the test of aa" else length node == 3
    children node = [node ++ [c] | c <- "ab"] ++ if node == "ab" then error "the children of ab" else []
