-- Lazy results that grow on their makers in one pass, and are read by other nodes in the next. So a maker may have
-- lost many different parts of one, and know it, by the time that it is asked for the whole.
import Control.DeepSeq
import Control.Monad (forM_)
import Control.Parallel (pseq)
import Control.Parallel.Strategies
import Data.List (foldl')
import System.Environment (getArgs)

mix :: Int -> Int -> Int
{-# NOINLINE mix #-}
mix a b = (a * 7919 + b * 104729 + a * b) `mod` 1000003

digest :: [Int] -> Int
digest = foldl' mix 1

slowly :: Int -> a -> a
{-# NOINLINE slowly #-}
slowly seed x = digest [seed .. seed + 600] `pseq` x

row :: Int -> [Int]
row seed = [mix seed i | i <- [1 .. 8]]

data Rose = Rose !Int [Rose]

rose :: Int -> Int -> Rose
rose depth seed = Rose seed [rose (depth - 1) (mix seed i) | depth > 0, i <- [1 .. 4]]

total :: Rose -> Int
total (Rose seed children) = foldl' (\a child -> mix a (total child)) seed children

-- Its page has all of its parts. They are made first, and then measured.
data Book a = Book {made :: Int, measured :: Int, page :: [a]}

book :: (a -> Int) -> [a] -> Int -> Book a
{-# NOINLINE book #-}
book measure parts k = slowly k (Book (slowly (k + 1) (sum (map measure parts))) (slowly (k + 2) (digest (map measure shown))) shown)
  where shown = slowly (k + 3) (let xs = concat (replicate 3 parts) in length xs `pseq` xs)

readBooks :: (a -> Int) -> [[a]] -> IO ()
readBooks measure parts = do
  let books = parMap rseq (uncurry (book measure)) (zip parts [1 ..])
  print (map made books)
  print (map measured books)
  forM_ books (print . parMap rseq measure . page)

main :: IO ()
main = do
  [shape, argument] <- getArgs
  let seeds = [1 .. read argument]
      roses = map (rose 3) seeds
  case shape of
    "rows" -> readBooks digest [[row (mix k i) | i <- [1 .. 6]] | k <- seeds]
    "kinds" -> readBooks (\(xs, r) -> mix (digest xs) (total r)) [[(row (mix k i), rose 1 (mix i k)) | i <- [1 .. 3]] | k <- seeds]
    "roses" -> forM_ [1 .. 4] (\pass -> print (parMap rseq (\r -> slowly pass (mix pass (total r))) roses))
    _ -> error "no such shape"
