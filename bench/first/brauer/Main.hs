{-# LANGUAGE BangPatterns #-}

-- A shortest addition chain in which each step uses the last number, by iterative deepening. The steps that look best
-- come first, so the answer lies far to the left.
import Control.Monad (msum)
import Control.Parallel.Strategies
import Data.Bits (shiftL)
import System.Environment (getArgs)

extend :: Int -> Int -> Int -> [Int] -> Maybe [Int]
extend !levels !target !left chain@(top : _)
  | top == target = Just chain
  | left == 0 = Nothing
  | levels > 0 = msum (runEval (mapM (rpar . extend (levels - 1) target (left - 1)) longer))
  | otherwise = msum (map (extend 0 target (left - 1)) longer)
  where
    longer = [next : chain | next <- takeWhile reaches (map (+ top) chain), next <= target]
    reaches next = next `shiftL` (left - 1) >= target

main :: IO ()
main = do
  levels : targets <- map read <$> getArgs
  mapM_ (\target -> print (reverse <$> msum [extend levels target steps [1] | steps <- [0 ..]])) targets
