-- Nothing after an action that may end the job is evaluated before it, however it is reached.
import Control.Monad
import Control.Monad.State
import System.Exit

direct :: [Int] -> Int -> IO ()
direct xs mean = do
  when (null xs) exitSuccess
  when (mean > 100) (putStrLn "large")
  forM_ xs $ \x -> print (x - mean)

check :: [Int] -> IO ()
{-# NOINLINE check #-}
check xs = when (null xs) (putStrLn "empty" >> exitSuccess)

throughCall :: [Int] -> Int -> IO ()
{-# NOINLINE throughCall #-}
throughCall xs mean = check xs >> when (mean > 100) (putStrLn "large") >> direct xs mean

throughArgument :: IO () -> [Int] -> Int -> IO ()
{-# NOINLINE throughArgument #-}
throughArgument before xs mean = before >> when (mean > 100) (putStrLn "large") >> throughCall xs mean

throughLoop :: [[Int]] -> Int -> StateT Int IO ()
{-# NOINLINE throughLoop #-}
throughLoop groups mean = do
  mapM_ (\xs -> lift (throughArgument (check xs) xs mean)) groups
  modify' (+ mean)

main :: IO ()
main = do
  let a = [1, 2, 3]
  forM_ [0, 1, 5] $ \least -> do
    let xs = filter (> least) a
    runStateT (throughLoop [xs] (sum xs `div` length xs)) 0 >>= print
