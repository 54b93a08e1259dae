{-# LANGUAGE BangPatterns #-}
-- Greedily picks the people from whom a rumour spreads furthest. Each round scores candidates by simulated cascades
-- over one large graph, which is a top-level constant of the job, given the seeds so far.
-- Arguments: rounds, candidates, trials.
import Control.Parallel.Strategies
import Data.Bits
import qualified Data.IntMap.Strict as IM
import qualified Data.IntSet as IS
import Data.List
import System.Environment (getArgs)

people :: Int
people = 200000

mix :: Int -> Int -> Int
mix a b = let x = (a `xor` (b * 7046029254386353131)) * 2685821657736338717 in (x `xor` (x `shiftR` 29)) .&. maxBound

friends :: IM.IntMap IS.IntSet
friends = IM.fromListWith IS.union [(p, IS.singleton (mix (mix p 5) k `mod` people)) | p <- [0 .. people - 1], k <- [1 .. 4]]

cascade :: Int -> [Int] -> Int
cascade trial seeds = go (IS.fromList seeds) seeds
  where
    go !seen [] = IS.size seen
    go seen (p : rest) = go (foldl' (flip IS.insert) seen told) (told ++ rest)
      where told = [f | f <- IS.toList (friends IM.! p), mix (mix trial p) f `mod` 100 < 23, f `IS.notMember` seen]

main :: IO ()
main = do
  [rounds, candidates, trials] <- map read <$> getArgs
  let pick seeds r = snd (maximum (parMap rdeepseq score [mix r c `mod` people | c <- [1 .. candidates]])) : seeds
        where score p = (sum [cascade t (p : seeds) | t <- [1 .. trials]], p)
  print (foldl' (\seeds r -> let next = pick seeds r in head next `seq` next) [] [1 .. rounds])
