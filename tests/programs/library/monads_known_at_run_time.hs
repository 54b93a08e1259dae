{-# LANGUAGE FlexibleContexts, GADTs #-}
-- Each library function here gets its dictionaries from a constructor, so the optimiser sees all of its branches.
import Control.Monad.ST
import Data.Array.ST
import Data.Array.Unboxed
import Data.Functor.Identity
import Data.STRef
import qualified Data.Vector as V
import qualified Data.Vector.Generic as G
import qualified Data.Vector.Unboxed as U

data Mode m where
  Checked :: Mode Maybe
  Loud :: Mode IO

squares :: Monad m => Mode m -> Int -> m (U.Vector Int)
squares Checked n = U.generateM n (\i -> if i < 100 then Just (i * i) else Nothing)
squares Loud n = U.generateM n (\i -> print i >> return (i * i))

data IsMonad m = Monad m => IsMonad

data IsVector v = G.Vector v Int => IsVector

data IsArray a = IArray a Int => IsArray

data IsMutable a m = MArray a Int m => IsMutable

hidden :: a -> a
{-# NOINLINE hidden #-}
hidden x = last (take 2 (cycle [x]))

rows :: IsMonad [] -> Int -> [U.Vector Int]
rows IsMonad n = U.replicateM n [0, 1]

doubled :: IsMonad Identity -> V.Vector Int -> Identity (V.Vector Int)
doubled IsMonad = V.mapM (\x -> Identity (2 * x))

counted :: IsMonad (ST s) -> STRef s Int -> ST s (U.Vector Int)
counted IsMonad count = U.replicateM 5000 (modifySTRef' count (+ 1) >> readSTRef count)

total :: IsVector v -> v Int -> Int
total IsVector v = G.sum (G.map (+ 1) v) + G.head v

second :: IsArray a -> a Int Int -> Int
second IsArray a = a ! 2

filled :: IsMutable a m -> m (a Int Int)
filled IsMutable = newArray (1, 3) 7 >>= \a -> writeArray a 2 8 >> return a

main :: IO ()
main = do
  print (squares Checked 5, squares Checked 500)
  squares Loud 2 >>= print
  print (rows (hidden IsMonad) 2)
  print (doubled (hidden IsMonad) (V.fromList [1, 2]))
  print (runST (newSTRef 0 >>= counted (hidden IsMonad)) == U.enumFromN 1 5000)
  print (total (hidden IsVector) (U.fromList [1, 2]), total (hidden IsVector) (V.fromList [3, 4]))
  print (second (hidden IsArray) (runSTUArray (filled (hidden IsMutable))))
  print (second (hidden IsArray) (runSTArray (filled (hidden IsMutable))))
