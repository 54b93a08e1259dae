-- Branch and bound in rounds. Open nodes are records with lazy fields, which sparks force only as far as their bounds.
-- Arguments: jobs, rounds, width.
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)

chunksOf :: Int -> [a] -> [[a]]
chunksOf _ [] = []
chunksOf n xs = let (a, b) = splitAt n xs in a : chunksOf n b

mix :: Int -> Int
mix x = let y = (x `xor` (x `shiftR` 31)) * 0x2545F4914F6CDD1D + 12345 in (y `xor` (y `shiftR` 29)) .&. 0x3fffffffffff

data Node = Node { bound :: Int, done :: [Int], todo :: [Int], ends :: [Int], depth :: Int }

times :: Int -> [Int]
times j = [1 + mix (j * 16 + m) `mod` 99 | m <- [1 .. 8]]

after :: [Int] -> Int -> [Int]
after es j = tail (scanl (\t (e, p) -> max t e + p) 0 (zip es (times j)))

children :: Node -> [Node]
children v = [ Node (sum (foldl' after es rest) + 4 * sum es) (j : done v) (delete j (todo v)) es (depth v + 1)
             | j <- todo v, let es = after (ends v) j, let rest = filter (/= j) (todo v) ]

main :: IO ()
main = do
  [n, rounds, width] <- map read <$> getArgs
  let expand = concatMap (take 3 . sortOn bound . children)
      step pool = take width (sortOn bound (concat (map expand (chunksOf 40 pool) `using` parList (evalList rseq))))
      pool = iterate step [Node 0 [] [1 .. n] (replicate 8 0) 0] !! rounds
  print (bound (head pool), done (head pool), sum (map depth pool))
