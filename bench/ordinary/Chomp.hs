{-# LANGUAGE FlexibleContexts, LambdaCase #-}

-- Grundy numbers of Chomp, with a memo table in the lazy State monad.
import Control.Monad.State
import qualified Data.IntSet as IS
import qualified Data.Map as M
import System.Environment (getArgs)

type Board = [Int]

moves :: Board -> [Board]
moves rows = [filter (> 0) (take r rows ++ map (min c) (drop r rows)) | (r, n) <- zip [0 ..] rows, c <- [0 .. n - 1], r + c > 0]

memo :: (Ord k, MonadState (M.Map k v) m) => (k -> m v) -> k -> m v
memo f key = gets (M.lookup key) >>= \case
  Just v -> return v
  Nothing -> do
    v <- f key
    modify (M.insert key v)
    return v

grundy :: Board -> State (M.Map Board Int) Int
grundy = memo $ \board -> do
  seen <- IS.fromList <$> mapM grundy (moves board)
  return (head (filter (`IS.notMember` seen) [0 ..]))

main :: IO ()
main = do
  [rows, columns] <- map read <$> getArgs
  let (values, table) = runState (forM [1 .. columns] (grundy . replicate rows)) M.empty
  print (values, M.size table)
