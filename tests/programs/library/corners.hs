-- Fixities, laziness and conversions that are easy to get wrong.
import Control.DeepSeq (deepseq)
import Control.Parallel.Strategies
import Data.Bits
import Data.Foldable
import qualified Data.IntMap as IM
import qualified Data.Map as M
import qualified Data.Set as S
import System.Environment (getArgs)

data Lhs = Var String deriving (Show)

main :: IO ()
main = do
  n <- length <$> getArgs
  print (Var "x")
  print (1 `shiftL` 2 `unsafeShiftL` 1 :: Int, 10 - length [(), ()] `deepseq` 1 :: Int)
  print ((+ 1) $| rseq <$> [1, 2 :: Int], head [(+ 1)] $|| rseq `map` [1, 2 :: Int])

  print (5 `elem` M.fromList [(1 :: Int, undefined), (2, 5 :: Int), (3, undefined)])
  print (IM.fromList [(2, undefined), (-2, undefined)] == IM.fromList [(4, 2 :: Int), (-2, undefined)])
  print (IM.fromList [(2, 1), (-2, undefined)] == IM.fromList [(2, 2 :: Int), (-2, undefined)])
  print (M.isSubmapOf (M.fromList [(0, 1), (-1, 0 :: Int)]) (M.fromList [(-1, undefined), (5, 0), (-2 :: Int, 5)]))
  print (IM.isSubmapOf (IM.fromList [(0, 2), (5, 1 :: Int)]) (IM.fromList [(0, undefined)]))
  print (S.difference S.empty (undefined :: S.Set Int), M.withoutKeys (M.empty :: M.Map Int Int) undefined)
  print (M.foldr' const 0 (M.fromList [(1 :: Int, 7 :: Int), (2, undefined)]))
  print (foldl' (\_ x -> x) undefined (Just 'a'), testBit (5 :: Integer) (-2))
  print [fst (head (lex (text ++ undefined))) | text <- ["9a", "0x1Fg", "1.5e+3 ", "\"a\\\"b\"", "'\\''"]]
  print (head (enumFromThen (0 :: Integer) undefined), S.size (fst (S.split (undefined :: Int) S.empty)))

  let zero = fromIntegral n :: Double
  print (decodeFloat (0 / 0 :: Double), decodeFloat (zero / zero), decodeFloat (0 / 0 :: Float))
  print [(truncate x, round x, toRational x) :: (Integer, Integer, Rational) | y <- [1, -1, 0], let x = y / 0 :: Float]
  print (fromIntegral (2 ^ 60 + 2 ^ 36 + 1 + toInteger n) :: Float)

  print [(((+ 1) `compose` rseq) (* 2)) (3 :: Int) | compose <- [(.|), (.||), (-|), (-||)]]
  print ('a' `demanding` (() >| ()), 'b' `sparking` (() >|| ()), unEval (rwhnf 'c'))
  print [[1, 2 :: Int] `using` each rseq | each <- [seqTraverse, parTraverse, seqList]]
  print ([('a', 'b') `using` each r0 rseq | each <- [seqPair, parPair]])
  print ([('a', 'b', 'c') `using` each r0 rseq rpar | each <- [seqTriple, parTriple]])
