{-# LANGUAGE TupleSections #-}
-- Completes Latin squares from which cells were erased, by propagation and backtracking.
-- Arguments: the order, the holes in each row, how many choices deep to spark, and a seed for each square.
import Control.Monad
import Control.Monad.State.Strict
import Control.Parallel.Strategies
import Data.Foldable (asum, minimumBy)
import Data.List (sortOn)
import Data.Map.Strict (Map)
import qualified Data.Map.Strict as Map
import Data.Ord (comparing)
import Data.Set (Set)
import qualified Data.Set as Set
import System.Environment (getArgs)
import System.Random (StdGen, mkStdGen, random)

type Cell = (Int, Int)

data Square = Square { filled :: !(Map Cell Int), open :: !(Map Cell (Set Int)) }

shuffle :: [a] -> State StdGen [a]
shuffle xs = map snd . sortOn fst <$> mapM (\x -> (, x) <$> (state random :: State StdGen Int)) xs

-- A shuffled cyclic square, with equally many holes in every row and column.
puzzle :: Int -> Int -> State StdGen Square
puzzle n holes = do
  let indices = [0 .. n - 1]
  rows <- shuffle indices
  columns <- shuffle indices
  symbols <- shuffle indices
  across <- shuffle indices
  offsets <- take holes <$> shuffle indices
  let whole = Map.fromList [((r, c), symbols !! ((x + y) `mod` n)) | (r, x) <- zip indices rows, (c, y) <- zip indices columns]
      erased = Set.fromList [(r, across !! ((r + d) `mod` n)) | r <- indices, d <- offsets]
      given = Map.withoutKeys whole erased
      allowed cell = Set.fromList indices Set.\\ Set.fromList [s | (other, s) <- Map.toList given, inLine cell other]
  return (Square given (Map.fromSet allowed erased))

inLine :: Cell -> Cell -> Bool
inLine (r, c) (r', c') = r == r' || c == c'

place :: Map Cell [Cell] -> Square -> Cell -> Int -> Maybe Square
place peers (Square done todo) cell symbol = Square (Map.insert cell symbol done) <$> foldM strike (Map.delete cell todo) (peers Map.! cell)
  where
    strike cells peer = case Map.lookup peer cells of
      Just options | symbol `Set.member` options -> do
        guard (Set.size options > 1)
        return (Map.insert peer (Set.delete symbol options) cells)
      _ -> return cells

complete :: Int -> Square -> Maybe (Map Cell Int)
complete sparked start = go sparked start
  where
    cells = Map.keys (open start)
    peers = Map.fromList [(cell, [other | other <- cells, other /= cell, inLine cell other]) | cell <- cells]
    go depth square
      | Map.null (open square) = Just (filled square)
      | [symbol] <- choices = try depth symbol
      | depth > 0 = asum (map (try (depth - 1)) choices `using` parList rseq)
      | otherwise = asum (map (try 0) choices)
      where
        (cell, options) = minimumBy (comparing (Set.size . snd)) (Map.toList (open square))
        choices = Set.toList options
        try d symbol = place peers square cell symbol >>= go d

main :: IO ()
main = do
  n : holes : sparked : seeds <- map read <$> getArgs
  forM_ seeds $ \seed ->
    putStrLn $ "square " ++ show seed ++ case complete sparked (evalState (puzzle n holes) (mkStdGen seed)) of
      Nothing -> " has no completion"
      Just square -> " has the diagonal " ++ show [square Map.! (i, i) | i <- [0 .. n - 1]]
