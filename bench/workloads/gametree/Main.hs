-- Players with different tastes search one lazy game tree, whose positions are scored once. Arguments: PLAYERS DEPTH WORK.
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import System.Environment (getArgs)

data Game = Game Int [Game]

mix :: Int -> Int -> Int
mix a b = let x = (a `xor` (b * 7046029254386353131)) * 2685821657736338717 in (x `xor` (x `shiftR` 29)) .&. maxBound

grow :: Int -> Int -> Game
grow work position = Game (foldl' mix position [1 .. work] `mod` 1000) [grow work (mix position m) | m <- [1 .. 3 + position `mod` 4]]

search :: Int -> Int -> Int -> Int -> Game -> Int
search taste 0 _ _ (Game score _) = (score * taste) `mod` 1009 - 504
search taste depth alpha beta (Game _ moves) = go alpha moves
  where
    go a [] = a
    go a (m : ms) = let v = negate (search taste (depth - 1) (-beta) (-a) m) in if v >= beta then v else go (max a v) ms

main :: IO ()
main = do
  [players, depth, work] <- map read <$> getArgs
  let game = grow work 12345
      below n (Game _ moves) = if n == (0 :: Int) then moves else concatMap (below (n - 1)) moves
  print (foldl' mix 1 (parMap rseq (\(g, taste) -> search taste depth (-9999) 9999 g) [(g, t) | g <- below 2 game, t <- [1 .. players]]))
