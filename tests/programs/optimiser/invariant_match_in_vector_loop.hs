{-# LANGUAGE FlexibleContexts #-}
-- A match on a value that the loop does not change is no test of a Bool: it has more than two outcomes.
import Control.Monad
import Data.Array.ST
import Data.Array.Unboxed
import qualified Data.ByteString as B

valid, valid0 :: (Num a, Ord a) => Int -> a -> Bool
valid 1 x = x >= 1
valid _ _ = False
valid0 0 _ = False
valid0 _ x = x >= 1

{-# NOINLINE checks #-}
checks :: Int -> B.ByteString -> (Bool, Bool, Int)
checks format v = (B.all (valid format) v, B.all (valid0 format) v, B.length (B.takeWhile (valid format) v))

{-# NOINLINE total #-}
total :: Either Int Int -> UArray Int Int -> Maybe Int
total side v = go 1 0
  where go i t | i > snd (bounds v) = Just t
               | otherwise = case side of { Left _ -> t `seq` go (i + 1) (t + v ! i); Right _ -> Nothing }

{-# NOINLINE clear #-}
clear :: Int -> Int -> UArray Int Int
clear mode n = runSTUArray $ do
  m <- newArray (1, n) 1
  let go i = when (i <= n) $ case mode of
        1 -> writeArray m i 0 >> go (i + 1)
        _ -> return ()
  m <$ go 1

main :: IO ()
main = forM_ [7, 8, 16, 21] $ \n -> do
  let v = listArray (1, n) [1 ..]
  print [(checks k (B.replicate n 1), sum (elems (clear k n))) | k <- [-1 .. 2]]
  print (total (Left n) v, total (Right n) v)
