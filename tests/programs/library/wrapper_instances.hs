{-# LANGUAGE OverloadedStrings #-}
{-# LANGUAGE FlexibleContexts #-}

-- The instances that GHC has for the listed wrappers and containers.
import Control.Applicative
import Control.Arrow (Kleisli (..))
import qualified Control.Category as Category
import Control.DeepSeq
import Control.Monad.Except
import Control.Monad.RWS hiding (First (..), Last (..))
import Control.Monad.Trans.Maybe
import Data.Array
import Data.Bifunctor
import Data.Bits
import Data.Complex
import Data.Functor.Identity
import Data.Graph
import Data.List.NonEmpty (NonEmpty (..))
import qualified Data.Map as Map
import Data.Map.Merge.Lazy
import qualified Data.Monoid as Monoid
import Data.Ord
import Data.Proxy
import Data.Semigroup
import qualified Data.Sequence as Seq
import Data.Void
import System.Exit

knot :: MonadFix m => m [Int]
knot = take 2 <$> mfix (pure . (1 :))

bound :: Monad m => m Int
bound = pure 2 >>= \x -> pure (+ x) <*> pure 3

branches :: ([Int] -> [Int] -> m) -> [Int] -> m
branches both xs = both (1 : xs) (2 : xs)

real :: (RealFloat a, Show a) => a -> String
real x = show (sqrt x, floor x :: Int, decodeFloat x, toRational x, atan2 x 1, recip x - 1)

bits :: (FiniteBits a, Ix a, Num a, Show a) => a -> String
bits x = show (shiftL x 2 .|. 1, countLeadingZeros x, range (2, x), listArray (2, x) ['a' ..] ! 3)

counted :: MonadRWS Int [Int] Int m => m ()
counted = ask >>= \n -> tell [n] >> modify (+ n)

main :: IO ()
main = do
  print (bound :: Min Int, bound :: Max Int, bound :: First Int, bound :: Last Int, bound :: Complex Int)
  print (bound :: Proxy Int, bound :: Alt [] Int, bound :: Ap Maybe Int, runKleisli (bound <|> bound) () :: [Int])
  print ((("a", [1 :: Int], 2) >>= \x -> ("b" :: String, [x], x)), bound :: ((), Any, [()], Int))
  print (knot :: Min [Int], knot :: Last [Int], knot :: Down [Int], knot :: Sum [Int], knot :: Monoid.First [Int])
  print (knot :: Dual [Int], knot :: Alt Maybe [Int], take 2 <$> mfix (branches (:+)))
  print (take 2 <$> mfix (branches (\a b -> a :| [b])), take 2 <$> mfix (branches (\a b -> Seq.fromList [a, b])))
  print (take 2 <$> mfix (branches (\a b -> Node a [Node b [], Node a []])))
  mapM_ putStrLn [real (Down (2.5 :: Double)), real (Const 2.5 :: Const Float ()), real (Identity (2.5 :: Double))]
  mapM_ putStrLn [bits (Down (4 :: Int)), bits (Const 4 :: Const Word ()), bits (Identity (4 :: Int))]
  print ("i" :: Identity String, "c" :: Const String (), divMod 7 2 == (3, succ 0 :: Const Int ()))
  print (read "Const 3" :: Const Int (), read "Alt {getAlt = [1]}" :: Alt [] Int, reads "" :: [(Void, String)])
  print (read "1 :< fromList [2]" :: Seq.ViewL Int, read "EmptyR" :: Seq.ViewR Int)
  print (Ap [1, 2] - Ap [10, 20 :: Int], minBound :: Ap Maybe Bool, sum (Alt [1, 2 :: Int]), traverse Just (Ap [()]))
  print (undefined == (Proxy :: Proxy ()), fmap not undefined <> Proxy, range (Proxy, Proxy), rnf (ExitFailure 1))
  print (bimap not succ (Arg True 'a'), bimap not succ ((), (), (), True, 'a'), traverse Just (CyclicSCC [(), ()]))
  print (runRWS (runMaybeT counted) 1 2, runRWS (runExceptT counted :: RWS Int [Int] Int (Either () ())) 1 2)
  let evens = filterMissing (\_ x -> even x)
      sums = zipWithMaybeMatched (\key x y -> if key > 3 then Nothing else Just (x + y))
      numbers keys = Map.fromList (zip keys keys) :: Map.Map Int Int
      merged left right both = print (merge left right both (numbers [0 .. 4]) (numbers [3 .. 7]))
  merged (negate <$> evens) (liftA2 (+) evens (pure 100)) (sums >>= \z -> (* z) <$> sums)
  merged (mapMissing (+) Category.. evens) Category.id (sums Category.. sums)
