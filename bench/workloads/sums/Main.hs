-- Saturation against a lazy index that grows: vectors are combined with those that share a key, in rounds. Arguments: rounds, width.
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import qualified Data.Map as M
import qualified Data.Set as S
import System.Environment (getArgs)

chunksOf :: Int -> [a] -> [[a]]
chunksOf _ [] = []
chunksOf n xs = let (a, b) = splitAt n xs in a : chunksOf n b

mix :: Int -> Int
mix x = let y = (x `xor` (x `shiftR` 31)) * 0x2545F4914F6CDD1D + 12345 in (y `xor` (y `shiftR` 29)) .&. 0x3fffffffffff

data Fact = Fact { name :: Int, terms :: [Int], weight :: Int, parents :: (Int, Int) }

fact :: [Int] -> (Int, Int) -> Fact
fact ts = Fact (foldl' (\h t -> mix (h + t)) 0 ts) ts (sum ts)

merge :: [Int] -> [Int] -> [Int]
merge (a : as) (b : bs) | a < b = a : merge as (b : bs) | a > b = b : merge (a : as) bs | otherwise = merge as bs
merge as bs = as ++ bs

main :: IO ()
main = do
  [rounds, width] <- map read <$> getArgs
  let axioms = [fact (S.toList (S.fromList [mix (7 * i + j) `mod` 6000 | j <- [1 .. 6]])) (i, i) | i <- [1 .. width]]
      step (index, known, new) = (index', known', fresh)
        where index' = foldl' (\m f -> foldl' (\m' t -> M.insertWith (++) t [f] m') m (terms f)) index new
              known' = foldl' (flip (S.insert . name)) known new
              best f = take 1 (sortOn (\g -> (abs (length (terms g) - 6), name g))
                [h | t <- terms f, g <- M.findWithDefault [] t index', name g /= name f
                   , let h = fact (take 8 (merge (terms f) (terms g))) (name f, name g), name h `S.notMember` known'])
              fresh = concat (map (concatMap best) (chunksOf 50 new) `using` parList (evalList rseq))
  mapM_ (\(_, known, new) -> print (S.size known, sum (map weight new))) (take (rounds + 1) (iterate step (M.empty, S.empty, axioms)))
