-- DPLL on random 3-SAT, in a stack of transformers that backtracks.
import Control.Applicative
import Control.Monad.Reader
import Control.Monad.State.Strict
import Control.Monad.Trans.Maybe
import qualified Data.IntMap.Strict as IM
import Data.List (minimumBy)
import Data.Maybe (isJust)
import Data.Ord (comparing)
import System.Environment (getArgs)

type Clause = [Int]

data Problem = Problem {clauses :: [Clause], occurrences :: IM.IntMap [Clause]}

type Solver = ReaderT Problem (StateT (IM.IntMap Bool) (MaybeT (State Int)))

valueOf :: Int -> Solver (Maybe Bool)
valueOf literal = gets (fmap (== (literal > 0)) . IM.lookup (abs literal))

-- Nothing if it is satisfied, or else its open literals.
remaining :: Clause -> Solver (Maybe [Int])
remaining clause = do
  values <- mapM valueOf clause
  return (if Just True `elem` values then Nothing else Just [l | (l, Nothing) <- zip clause values])

assign :: Int -> Solver ()
assign literal = do
  lift (lift (modify' (+ 1)))
  modify' (IM.insert (abs literal) (literal > 0))
  touched <- asks (IM.findWithDefault [] (negate literal) . occurrences)
  forM_ touched $ \clause -> do
    open <- remaining clause
    case open of
      Just [] -> empty
      Just [unit] -> assign unit
      _ -> return ()

solve :: Solver ()
solve = do
  open <- asks clauses >>= mapM remaining
  case [ls | Just ls <- open] of
    [] -> return ()
    some -> let l = head (minimumBy (comparing length) some) in (assign l >> solve) <|> (assign (negate l) >> solve)

random :: Int -> State Int Int
random n = state (\s -> let s' = (s * 48271) `mod` 2147483647 in (s' `mod` n, s'))

formula :: Int -> State Int [Clause]
formula n = replicateM (n * 426 `div` 100) (replicateM 3 (liftA2 (\v sign -> (v + 1) * (2 * sign - 1)) (random n) (random 2)))

main :: IO ()
main = do
  [n, count] <- map read <$> getArgs
  forM_ (evalState (replicateM count (formula n)) 7) $ \cs -> do
    let problem = Problem cs (IM.fromListWith (++) [(l, [c]) | c <- cs, l <- c])
        (result, steps) = runState (runMaybeT (execStateT (runReaderT solve problem) IM.empty)) 0
    print (isJust result, steps)
