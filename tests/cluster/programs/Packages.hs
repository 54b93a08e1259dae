-- Vectors, hash maps, texts and generators cross between nodes, and sparks hold a mutable vector.
import Control.Parallel.Strategies
import qualified Data.HashMap.Strict as Map
import Data.Hashable (hash)
import Data.List (unfoldr)
import qualified Data.Text as T
import qualified Data.Vector as V
import qualified Data.Vector.Unboxed as U
import qualified Data.Vector.Unboxed.Mutable as M
import System.Environment (getArgs)
import System.Random

walk :: U.Vector (Int, Double) -> V.Vector T.Text -> StdGen -> Map.HashMap T.Text Double
walk edges names g = Map.fromListWith (+) [(names V.! to, weight) | (to, weight) <- map (edges U.!) steps]
  where
    steps = take 60000 (randomRs (0, U.length edges - 1) g)

main :: IO ()
main = do
  [walks] <- map read <$> getArgs
  let edges = U.unfoldrExactN 100000 (randomR ((0, 0), (499, 1))) (mkStdGen walks)
      names = V.generate 500 (\n -> T.pack ('λ' : show (n * walks)))
      generators = take walks (unfoldr (Just . split) (mkStdGen 1))
      visits = parMap rdeepseq id [walk (U.drop i edges) names g | (i, g) <- zip [0 ..] generators]
  print (hash (Map.toList (foldl (Map.unionWith (+)) Map.empty visits)))
  print $ U.create $ do
    totals <- M.replicate 8 0
    let choose g = let n = hash (walk edges names g) in n `seq` (M.drop (n `mod` 8) totals, n)
    mapM_ (\(part, n) -> M.modify part (+ n) 0) (parMap rseq choose generators)
    return totals
