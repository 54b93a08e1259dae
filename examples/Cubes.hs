-- | Cube and conquer: fixes the DEPTH commonest variables in every way, and gives each case to a SAT solver.
-- It reads a formula in DIMACS. Attach sat.c, or any other solver, as the kernel `sat`.
module Main (main) where

import Control.Kernel
import Control.Parallel.Strategies (parMap, rdeepseq)
import qualified Data.ByteString.Char8 as B
import qualified Data.IntMap.Strict as IntMap
import qualified Data.IntSet as IntSet
import Data.List (sortOn)
import Data.Maybe (catMaybes)
import System.Environment (getArgs)

type Clause = [Int]

numbers :: [B.ByteString] -> [Int]
numbers ls = [n | Just (n, _) <- map B.readInt (concatMap B.words ls)]

parse :: B.ByteString -> [Clause]
parse = split . numbers . filter ((`notElem` map B.pack ["c", "p"]) . B.take 1) . B.lines
  where
    split [] = []
    split literals = let (clause, rest) = break (== 0) literals in clause : split (drop 1 rest)

render :: [Clause] -> B.ByteString
render = B.pack . unlines . map (unwords . map show . (++ [0]))

-- | A model in which the cube's literals are true.
solve :: B.ByteString -> [Int] -> Maybe [Int]
solve formula cube = case run (Kernel "sat" 1024) [] (formula <> render (map pure cube)) of
  (10, output) -> Just (filter (/= 0) (numbers (filter (B.isPrefixOf (B.pack "v")) (B.lines output))))
  (20, _) -> Nothing
  (code, _) -> error ("the solver exited with " ++ show code)

main :: IO ()
main = do
  [depth] <- map read <$> getArgs
  clauses <- parse <$> B.getContents
  let uses = IntMap.fromListWith (+) [(abs literal, 1 :: Int) | literal <- concat clauses]
      chosen = take depth (map fst (sortOn (negate . snd) (IntMap.toList uses)))
      heading = unwords ["p cnf", show (maximum (0 : IntMap.keys uses)), show (length clauses + length chosen)]
      formula = B.pack (heading ++ "\n") <> render clauses
  formula `seq` case catMaybes (parMap rdeepseq (solve formula) (mapM (\v -> [v, -v]) chosen)) of
    [] -> putStrLn "s UNSATISFIABLE"
    model : _
      | all (any (`IntSet.member` IntSet.fromList model)) clauses ->
          putStr ("s SATISFIABLE\nv " ++ B.unpack (render [model]))
      | otherwise -> error "the solver's model is wrong"
