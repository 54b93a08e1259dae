-- Several chunks of output, in rounds of sparks.
import Control.Parallel.Strategies

line :: Int -> String
line n = take 99 (cycle (show (sum [k * n `mod` 7919 | k <- [1 .. 30]]) ++ " "))

main :: IO ()
main = mapM_ (mapM_ putStrLn . parMap rdeepseq line) [[n .. n + 99] | n <- [0, 100 .. 34900]]
