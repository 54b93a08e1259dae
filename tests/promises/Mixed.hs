-- Small jobs, most of whose outcomes are known without running them. Arguments: MODE SIZE.
module Main (main) where

import Control.Parallel (par, pseq)
import Control.Parallel.Strategies (parBuffer, parMap, rdeepseq, rseq, withStrategy)
import Data.Array (listArray, (!))
import System.Environment (getArgs)
import System.Exit (exitSuccess)

fib :: Int -> Int
fib n = if n < 2 then n else fib (n - 1) + fib (n - 2)

-- | Positive, and slow enough to be worth stealing.
work :: Int -> Int
work i = fib (27 + i `mod` 4)

-- | Each cell needs the next, and the last needs the first, so sparks on different nodes wait in a ring.
ring :: Int -> Int
ring size = foldr par (sum others `pseq` cells ! 0) [cells ! i | i <- [0 .. size - 1]]
  where
    cells = listArray (0, size - 1) [work i `pseq` (1 + cells ! ((i + 1) `mod` size)) | i <- [0 .. size - 1]]
    others = parMap rseq work [1 .. size]

-- | Many sparks fail. Only the first in sequential order may be reported.
failing :: Int -> [Int]
failing size = parMap rseq item [1 .. 2 * size]
  where
    item i = if work i > 0 && i >= size then error ("item " ++ show i ++ " is bad") else i

squares :: Int -> String
squares row = unwords [show (n * n) | n <- [1000 * row .. 1000 * row + 999]]

-- | The same bits must come from every processor.
floats :: Int -> Double
floats row = sum [f (fromIntegral n / 997) | n <- [20000 * row .. 20000 * row + 19999], f <- functions]
  where
    functions = [sin, cos, tan, atan, log, sqrt, tanh, exp . recip, (** 0.3), \x -> x * x - x * 1.1]

mirror :: Int -> String -> String
mirror size = unlines . withStrategy (parBuffer size rdeepseq) . map reverse . lines

main :: IO ()
main = do
  [mode, text] <- getArgs
  let size = read text
  case mode of
    "mirror" -> interact (mirror size)
    'f' : 'i' : 'l' : 'e' : ':' : path -> readFile path >>= putStr . mirror size >> interact id
    "slowly" -> putStr (unlines (withStrategy (parBuffer 2 rdeepseq) [work i `pseq` squares i | i <- [1 .. size]]))
    "exit" -> mapM_ putStrLn (parMap rdeepseq squares [1 .. size]) >> exitSuccess >> error "after the exit"
    "squares" -> putStr (unlines (withStrategy (parBuffer 16 rdeepseq) (map squares [1 .. size])))
    "files" -> do
      let write i row = putStrLn row >> appendFile (show (i `mod` 2)) (reverse row ++ "\n")
      sequence_ (zipWith write [1 :: Int ..] (withStrategy (parBuffer 2 rdeepseq) [work i `pseq` squares i | i <- [1 .. size]]))
    "floats" -> mapM_ print (parMap rseq floats [1 .. size])
    "loop" -> print (ring size)
    "error" -> mapM_ print (failing size)
    _ -> putStr (unlines (map squares [1 .. size])) >> error "failed after writing"
