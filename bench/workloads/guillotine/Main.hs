-- The most valuable way to cut a sheet into catalogue pieces with edge-to-edge
-- cuts. The values of all smaller sheets form a lazy array defined in terms of
-- itself, evaluated in parallel along its antidiagonals.
-- Arguments: width, height, kinds of piece, seed.
import Data.Array
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)

data Piece = Piece { pieceW :: !Int, pieceH :: !Int, price :: !Int }

type Table = Array (Int, Int) Int

catalogue :: Int -> Int -> [Piece]
catalogue kinds seed =
  [ Piece w h (w * h * (80 + r 2 `mod` 20) + w * h * (w + h) `div` 20)
  | i <- [1 .. kinds]
  , let r j = rand seed (3 * i + j)
        w = 11 + r 0 `mod` 120
        h = 11 + r 1 `mod` 120 ]

values :: Int -> Int -> [Piece] -> Table
values width height pieces = table
  where
    box = ((1, 1), (width, height))
    table = listArray box (map best (range box))
    best (w, h) = whole `max` down `max` across
      where
        whole = foldl' max 0 [price p | p <- pieces, pieceW p <= w, pieceH p <= h]
        down = foldl' max 0 [table ! (x, h) + table ! (w - x, h) | x <- [1 .. w `div` 2]]
        across = foldl' max 0 [table ! (w, y) + table ! (w, h - y) | y <- [1 .. h `div` 2]]

-- | The sum of the sheets of one half-perimeter, which are independent.
diagonal :: Table -> Int -> Int
diagonal table d = sum (cells `using` parListChunk 12 rseq)
  where
    (width, height) = snd (bounds table)
    cells = [table ! (w, d - w) | w <- [max 1 (d - height) .. min width (d - 1)]]

main :: IO ()
main = do
  [width, height, kinds, seed] <- map read <$> getArgs
  let table = values width height (catalogue kinds seed)
      total = foldl' (\s d -> s + diagonal table d) 0 [2 .. width + height]
  putStrLn ("sum over all sheets " ++ show total)
  putStrLn ("best value " ++ show (table ! (width, height)))

-- | A stateless hash: the i-th non-negative random number of a seed.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral (seed * 1000003 + i + 1) * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
