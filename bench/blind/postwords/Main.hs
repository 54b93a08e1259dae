-- Looks for hard instances of Post's correspondence problem: small sets of dominoes whose shortest match is long.
-- Each random instance gets a breadth-first search of its own over the unmatched overhangs, within a budget.
-- Arguments: dominoes, the longest word, the budget of overhangs, the number of batches of 200 instances.
module Main (main) where

import Control.Parallel.Strategies
import Control.Monad (replicateM)
import Control.Monad.State.Strict (State, evalState, state)
import Data.List (foldl')
import Data.Maybe (mapMaybe)
import qualified Data.Set as Set
import System.Environment (getArgs)
import System.Random (StdGen, mkStdGen, randomR)

type Domino = (String, String)

data Overhang = Level | Top String | Bottom String deriving (Eq, Ord)

data Verdict = Match Int | Impossible | Unknown

-- Instances that are solved, impossible and open, and the longest shortest match with its dominoes.
data Survey = Survey !Int !Int !Int !(Int, [Domino])

instance Semigroup Survey where
  Survey a b c x <> Survey d e f y = Survey (a + d) (b + e) (c + f) (max x y)

instance Monoid Survey where
  mempty = Survey 0 0 0 (0, [])

randomInstance :: Int -> Int -> State StdGen [Domino]
randomInstance size width = replicateM size ((,) <$> word <*> word)
  where
    word :: State StdGen String
    word = state (randomR (1, width)) >>= \k -> replicateM k (state (randomR ('0', '1')))

cancel :: String -> String -> Maybe Overhang
cancel [] [] = Just Level
cancel top [] = Just (Top top)
cancel [] bottom = Just (Bottom bottom)
cancel (a : top) (b : bottom) = if a == b then cancel top bottom else Nothing

place :: Overhang -> Domino -> Maybe Overhang
place Level (top, bottom) = cancel top bottom
place (Top rest) (top, bottom) = cancel (rest ++ top) bottom
place (Bottom rest) (top, bottom) = cancel top (rest ++ bottom)

-- No match exists if every domino favours the same row, in length or in one letter.
unbalanced :: [Domino] -> Bool
unbalanced dominoes = any lopsided [length, length . filter (== '0'), length . filter (== '1')]
  where
    lopsided measure = let ds = [measure t - measure b | (t, b) <- dominoes] in all (> 0) ds || all (< 0) ds

search :: Int -> [Domino] -> Verdict
search budget dominoes = go 1 Set.empty [Level]
  where
    go depth seen frontier
      | Level `Set.member` next = Match depth
      | Set.null next = Impossible
      | Set.size seen > budget || depth > 150 = Unknown
      | otherwise = go (depth + 1) (Set.union seen next) (Set.toList next)
      where
        next = Set.fromList (concatMap (\o -> mapMaybe (place o) dominoes) frontier) `Set.difference` seen

-- An instance that is hard from the left may be easy from the right.
judge :: Int -> [Domino] -> Survey
judge budget dominoes = case verdict of
  Match k -> Survey 1 0 0 (k, dominoes)
  Impossible -> Survey 0 1 0 (0, [])
  Unknown -> Survey 0 0 1 (0, [])
  where
    verdict
      | unbalanced dominoes = Impossible
      | otherwise = case search budget dominoes of
          Unknown -> search budget [(reverse t, reverse b) | (t, b) <- dominoes]
          known -> known

main :: IO ()
main = do
  [size, width, budget, batches] <- map read <$> getArgs
  let total = foldl' (<>) mempty
      batch seed = total (map (judge budget) (evalState (replicateM 200 (randomInstance size width)) (mkStdGen seed)))
      Survey solved impossible open (longest, hardest) = total (map batch [1 .. batches] `using` parBuffer 256 rseq)
  putStrLn (show solved ++ " solved, " ++ show impossible ++ " impossible, " ++ show open ++ " open")
  putStrLn ("hardest: " ++ unwords [t ++ "/" ++ b | (t, b) <- hardest] ++ ", with " ++ show longest ++ " dominoes")
