{-# LANGUAGE FlexibleContexts, TypeApplications #-}
import Control.DeepSeq (force)
import Control.Monad.State
import Data.Coerce (coerce)
import Data.Complex
import Data.Int
import Data.Monoid (Sum (..))
import qualified Data.Vector as V
import qualified Data.Vector.Generic as G
import qualified Data.Vector.Unboxed as U
import Data.Word

-- The vector must really be made.
stored :: U.Unbox a => [a] -> U.Vector a
{-# NOINLINE stored #-}
stored = U.fromList

extremes :: (U.Unbox a, Bounded a, Show a) => a -> IO ()
extremes x = print (stored [minBound, x, maxBound], stored [(y, 'x', y) | y <- [minBound, x, maxBound]])

norm :: (G.Vector v a, Num a) => v a -> a
norm v = G.sum (G.zipWith (*) v v)

main :: IO ()
main = do
  extremes @Int8 (-1) >> extremes @Int16 (-2) >> extremes @Int32 (-3) >> extremes @Int64 (-4) >> extremes @Word 5
  extremes @Word8 1 >> extremes @Word16 2 >> extremes @Word32 3 >> extremes @Word64 4 >> extremes 'é' >> extremes True
  extremes () >> extremes (-1 :: Int8, True, (2 :: Word16, ()), 'z', -7 :: Int32, 9 :: Int)
  print (stored [(1.5 :: Float, -2 :: Int8), (-0, 3)], stored [(0.1 :: Float, 1 :+ (2 :: Double), Sum 'a', 'b', 'c')])
  let v = stored [3, 1, 4, 1, 5, 9, 2, 6 :: Int]
      b = V.convert v :: V.Vector Int
  print (norm v, norm b, G.findIndexR odd v, coerce b :: V.Vector (Sum Int))
  -- Pipelines that fuse.
  print (U.sum . U.map (* 2) . U.filter even $ U.enumFromN (1 :: Int) 100000)
  print (U.length (U.filter odd v), U.zipWith (-) (U.scanl' (+) 0 v) (U.map succ (U.reverse v)))
  print (U.toList (U.imap (+) (U.concatMap (`U.replicate` 1) v)), U.maxIndex (U.zip (U.generate 5 (`mod` 3)) v))
  print (U.zipWith4 (\p q r s -> p * q + r * s) v v (U.tail v) v, U.filter (> 995) (stored [1 .. 1000 :: Int]))
  print (U.ifoldr' (\i x acc -> i * x - acc) 0 (U.map negate v), U.fromListN 3 [1 :: Int ..])
  let down n = if n == 0 then Nothing else Just (n, n - 1 :: Int)
      fibs = V.generate 90 (\n -> if n < 2 then 1 else fibs V.! (n - 1) + fibs V.! (n - 2)) :: V.Vector Integer
  print (U.unfoldr down 20, U.unfoldrN 3 down 20, V.unfoldrExactN 3 (\n -> (n, n * 2)) (1 :: Int), V.last fibs)
  U.unfoldrM (\n -> print n >> return (down n)) 2 >>= print
  print (U.unfoldrNM 2 (\n -> [down n, Nothing]) 5, V.unfoldrExactNM 3 down 5, V.unfoldrExactNM 3 down 2)
  print (V.constructN 6 ((+ 1) . V.sum), V.constructrN 4 V.length)
  print (runState (U.mapM (\x -> state (\s -> (s, s + x))) v) 0)
  print (U.unsafeIndex v 2, U.unsafeHead v, U.unsafeLast v, U.unsafeIndexM v 1 :: Maybe Int, U.unsafeSlice 1 2 v)
  print (U.unsafeInit v, U.unsafeTail v, U.unsafeTake 2 v, U.unsafeDrop 6 v, U.unsafeBackpermute v (U.take 3 v))
  print (U.unsafeUpd v [(0, 7)], U.unsafeUpdate v (stored [(1, 8)]), U.unsafeAccum (+) v [(2, 1), (2, 2)])
  print (U.unsafeAccumulate (-) v (U.indexed v), v, read " [1, 2]" :: U.Vector Int, Just b, compare v (U.init v))
  print (force (do x <- V.take 3 b; guard (x > 1); V.fromList [x, -x]), traverse (\x -> [x, 0]) (V.take 2 b))
  print (sum b, maximum b, foldr (:) [] b, length b, mconcat [v, mempty, v] <> v, (+) <$> V.take 2 b <*> V.drop 6 b)
