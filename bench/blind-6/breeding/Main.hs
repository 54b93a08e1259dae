-- Genetic programming: breeds a Boolean formula for the middle bit of the product of two numbers.
-- Parents are chosen by tournaments over the whole of the last generation, and children share their subtrees.
--
-- Arguments: the bits of a factor, the population, generations, a seed.
module Main (main) where

import Control.Monad (when)
import Control.Parallel.Strategies
import Data.Array
import Data.Bits
import Data.List (foldl', minimumBy)
import Data.Ord (comparing)
import System.Environment (getArgs)
import Text.Printf (printf)

data Op = And | Or | Xor | Nand deriving (Enum)

-- | A gate records the size of its formula.
data Formula = Input !Int | Gate !Int !Op !Formula !Formula

size :: Formula -> Int
size (Input _) = 1
size (Gate n _ _ _) = n

gate :: Op -> Formula -> Formula -> Formula
gate op a b = Gate (1 + size a + size b) op a b

-- | The subformula at a position in preorder, and the function that puts another in its place.
focus :: Int -> Formula -> (Formula, Formula -> Formula)
focus i (Gate _ op a b)
  | i > size a = let (x, put) = focus (i - 1 - size a) b in (x, gate op a . put)
  | i > 0 = let (x, put) = focus (i - 1) a in (x, \y -> gate op (put y) b)
focus _ f = (f, id)

-- | Truth tables, with a bit for each case.
data Problem = Problem {inputs :: Array Int Integer, true :: Integer, target :: Integer}

multiplier :: Int -> Problem
multiplier bits = Problem (listArray (0, 2 * bits - 1) [table (`testBit` i) | i <- [0 .. 2 * bits - 1]]) (table (const True)) (table middle)
  where
    table test = foldl' setBit 0 (filter test [0 .. bit (2 * bits) - 1])
    middle c = let (x, y) = c `divMod` bit bits in testBit (x * y) (bits - 1)

data Individual = Individual {mistakes :: !Int, genome :: !Formula}

assess :: Problem -> Formula -> Individual
assess problem formula = Individual (popCount (value formula `xor` target problem)) formula
  where
    value (Input i) = inputs problem ! i
    value (Gate _ op a b) = case op of
      And -> value a .&. value b
      Or -> value a .|. value b
      Xor -> value a `xor` value b
      Nand -> true problem `xor` (value a .&. value b)

randomFormula :: Problem -> Int -> Int -> Formula
randomFormula problem depth r
  | depth == 0 || r `mod` 8 == 0 = Input (noise r 0 `mod` length (inputs problem))
  | otherwise = gate (toEnum (noise r 1 `mod` 4)) (below 2) (below 3)
  where below = randomFormula problem (depth - 1) . noise r

type Population = Array Int Individual

populate :: Int -> (Int -> Individual) -> Population
populate n make = listArray (0, n - 1) (map make [0 .. n - 1] `using` parListChunk 250 rseq)

largest :: Int
largest = 250

child :: Problem -> Population -> Int -> Individual
child problem parents r
  | size offspring > largest = mother
  | otherwise = assess problem offspring
  where
    tournament t = minimumBy (comparing mistakes) [parents ! (noise (noise r t) k `mod` length parents) | k <- [1 .. 5]]
    mother = tournament 0
    somewhere t parent = focus (noise r t `mod` size (genome parent)) (genome parent)
    graft
      | noise r 1 `mod` 10 == 0 = randomFormula problem 3 (noise r 2)
      | otherwise = fst (somewhere 3 (tournament 4))
    offspring = snd (somewhere 5 mother) graft

main :: IO ()
main = do
  [bits, n, generations, seed] <- map read <$> getArgs
  let problem = multiplier bits
      evolve g population = do
        let champion = minimumBy (comparing (\i -> (mistakes i, size (genome i)))) population
        when (champion `seq` g `mod` 10 == 0 || g == generations) $
          printf "generation %d: %d mistakes with %d nodes; %d nodes in all\n" g (mistakes champion) (size (genome champion))
            (sum (map (size . genome) (elems population)))
        when (g < generations) $
          evolve (g + 1) (populate n (\i -> if i == 0 then champion else child problem population (noise (noise seed (g + 1)) i)))
  evolve (0 :: Int) (populate n (assess problem . randomFormula problem 6 . noise (noise seed 0)))

-- | A non-negative pseudo-random number for each pair of numbers.
noise :: Int -> Int -> Int
noise a b = fromIntegral (stir 27 0x94d049bb133111eb (stir 30 0xbf58476d1ce4e5b9 start) `shiftR` 11)
  where
    start = stir 32 0x9e3779b97f4a7c15 (fromIntegral a + 1) + fromIntegral b * 0xd1342543de82ef95 :: Word
    stir by factor z = (z `xor` (z `shiftR` by)) * factor
