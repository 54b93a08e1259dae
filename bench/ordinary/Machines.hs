{-# LANGUAGE LambdaCase, MultiWayIf #-}

-- Enumerates programs for a stack machine, and runs each with fuel in an error monad over a state.
import Control.Monad.Except
import Control.Monad.State.Strict
import Data.Array
import Data.Either (rights)
import qualified Data.Set as S
import System.Environment (getArgs)

data Op = One | Dup | Swap | Add | Mul | Dec | Loop deriving (Show, Enum, Bounded)

data Fault = Underflow | Overflow | OutOfFuel

data Machine = Machine {stack :: [Int], counter :: !Int, fuel :: !Int}

type Run = ExceptT Fault (State Machine)

pop :: Run Int
pop = gets stack >>= \case
  [] -> throwError Underflow
  x : rest -> x <$ modify (\m -> m {stack = rest})

push :: Int -> Run ()
push x = if abs x > 1000000 then throwError Overflow else modify (\m -> m {stack = x : stack m})

execute :: Op -> Run ()
execute = \case
  One -> push 1
  Dup -> pop >>= \x -> replicateM_ 2 (push x)
  Swap -> do a <- pop; b <- pop; mapM_ push [a, b]
  Add -> (+) <$> pop <*> pop >>= push
  Mul -> (*) <$> pop <*> pop >>= push
  Dec -> pop >>= push . subtract 1
  Loop -> pop >>= \x -> push x >> when (x > 0) (modify (\m -> m {counter = 0}))

run :: Array Int Op -> Run Int
run program = do
  Machine _ at left <- get
  if | left == 0 -> throwError OutOfFuel
     | at > snd (bounds program) -> pop
     | otherwise -> do
         modify (\m -> m {counter = at + 1, fuel = left - 1})
         execute (program ! at)
         run program

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  let results ops = [evalState (runExceptT (run (listArray (0, n - 1) ops))) (Machine [x, 2] 0 100) | x <- [3, 5]]
  print (S.size (S.fromList (map (rights . results) (replicateM n [minBound ..]))))
