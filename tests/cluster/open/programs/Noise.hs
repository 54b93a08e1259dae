-- Arguments: MIB SPARKS. It holds MIB of noise for ever, in main and in each spark.
import Control.Parallel
import qualified Data.Vector.Unboxed as U
import Debug.Trace
import System.Environment

hold :: Int -> Int -> Int
hold mib seed = noise `pseq` trace ("holding " ++ show seed) (until (< 0) step 1)
  where
    noise = U.iterateN (mib * 131072) (\x -> x * 6364136223846793005 + 1442695040888963407) seed
    step x = (x * 48271 + noise U.! (x `mod` U.length noise)) `mod` 2147483647

main :: IO ()
main = do
  [mib, sparks] <- map read <$> getArgs
  let others = map (hold mib) [1 .. sparks]
  print (foldr par (hold mib 0) others `pseq` sum others)
