-- Maximum clique by branch and bound, with an environment and a best-so-far in ReaderT over ST.
import Control.Monad.Reader
import Control.Monad.ST
import Data.Array.Unboxed
import Data.Bits
import Data.List (partition)
import Data.STRef
import Data.Word
import System.Environment (getArgs)

data Env s = Env {adjacent :: UArray (Int, Int) Bool, best :: STRef s [Int], calls :: STRef s Int}

type Search s = ReaderT (Env s) (ST s)

hash :: Word32 -> Word32
hash = step 16 . (* 0x846ca68b) . step 15 . (* 0x7feb352d) . step 16 where step k x = x `xor` (x `shiftR` k)

graph :: Int -> UArray (Int, Int) Bool
graph n = listArray ((1, 1), (n, n)) [i /= j && hash (fromIntegral (min i j * n + max i j)) `mod` 100 < 65 | i <- [1 .. n], j <- [1 .. n]]

-- Greedy colours, highest first.
colour :: UArray (Int, Int) Bool -> [Int] -> [(Int, Int)]
colour edges = go 1 []
  where
    go _ done [] = done
    go k done vs = let (same, rest) = independent vs in go (k + 1) ([(v, k) | v <- same] ++ done) rest
    independent [] = ([], [])
    independent (v : vs) =
      let (near, far) = partition (\w -> edges ! (v, w)) vs
          (same, rest) = independent far
       in (v : same, near ++ rest)

expand :: [Int] -> [Int] -> Search s ()
expand clique candidates = do
  Env edges record counter <- ask
  lift (modifySTRef' counter (+ 1))
  let loop [] = return ()
      loop ((v, k) : rest) = do
        size <- length <$> lift (readSTRef record)
        when (length clique + k > size) $ do
          case [w | (w, _) <- reverse rest, edges ! (v, w)] of
            [] -> when (length clique >= size) (lift (writeSTRef record (v : clique)))
            next -> expand (v : clique) next
          loop rest
  loop (colour edges candidates)

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  print $ runST $ do
    env <- Env (graph n) <$> newSTRef [] <*> newSTRef 0
    runReaderT (expand [] [1 .. n]) env
    (,) <$> readSTRef (best env) <*> readSTRef (calls env)
