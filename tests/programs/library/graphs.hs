import Control.DeepSeq (force)
import Data.Graph
import Data.Tree

randomGraph :: Int -> Graph
randomGraph seed = buildG (0, 11) (take (seed * 3) (pairs (map ((`mod` 12) . (`div` 256)) (iterate next seed))))
  where
    next n = (n * 1103515245 + 12345) `mod` 2147483648
    pairs (a : b : rest) = (a, b) : pairs rest

main :: IO ()
main = do
  let grow n = (n, [2 * n + i | n < 4, i <- [0, 1 :: Int]])
      tree = unfoldTree grow 1
  print (force tree, flatten tree, levels tree, foldTree (\x xs -> x + sum xs) tree, rootLabel tree, length (subForest tree))
  putStr (drawTree (fmap show tree) ++ drawForest (map (fmap (\n -> show n ++ "\n!")) (unfoldForest grow [2, 7])))
  unfoldTreeM (\n -> print n >> pure (grow n)) 2 >>= print
  print (unfoldForestM (Just . grow) [3], traverse Just tree == Just tree, sum tree, take 2 (levels (unfoldTree (\n -> (n, [n])) 'a')))
  print (flatten ((+) <$> unfoldTree grow 2 <*> unfoldTree grow 3), flatten (unfoldTree grow 2 >>= unfoldTree grow))
  mapM_ (report . randomGraph) [0 .. 8]
  let nodes = [("a", 'a', "b"), ("c", 'c', "az"), ("b", 'b', "c"), ("d", 'd', "d"), ("e", 'e', "ad")]
      (graph, nodeOf, vertexOf) = graphFromEdges nodes
  print (graph, nodeOf 1, map vertexOf "cz", fst (graphFromEdges' nodes), stronglyConnCompR nodes)
  print (map flattenSCC (stronglyConnComp nodes), flattenSCCs (stronglyConnComp nodes))

report :: Graph -> IO ()
report g = do
  print (vertices g, edges (transposeG g), outdegree g, indegree g, topSort g, reverseTopSort g, reachable g 0, path g 1 2)
  mapM_ (print . map flatten) [dfs g [3, 1], dff g, components g, scc g]
