import Control.Parallel.Strategies
import GHC.Stack

down :: HasCallStack => Int -> Int -> Int
down start 0 = if start == 100000 then error "at the bottom" else start
down start n = 1 + down start (n - 1)

main :: IO ()
main = print (sum (parMap rseq (\n -> down n n) [1, 10, 1000, 100000, 10000]))
