-- Sparks that look up random entries of one large index. The argument is its kind.
--   vector  a boxed vector that has grown from a list
--   lists   a map in which (++) has left a thunk in most entries
import Control.DeepSeq
import Control.Parallel.Strategies
import Data.Bits
import Data.List (foldl')
import qualified Data.Map.Strict as Map
import qualified Data.Vector as Vector
import System.Environment

mix :: Int -> Int -> Int
mix a b = let y = (a * 1000003 + b) * 0x2545f4914f6cdd1d in (y `xor` (y `shiftR` 29)) .&. maxBound

size :: Int
size = 10000

search :: (Int -> [Int]) -> Int
search entry = sum (parMap rseq (\spark -> foldl' (\total k -> total + score (mix spark k `mod` size)) 0 [1 .. 200]) [1 .. 64])
  where
    score key = foldl' mix (sum (entry key)) [1 .. 100]

main :: IO ()
main = do
  [kind] <- getArgs
  let pairs = force [(mix i (length kind) `mod` size, [mix i 1]) | i <- [1 .. 3 * size]]
      vector = Vector.fromList (force (take size (map snd pairs)))
      lists = Map.fromListWith (++) pairs
  print $ case kind of
    "vector" -> vector `seq` search (vector Vector.!)
    _ -> lists `seq` search (\key -> Map.findWithDefault [] key lists)
