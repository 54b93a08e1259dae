import Control.Parallel.Search (minimise)
import Data.Bits (shiftR, xor)
import Data.List (foldl')
import System.Environment (getArgs)

-- Every node costs the same. The leftmost is a solution that is slow to test, and right of it lie 2^60 others, of
-- which some may never end.
data Node = Root | Winner Int | Other Int | Endless deriving (Show)

main :: IO ()
main = do
  [count, others] <- getArgs
  let steps = read count :: Int
      solved (Winner seed) = foldl' (\a k -> (a `xor` shiftR a 29) * 6364136223846793005 + k) seed [1 .. steps] /= 0
      solved Endless = any (< 0) [toInteger steps ..]
      solved _ = False
      children Root = [Winner 1, Other 0]
      children (Other depth) | depth < 60 = [Endless | others == "endless"] ++ replicate 2 (Other (depth + 1))
      children _ = []
  print (minimise (const 0) solved children Root)
