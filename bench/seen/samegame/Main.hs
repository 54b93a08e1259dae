-- Beam search for a high score in SameGame, on a random board of five colours. In each round the whole
-- beam is dealt to 128 sparks, and their best children are merged into the next beam.
-- Arguments: side of the board, width of the beam, seed.
import Control.Parallel
import Control.Parallel.Strategies
import Data.Bits
import qualified Data.IntSet as S
import Data.List (foldl', transpose)
import qualified Data.Map.Strict as M
import qualified Data.Vector as V
import qualified Data.Vector.Unboxed as U
import Data.Word
import System.Environment (getArgs)

type Board = V.Vector (U.Vector Word8) -- columns, from the bottom up

data Position = Position {board :: !Board, score :: !Int, played :: ![Int]}

-- Best first. The hash makes equal positions collide.
type Beam = M.Map (Int, Int) Position

-- A cell is 32 * column + row.
colourAt :: Board -> Int -> Maybe Word8
colourAt b c = b V.!? (c `shiftR` 5) >>= (U.!? (c .&. 31))

groups :: Board -> [S.IntSet]
groups b = go S.empty [32 * x + y | (x, col) <- zip [0 ..] (V.toList b), y <- [0 .. U.length col - 1]]
  where
    go _ [] = []
    go done (c : cs)
      | c `S.member` done || null (alike c) = go done cs
      | otherwise = let g = flood S.empty c in g : go (S.union done g) cs
    alike c = [d | d <- [c - 1, c + 1, c - 32, c + 32], colourAt b d == colourAt b c]
    flood g c | c `S.member` g = g
              | otherwise = foldl' flood (S.insert c g) (alike c)

play :: Position -> S.IntSet -> Position
play (Position b s ms) g = first `seq` Position b' (s + (S.size g - 2) ^ (2 :: Int)) (first : ms)
  where
    first = S.findMin g
    b' = V.filter (not . U.null) (V.imap strike b)
    strike x col | x < first `div` 32 || x > S.findMax g `div` 32 = col
                 | otherwise = U.ifilter (\y _ -> (32 * x + y) `S.notMember` g) col

rank :: Position -> (Int, Int)
rank p = promise `seq` hash `seq` (negate promise, hash)
  where
    cells = concatMap U.toList (V.toList (board p))
    counts = U.accum (+) (U.replicate 5 0) [(fromIntegral c, 1) | c <- cells] :: U.Vector Int
    promise = 2 * score p + (U.maximum counts - 2) ^ (2 :: Int)
    hash = V.foldl' (\h -> U.foldl' (\a c -> a * 1000003 + fromIntegral c + 1) (h * 8191)) 7 (board p)

chunks :: Int -> [a] -> [[a]]
chunks _ [] = []
chunks n xs = let (a, b) = splitAt n xs in a : chunks n b

advance :: Int -> Beam -> Beam
advance width beam = merge (parMap rseq expand (transpose (chunks 128 (M.elems beam))))
  where
    expand hand = foldl' keep M.empty [play p g | p <- hand, g <- groups (board p)]
    keep m p = let m' = M.insert (rank p) p m in if M.size m' > 32 + width `div` 32 then M.deleteMax m' else m'
    merge [] = M.empty
    merge [m] = m
    merge ms = let (l, r) = splitAt (length ms `div` 2) ms
                   a = merge l
                   b = merge r
                in b `par` (a `pseq` M.take width (M.union a b))

main :: IO ()
main = do
  [side, width, seed] <- map read <$> getArgs
  let columns = take side (chunks side [fromIntegral (r `mod` 5) | r <- randoms seed])
      start = Position (V.fromList (map U.fromList columns)) 0 []
      beams = takeWhile (not . M.null) (iterate (advance width) (M.singleton (rank start) start))
      best = foldl' (M.foldl' (\a p -> if score p > score a then p else a)) start beams
  putStrLn ("score " ++ show (score best) ++ " in " ++ show (length (played best)) ++ " moves")
  putStrLn ("opening " ++ show [c `divMod` 32 | c <- take 6 (reverse (played best))])

randoms :: Int -> [Int]
randoms seed = map (\x -> (x `shiftR` 33) .&. 0x3fffffff) (drop 3 (iterate next seed))
  where next x = x * 6364136223846793005 + 1442695040888963407
