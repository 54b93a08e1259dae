{-# LANGUAGE BangPatterns #-}

-- Splits numbers into two heaps whose sums differ by at most a tolerance. Each choice sparks its second branch.
import Control.Applicative ((<|>))
import Control.Parallel (par, pseq)
import Data.List (sortOn)
import System.Environment (getArgs)

-- From the heaps' difference, and the numbers that are left with their sum: which of them join the heavier heap.
split :: Int -> Int -> Int -> Int -> [Int] -> Maybe [Bool]
split !levels !tolerance !gap !total numbers = case numbers of
  _ | gap - total > tolerance -> Nothing
  [] -> Just []
  n : rest ->
    let lighter = (False :) <$> split (levels - 1) tolerance (abs (gap - n)) (total - n) rest
        heavier = (True :) <$> split (levels - 1) tolerance (gap + n) (total - n) rest
     in if levels > 0 then heavier `par` (lighter `pseq` (lighter <|> heavier)) else lighter <|> heavier

main :: IO ()
main = do
  levels : count : tolerance : seeds <- map read <$> getArgs
  let next x = (x * 6364136223846793005 + 1442695040888963407) :: Int
      numbers = sortOn negate . map (\x -> x `div` 65536 `mod` 2 ^ 40) . take count . tail . iterate next
  mapM_ (\ns -> print (map fromEnum <$> split levels tolerance 0 (sum ns) ns)) (map numbers seeds)
