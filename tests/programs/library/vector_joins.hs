{-# LANGUAGE CPP #-}
-- Vectors that are joined, or lose an end, whether they are stored or never made.
import Control.Monad
import qualified Data.Vector as V
import qualified Data.Vector.Unboxed as U

#define INDEXED (U.generate n (* 3))
#define LISTED (U.filter odd (U.enumFromN (1 :: Int) (2 * n)))
#define READS(v) print ((v), U.length (v), U.reverse (v), (v) U.!? n, U.drop n (v), U.zip (v) (U.enumFromN n 9))
#define JOINS(v) READS(v U.++ INDEXED) >> READS(v U.++ LISTED) >> READS(v U.++ stored n) >> READS(U.cons 7 v) >> READS(U.snoc v 8)
#define ENDS(v) READS(U.tail v) >> READS(U.init v) >> print (U.init (U.tail (U.cons 5 v)))

stored :: Int -> U.Vector Int
{-# NOINLINE stored #-}
stored n = U.slice 2 n (U.fromList [100 .. 110])

main :: IO ()
main = forM_ (take 3 (iterate (\n -> 3 * n + 1) 0)) $ \n -> do
  JOINS(INDEXED) >> JOINS(LISTED) >> JOINS((stored n))
  when (n > 0) $ ENDS(INDEXED) >> ENDS(LISTED) >> ENDS((stored n))
  print (V.length (V.cons undefined (V.replicate n ())), V.tail (V.cons undefined (V.enumFromN n 2)))
  print (V.init (V.fromList [n, n + 1] V.++ V.singleton undefined), U.snoc (U.replicate n ('a', 0.5 :: Double)) ('b', 2))
