import Control.Applicative
import Control.Monad.RWS
import qualified Control.Monad.RWS.Strict as Strict
import Control.Parallel.Strategies
import Data.Containers.ListUtils
import Data.Fixed
import Data.Functor.Compose
import Data.Functor.Const
import qualified Data.Sequence as Seq
import Data.Void
import GHC.Exts (groupWith, sortWith, the)

main :: IO ()
main = do
  print (take 5 (nubOrd [n * n `mod` 1000 | n <- [495 :: Integer ..]]), nubIntOn (`mod` 3) [5, 8, 1, 3, 4])
  print (5.5 `mod'` 2 :: Double, (-5.5 :: Double) `div'` 2 :: Int, divMod' (7 / 2) (-1 / 3) :: (Int, Rational))
  let nested = Compose [Just 1, Nothing, Just (2 :: Int)]
  print (liftA2 (+) nested nested <|> pure 0, sum nested, nested < fmap succ nested, getCompose nested)
  print (getConst (traverse (\x -> Const [x]) nested))
  print (either absurd id (Right 'x'), vacuous ([] :: [Void]) :: String)
  print (map (the . map length) (groupWith length (words "a bc d efg hi")), sortWith negate [1, 3, 2 :: Int])
  let step = ask >>= \r -> modify (+ r) >> tell [r] :: RWS Int [Int] Int ()
  print (runRWS (mapRWS (\(_, s, w) -> (s, s, w ++ w)) (withRWS (\r s -> (length r, -s)) step)) "ab" 5)
  print (Strict.runRWS (Strict.withRWS (,) (Strict.mapRWS id (tell "x"))) () ())
  five <- ('a', 'b', 'c', 'd', 'e') `usingIO` parTuple5 rseq r0 rseq r0 rseq
  withStrategyIO (evalTuple5 rseq r0 rseq r0 rseq) five >>= runEvalIO . rpar >>= print
  let s = Seq.fromList "abc"
  print (Seq.zip4 s s s (Seq.drop 1 s), Seq.zipWith4 (\a b c d -> [a, b, c, d]) s s (Seq.reverse s) s)
