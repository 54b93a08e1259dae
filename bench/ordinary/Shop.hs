{-# LANGUAGE DeriveAnyClass, DeriveGeneric, NamedFieldPuns, RecordWildCards #-}

-- Job-shop scheduling by branch and bound, with statistics in a state and improvements in a log.
import Control.DeepSeq
import Control.Monad.RWS.Strict
import Control.Parallel.Strategies
import Data.List (sortOn)
import qualified Data.Map.Strict as M
import GHC.Generics (Generic)
import System.Environment (getArgs)

data Step = Step {machine, time :: !Int}

data Partial = Partial {pending :: M.Map Int [Step], jobFree, machineFree :: M.Map Int Int}

data Stats = Stats {bestSpan, visited, pruned :: !Int} deriving (Show, Generic, NFData)

instanceOf :: Int -> Int -> M.Map Int [Step]
instanceOf n seed = M.fromList [(j, [Step m (1 + noise j m `mod` 19) | m <- sortOn (noise (j + 50)) [1 .. n]]) | j <- [1 .. n]]
  where
    noise a b = (a * 7919 + b * 104729 + seed) ^ 2 `mod` 1009

lowerBound :: Partial -> Int
lowerBound Partial {..} = maximum (M.elems byJob ++ M.elems byMachine)
  where
    byJob = M.unionWith (+) jobFree (sum . map time <$> pending)
    byMachine = M.unionWith (+) machineFree (M.fromListWith (+) [(machine, time) | Step {..} <- concat (M.elems pending)])

children :: Partial -> [Partial]
children Partial {..} = [place j step rest start | (j, step, rest, start) <- ready, machine step == critical, start < earliest]
  where
    ready = [(j, s, rest, max (M.findWithDefault 0 j jobFree) (M.findWithDefault 0 (machine s) machineFree)) | (j, s : rest) <- M.toList pending]
    (earliest, critical) = minimum [(start + time, machine) | (_, Step {time, machine}, _, start) <- ready]
    place j Step {..} rest start = Partial (M.insert j rest pending) (M.insert j (start + time) jobFree) (M.insert machine (start + time) machineFree)

explore :: Partial -> RWS Int [Int] Stats ()
explore node = do
  budget <- ask
  Stats {..} <- get
  let bound = lowerBound node
  modify (\s -> s {visited = visited + 1})
  if bound >= bestSpan || visited > budget
    then modify (\s -> s {pruned = pruned + 1})
    else if all null (pending node)
      then tell [bound] >> modify (\s -> s {bestSpan = bound})
      else mapM_ explore (children node)

main :: IO ()
main = do
  [n, budget] <- map read <$> getArgs
  mapM_ print $ parMap rdeepseq (\seed -> execRWS (explore (Partial (instanceOf n seed) M.empty M.empty)) budget (Stats maxBound 0 0)) [1 .. 4]
