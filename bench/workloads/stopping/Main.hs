-- Optimal stopping over a lazy IntMap of states, each an integral over later states. Arguments: STEPS WIDTH REACH.
import Control.Parallel.Strategies
import qualified Data.IntMap as IM
import Data.List (foldl')
import System.Environment

main :: IO ()
main = do
  [steps, width, reach] <- map read <$> getArgs
  let key t x = t * width + x
      table = IM.fromList [(key t x, value t x) | t <- [0 .. steps], x <- [0 .. width - 1]] :: IM.IntMap Double
      payoff x = max 0 (sin (fromIntegral x / 50) * 10)
      value t x | t == 0 = payoff x
                | otherwise = max (payoff x) (foldl' (+) 0 [table IM.! key (t - 1) ((x + d * d) `mod` width) * exp (-fromIntegral d / 1e4) | d <- [1 .. reach]] / fromIntegral reach)
  print (round (sum (IM.elems table `using` parListChunk 50 rseq)) :: Int)
