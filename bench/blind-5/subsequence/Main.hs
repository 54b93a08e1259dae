-- A long common subsequence of many strands of DNA, by beam search.
-- Arguments: the number of strands, their length, the width of the beam, and a seed.
import Control.DeepSeq (NFData (..), force)
import Control.Parallel.Strategies
import qualified Data.ByteString.Char8 as B
import Data.List (group, sort, unfoldr)
import Data.Ord (comparing)
import qualified Data.Vector as V
import qualified Data.Vector.Unboxed as U
import System.Environment (getArgs)
import System.Random

-- A common subsequence, backwards, and how much of each strand it has used.
data Partial = Partial { waste :: !Int, used :: !(U.Vector Int), letters :: String }

instance Eq Partial where
  a == b = compare a b == EQ

instance Ord Partial where
  compare = comparing waste <> comparing used

instance NFData Partial where
  rnf p = p `seq` ()

alphabet :: String
alphabet = "ACGT"

strands :: Int -> Int -> Int -> [B.ByteString]
strands count len seed = map strand (take count (unfoldr (Just . split) (mkStdGen seed)))
  where
    strand = B.pack . map (alphabet !!) . take len . randomRs (0, 3)

-- For each letter, strand and place, the place after the letter's next occurrence. It is past the end if there is none.
type Jumps = [(Char, V.Vector (U.Vector Int))]

jumpsIn :: [B.ByteString] -> Jumps
jumpsIn texts = [(c, V.fromList (map (after c) texts)) | c <- alphabet]
  where
    after c text = U.generate (B.length text + 1) $ \i -> maybe (B.length text + 1) (+ (i + 1)) (B.elemIndex c (B.drop i text))

extensions :: Int -> Jumps -> Partial -> [Partial]
extensions len jumps p =
  [ Partial (U.sum (U.map (\i -> i * i * i) next)) next (c : letters p)
  | (c, table) <- jumps
  , let next = U.imap (\s i -> table V.! s U.! i) (used p)
  , U.all (<= len) next
  ]

merge :: Ord a => [a] -> [a] -> [a]
merge [] ys = ys
merge xs [] = xs
merge xs@(x : xt) ys@(y : yt) = case compare x y of
  LT -> x : merge xt ys
  EQ -> x : merge xt yt
  GT -> y : merge xs yt

-- The best few of the children, without repeats: a parallel merge sort that drops the rest as it goes.
select :: Int -> (Partial -> [Partial]) -> V.Vector Partial -> [Partial]
select width children beam
  | V.length beam <= 500 = take width (map head (group (sort (concatMap children (V.toList beam)))))
  | otherwise = runEval $ do
      let (front, back) = V.splitAt (V.length beam `div` 2) beam
      xs <- rpar (force (select width children front))
      ys <- rseq (force (select width children back))
      _ <- rseq xs
      return (take width (merge xs ys))

main :: IO ()
main = do
  [count, len, width, seed] <- map read <$> getArgs
  let children = extensions len (jumpsIn (strands count len seed))
      search beam = case select width children beam of
        [] -> V.head beam
        next -> search (V.fromList next)
      found = reverse (letters (search (V.singleton (Partial 0 (U.replicate count 0) ""))))
  putStrLn (show (length found) ++ " letters")
  putStrLn found
