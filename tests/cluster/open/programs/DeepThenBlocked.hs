-- Each spark recurses deeply once, and then, at a small depth, needs one slow shared number.
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import System.Environment

mix :: Int -> Int -> Int
mix a b = let c = (a + b) * 6364136223846793005 + 1442695040888963407 in c `xor` (c `shiftR` 31)

down :: Int -> Int -> Int
{-# NOINLINE down #-}
down 0 x = x
down n x = mix (down (n - 1) x) n

{-# NOINLINE under #-}
under :: Int -> (Int -> Int) -> Int
under 0 f = f 0
under n f = mix (under (n - 1) f) n

main :: IO ()
main = do
  [deep, shallow, work] <- map read <$> getArgs
  let slow = foldl' mix 0 [1 .. work]
  print (sum (parMap rseq (\k -> let a = down deep k in a `seq` under shallow (\z -> slow + a + z)) [1 .. 200]))
