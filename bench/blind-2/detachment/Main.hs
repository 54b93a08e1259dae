-- Saturates Lukasiewicz's three axioms of propositional logic under condensed detachment, in the
-- order of proof length. A theorem is kept unless it is too long or is an instance of another.
-- Every spark tests its conclusions against a discrimination tree of all theorems so far.
-- Arguments: the most detachments in a proof, and the most symbols in a theorem.
module Main (main) where

import Control.DeepSeq (NFData (..))
import Control.Monad (guard)
import Control.Parallel.Strategies
import Data.IntMap.Strict (IntMap)
import qualified Data.IntMap.Strict as IntMap
import Data.List (foldl')
import Data.Maybe (fromMaybe, mapMaybe)
import qualified Data.Set as Set
import System.Environment (getArgs)

data Formula = Var !Int | Not !Formula | Imp !Formula !Formula deriving (Eq, Ord)

instance NFData Formula where
  rnf f = f `seq` ()

type Substitution = IntMap Formula

-- | A trie of formulas in Polish notation.
newtype Index = Index (IntMap Index)

axioms :: [Formula]
axioms = [(p --> q) --> (q --> r) --> p --> r, (Not p --> p) --> p, p --> Not p --> q]
  where
    (p, q, r) = (Var 0, Var 1, Var 2)

infixr 5 -->
(-->) :: Formula -> Formula -> Formula
(-->) = Imp

-- | Polish notation: -2 is implication, -1 is negation, and the rest are variables.
symbols :: Formula -> [Int]
symbols f = go f []
  where
    go (Var v) rest = v : rest
    go (Not a) rest = -1 : go a rest
    go (Imp a b) rest = -2 : go a (go b rest)

render :: Formula -> String
render = map (\s -> ("CN" ++ ['a' ..]) !! (s + 2)) . symbols

resolve :: Substitution -> Formula -> Formula
resolve s (Var v) | Just f <- IntMap.lookup v s = resolve s f
resolve _ f = f

unify :: Formula -> Formula -> Substitution -> Maybe Substitution
unify x y s = case (resolve s x, resolve s y) of
  (Var v, Var w) | v == w -> Just s
  (Var v, f) -> bind v f
  (f, Var v) -> bind v f
  (Not a, Not b) -> unify a b s
  (Imp a b, Imp c d) -> unify a c s >>= unify b d
  _ -> Nothing
  where
    bind v f = IntMap.insert v f s <$ guard (not (occurs v f))
    occurs v f = case resolve s f of
      Var w -> v == w
      Not a -> occurs v a
      Imp a b -> occurs v a || occurs v b

-- | Applies a substitution and numbers the variables from 0, if the result is short enough.
normalise :: Int -> Substitution -> Formula -> Maybe Formula
normalise limit s formula = (\(f, _, _) -> f) <$> go formula IntMap.empty limit
  where
    go :: Formula -> IntMap Int -> Int -> Maybe (Formula, IntMap Int, Int)
    go _ _ 0 = Nothing
    go f names room = case resolve s f of
      Var v -> case IntMap.lookup v names of
        Just w -> Just (Var w, names, room - 1)
        Nothing -> let w = IntMap.size names in Just (Var w, IntMap.insert v w names, room - 1)
      Not a -> do
        (a', names', room') <- go a names (room - 1)
        Just (Not a', names', room')
      Imp a b -> do
        (a', names', room') <- go a names (room - 1)
        (b', names'', room'') <- go b names' room'
        Just (Imp a' b', names'', room'')

detach :: Int -> (Formula, Formula) -> Maybe Formula
detach limit (Imp premise conclusion, minor) =
  unify premise (apart minor) IntMap.empty >>= \s -> normalise limit s conclusion
  where
    apart (Var v) = Var (v + limit)
    apart (Not a) = Not (apart a)
    apart (Imp a b) = Imp (apart a) (apart b)
detach _ _ = Nothing

emptyIndex :: Index
emptyIndex = Index IntMap.empty

insert :: Index -> Formula -> Index
insert index = go index . symbols
  where
    go node [] = node
    go (Index next) (s : rest) = Index (IntMap.alter (\n -> Just (go (fromMaybe emptyIndex n) rest)) s next)

-- | One item for each formula of the index of which this one is an instance.
generalisations :: Index -> Formula -> [()]
generalisations index formula = go index [formula] IntMap.empty
  where
    go _ [] _ = [()]
    go (Index next) (f : rest) bound = concatMap follow (IntMap.toList next)
      where
        follow (s, node)
          | s >= 0 = case IntMap.lookup s bound of
              Nothing -> go node rest (IntMap.insert s f bound)
              Just g -> if f == g then go node rest bound else []
          | s == -1, Not a <- f = go node (a : rest) bound
          | s == -2, Imp a b <- f = go node (a : b : rest) bound
          | otherwise = []

chunks :: Int -> [a] -> [[a]]
chunks _ [] = []
chunks n xs = let (front, back) = splitAt n xs in front : chunks n back

-- | The theorems that need one more detachment than those of the last level.
nextLevel :: Int -> Index -> [[Formula]] -> [Formula]
nextLevel limit index levels = concat (parMap rdeepseq (filter mostGeneral) (chunks 200 fresh))
  where
    blocks = [(ms, ns) | (majors, minors) <- zip levels (reverse levels), ms <- chunks 100 majors, ns <- chunks 100 minors]
    conclude (ms, ns) =
      Set.filter (null . generalisations index) (Set.fromList (mapMaybe (detach limit) [(m, n) | m <- ms, n <- ns]))
    fresh = Set.toList (Set.unions (parMap rdeepseq conclude blocks))
    rivals = foldl' insert emptyIndex fresh
    mostGeneral = null . drop 1 . generalisations rivals

saturate :: Int -> Int -> Index -> [[Formula]] -> [[Formula]]
saturate _ 0 _ levels = reverse levels
saturate limit rounds index levels = index' `seq` saturate limit (rounds - 1) index' (level : levels)
  where
    index' = foldl' insert index (head levels)
    level = nextLevel limit index' levels

main :: IO ()
main = do
  [rounds, limit] <- map read <$> getArgs
  let levels = saturate limit rounds emptyIndex [axioms]
  putStrLn ("theorems by length of proof " ++ show (map length levels))
  putStrLn ("shortest of the last " ++ snd (minimum [(length s, s) | s <- map render (last levels)]))
