-- An action that ends in an error may exit first.
import Control.Monad
import System.Environment
import System.Exit

search :: Int -> IO a
search k = do
  forM_ [1 .. k] $ \i -> forM_ [i .. k] $ \j -> forM_ [j .. k] $ \l ->
    when (i * i + j * j == l * l) $ do { print (i, j, l); exitSuccess }
  error "no solution"

-- The limit is not needed while there is a size to try.
attempt :: [Int] -> Int -> IO ()
attempt (k : ks) limit
  | k < 5 = attempt ks limit
  | otherwise = search k
attempt [] limit = if limit > 0 then search limit else putStrLn "nothing to do"

main :: IO ()
main = do
  args <- getArgs
  attempt [1, 2, 10 + length args] (read (head args))
