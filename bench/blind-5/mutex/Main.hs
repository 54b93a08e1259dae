{-# LANGUAGE DeriveAnyClass #-}
{-# LANGUAGE DeriveGeneric #-}
-- A bounded model checker for Peterson's filter lock: breadth-first search of all interleavings.
-- Arguments: the number of processes, and the number of steps.
import Control.DeepSeq (NFData)
import Control.Monad (when)
import Control.Parallel.Strategies
import Data.HashSet (HashSet)
import qualified Data.HashSet as HashSet
import Data.Hashable (Hashable)
import GHC.Generics (Generic)
import System.Environment (getArgs)

data Process
  = Idle
  | Announced !Int     -- has written its level
  | Scanning !Int !Int -- at this level, is about to read that process's level
  | Yielding !Int      -- has seen a rival, and is about to read the victim
  | Critical
  deriving (Eq, Generic, Hashable, NFData)

data State = State { processes :: [Process], victims :: [Int] }
  deriving (Eq, Generic, Hashable, NFData)

replace :: Int -> a -> [a] -> [a]
replace i x xs = take i xs ++ x : drop (i + 1) xs

-- The one step that this process can take.
step :: Int -> State -> Int -> State
step n (State ps vs) me = case ps !! me of
  Idle -> become (Announced 1)
  Announced l -> State (replace me (scanFrom l 0) ps) (replace (l - 1) me vs)
  Scanning l k
    | level (ps !! k) >= l -> become (Yielding l)
    | otherwise -> become (scanFrom l (k + 1))
  Yielding l
    | vs !! (l - 1) == me -> become (scanFrom l 0)
    | otherwise -> become (passed l)
  Critical -> become Idle
  where
    become p = State (replace me p ps) vs
    scanFrom l k
      | k == me = scanFrom l (k + 1)
      | k == n = passed l
      | otherwise = Scanning l k
    passed l = if l == n - 1 then Critical else Announced (l + 1)
    level p = case p of
      Idle -> 0
      Announced l -> l
      Scanning l _ -> l
      Yielding l -> l
      Critical -> n - 1

inside :: State -> Int
inside = length . filter (== Critical) . processes

batches :: Int -> [a] -> [[a]]
batches size = takeWhile (not . null) . map (take size) . iterate (drop size)

-- Unites neighbours in parallel until one set is left.
unite :: [HashSet State] -> HashSet State
unite [] = HashSet.empty
unite [set] = set
unite sets = unite (parMap rseq HashSet.unions (batches 2 sets))

main :: IO ()
main = do
  [n, bound] <- map read <$> getArgs
  let start = HashSet.singleton (State (replicate n Idle) (replicate (n - 1) 0))
      expand seen batch = (new, maximum (0 : map inside (HashSet.toList new)))
        where
          new = HashSet.fromList [t | s <- batch, t <- map (step n s) [0 .. n - 1], not (HashSet.member t seen)]
      explore :: Int -> Int -> HashSet State -> HashSet State -> IO ()
      explore depth crowd seen frontier
        | depth == bound || HashSet.null frontier =
            putStrLn (show (HashSet.size seen) ++ " states within " ++ show depth ++ " steps, with at most " ++ show crowd ++ " inside")
        | otherwise = do
            let (found, crowds) = unzip (parMap rdeepseq (expand seen) (batches 1000 (HashSet.toList frontier)))
                next = unite found
                crowd' = maximum (crowd : crowds)
                seen' = HashSet.union seen next
            when (depth `mod` 10 == 0) $ putStrLn ("step " ++ show depth ++ ": " ++ show (HashSet.size frontier) ++ " new")
            seen' `seq` crowd' `seq` explore (depth + 1) crowd' seen' next
  explore 0 0 start start
