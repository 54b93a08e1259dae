{-# LANGUAGE BangPatterns #-}

-- | Directed graphs and searches in depth.
module Data.Graph
  ( Graph, Bounds, Edge, Vertex, Table, Tree (Node), Forest
    -- * Building and looking
  , graphFromEdges, graphFromEdges', buildG, transposeG, vertices, edges, outdegree, indegree
    -- * Searches
  , dfs, dff, topSort, reverseTopSort, components, scc, reachable, path
    -- * Strongly connected components
  , SCC (..), stronglyConnComp, stronglyConnCompR, flattenSCC, flattenSCCs
  ) where

import Control.DeepSeq (NFData (..))
import Data.Array
import qualified Data.IntSet as IntSet
import Data.List (sortOn)
import Data.Maybe (mapMaybe)
import Data.Tree

type Vertex = Int

type Table a = Array Vertex a

type Graph = Array Vertex [Vertex]

type Edge = (Vertex, Vertex)

type Bounds = (Vertex, Vertex)

data SCC vertex = AcyclicSCC vertex | CyclicSCC [vertex]
  deriving (Eq, Show, Read)

instance Functor SCC where
  fmap f (AcyclicSCC v) = AcyclicSCC (f v)
  fmap f (CyclicSCC vs) = CyclicSCC (map f vs)

instance Foldable SCC where
  foldr f end = foldr f end . flattenSCC

instance Traversable SCC where
  traverse f (AcyclicSCC v) = AcyclicSCC <$> f v
  traverse f (CyclicSCC vs) = CyclicSCC <$> traverse f vs

instance NFData a => NFData (SCC a) where
  rnf = rnf . flattenSCC

-- | Vertices are numbered in the order of their keys. An edge to an unknown key is left out.
graphFromEdges :: Ord key => [(node, key, [key])] -> (Graph, Vertex -> (node, key, [key]), key -> Maybe Vertex)
graphFromEdges nodes = (fmap (\(_, _, keys) -> mapMaybe vertexOf keys) table, (table !), vertexOf)
  where
    keyOf (_, key, _) = key
    table = listArray (0, length nodes - 1) (sortOn keyOf nodes)
    vertexOf key = uncurry search (bounds table)
      where
        search low high
          | low > high = Nothing
          | otherwise = case compare key (keyOf (table ! middle)) of
              LT -> search low (middle - 1)
              EQ -> Just middle
              GT -> search (middle + 1) high
          where
            middle = low + (high - low) `div` 2

graphFromEdges' :: Ord key => [(node, key, [key])] -> (Graph, Vertex -> (node, key, [key]))
graphFromEdges' nodes = let (graph, nodeOf, _) = graphFromEdges nodes in (graph, nodeOf)

buildG :: Bounds -> [Edge] -> Graph
buildG = accumArray (flip (:)) []

transposeG :: Graph -> Graph
transposeG graph = buildG (bounds graph) (backwards graph)

vertices :: Graph -> [Vertex]
vertices = indices

edges, backwards :: Graph -> [Edge]
edges graph = [(v, w) | (v, ws) <- assocs graph, w <- ws]
backwards graph = [(w, v) | (v, w) <- edges graph]

outdegree, indegree :: Graph -> Array Vertex Int
outdegree = fmap length
indegree = outdegree . transposeG

dfs :: Graph -> [Vertex] -> [Tree Vertex]
dfs graph roots = fst (visit [] IntSet.empty roots)
  where
    visit trees !seen [] = (reverse trees, seen)
    visit trees seen (v : vs)
      | v `IntSet.member` seen = visit trees seen vs
      | otherwise = case visit [] (IntSet.insert v seen) (graph ! v) of
          (children, after) -> visit (Node v children : trees) after vs

dff, components, scc :: Graph -> [Tree Vertex]
dff graph = dfs graph (vertices graph)
components graph = dff (buildG (bounds graph) (edges graph ++ backwards graph))
scc graph = dfs graph (topSort (transposeG graph))

topSort, reverseTopSort :: Graph -> [Vertex]
topSort = reverse . reverseTopSort
reverseTopSort graph = foldr after [] (dff graph)
  where
    after (Node v children) rest = foldr after (v : rest) children

reachable :: Graph -> Vertex -> [Vertex]
reachable graph v = concatMap flatten (dfs graph [v])

path :: Graph -> Vertex -> Vertex -> Bool
path graph v w = w `elem` reachable graph v

stronglyConnComp :: Ord key => [(node, key, [key])] -> [SCC node]
stronglyConnComp = map (fmap (\(node, _, _) -> node)) . stronglyConnCompR

stronglyConnCompR :: Ord key => [(node, key, [key])] -> [SCC (node, key, [key])]
stronglyConnCompR nodes = map component (scc graph)
  where
    (graph, nodeOf) = graphFromEdges' nodes
    component (Node v []) | v `notElem` (graph ! v) = AcyclicSCC (nodeOf v)
    component tree = CyclicSCC (map nodeOf (flatten tree))

flattenSCC :: SCC vertex -> [vertex]
flattenSCC (AcyclicSCC v) = [v]
flattenSCC (CyclicSCC vs) = vs

flattenSCCs :: [SCC a] -> [a]
flattenSCCs = concatMap flattenSCC
