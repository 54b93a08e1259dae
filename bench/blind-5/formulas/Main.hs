-- How many Boolean functions have a shortest formula of each length? A function is its truth table.
-- Arguments: the number of variables, up to six, the greatest length, and the gates.
module Main (main) where

import Control.Parallel (par, pseq)
import Data.Bits
import Data.IntSet (IntSet)
import qualified Data.IntSet as S
import System.Environment (getArgs)

type Function = Int

data Gate = And | Or | Xor | Nand | Nor | Implies deriving (Read, Eq)

apply :: Function -> Gate -> Function -> Function -> [Function]
apply true gate f g = case gate of
  And -> [f .&. g]
  Or -> [f .|. g]
  Xor -> [f `xor` g]
  Nand -> [no (f .&. g)]
  Nor -> [no (f .|. g)]
  Implies -> [no f .|. g, no g .|. f]
  where
    no = xor true

table :: Int -> (Int -> Bool) -> Function
table n f = foldr (.|.) 0 [bit row | row <- [0 .. bit n - 1], f row]

chunksOf :: Int -> [a] -> [[a]]
chunksOf _ [] = []
chunksOf k xs = let (chunk, rest) = splitAt k xs in chunk : chunksOf k rest

parUnions :: [IntSet] -> IntSet
parUnions [] = S.empty
parUnions [s] = s
parUnions sets = b `par` (a `pseq` S.union a b)
  where
    (front, back) = splitAt (length sets `div` 2) sets
    a = parUnions front
    b = parUnions back

-- The functions that need no gate, one gate, two gates and so on.
levels :: Int -> [Gate] -> [IntSet]
levels n gates = variables : grow variables [variables]
  where
    variables = S.fromList [table n (`testBit` i) | i <- [0 .. n - 1]]
    true = table n (const True)
    grow known sofar = new : grow (S.union known new) (new : sofar)
      where
        splits = take ((length sofar + 1) `div` 2) (zip sofar (reverse sofar))
        new = known `pseq` parUnions
          [ combine chunk short | (long, short) <- splits, chunk <- chunksOf (1 + 50000 `div` S.size short) (S.toList long) ]
        combine fs gs = S.fromList
          [h | f <- fs, g <- S.toList gs, gate <- gates, h <- apply true gate f g, h `S.notMember` known]

main :: IO ()
main = do
  variables : longest : gates <- getArgs
  let n = read variables
      thresholds = [(k, table n ((>= k) . popCount)) | k <- [1 .. n]]
      describe len level =
        "length " ++ show len ++ ": " ++ show (S.size level) ++ " functions"
          ++ concat [", at least " ++ show k | (k, f) <- thresholds, f `S.member` level]
  putStr (unlines (zipWith describe [0 .. read longest :: Int] (levels n (map read gates))))
