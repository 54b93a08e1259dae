-- Identifies mass spectra against the peptides of a proteome, allowing for one modified residue.
-- The peptides are indexed by mass, and a spectrum is scored against every peptide, modification and site that fits its mass.
--
-- Arguments: proteins, spectra, a seed.
module Main (main) where

import Control.Parallel (par, pseq)
import Control.Parallel.Strategies
import Data.Array.Unboxed
import Data.Bits
import Data.ByteString.Char8 (ByteString)
import qualified Data.ByteString.Char8 as B
import Data.IntSet (IntSet)
import qualified Data.IntSet as IntSet
import Data.List (findIndices, foldl', tails)
import qualified Data.Map.Strict as Map
import Data.Set (Set)
import qualified Data.Set as Set
import System.Environment (getArgs)
import Text.Printf (printf)

-- | In ten-thousandths of a dalton.
type Mass = Int

residue :: UArray Char Mass
residue = accumArray (+) 0 ('A', 'Z') $ zip "GASPVTCLNDQKEMHFRYW"
  [ 570215, 710371, 870320, 970528, 990684, 1010477, 1030092, 1130841, 1140429, 1150269
  , 1280586, 1280950, 1290426, 1310405, 1370589, 1470684, 1561011, 1630633, 1860793 ]

data Modification = Modification {name :: String, gain :: Mass, targets :: [Char]}

modifications :: [Modification]
modifications =
  [ Modification "none" 0 "", Modification "oxidation" 159949 "MW", Modification "phosphorylation" 799663 "STY"
  , Modification "acetylation" 420106 "KS", Modification "methylation" 140157 "KRE", Modification "deamidation" 9840 "NQ" ]

sites :: Modification -> ByteString -> [Int]
sites m peptide
  | null (targets m) = [0]
  | otherwise = findIndices (`elem` targets m) (B.unpack peptide)

weigh :: ByteString -> Mass
weigh = B.foldl' (\total c -> total + residue ! c) 0

protein :: Int -> Int -> ByteString
protein seed number = B.pack [B.index common (noise r i `mod` B.length common) | i <- [1 .. 150 + r `mod` 600]]
  where
    r = noise seed number
    common = B.pack "LLLLLLLLAAAAGGGGSSSSVVVEEEKKKRRRTTTDDDPPPNNQQFFYYMHCW"

-- | Trypsin cuts after K and R, and may miss two cuts.
digest :: ByteString -> [ByteString]
digest p = [B.take (to - from) (B.drop from p) | from : later <- tails cuts, to <- take 3 later, to - from >= 7, to - from <= 35]
  where cuts = 0 : map (+ 1) (findIndices (`elem` "KR") (init (B.unpack p))) ++ [B.length p]

data Entry = Entry !Mass !ByteString deriving (Eq, Ord)

catalogue :: Int -> Int -> Int -> Set Entry
catalogue seed from to
  | to - from <= 200 = Set.fromList [Entry (weigh p) p | number <- [from .. to - 1], p <- digest (protein seed number)]
  | otherwise = right `par` left `pseq` Set.union left right
  where
    middle = (from + to) `div` 2
    left = catalogue seed from middle
    right = catalogue seed middle to

near :: Mass -> Set Entry -> [ByteString]
near mass entries = [p | Entry _ p <- Set.toList window]
  where
    tolerance = mass `div` 100000
    window = Set.takeWhileAntitone (\(Entry m _) -> m <= mass + tolerance) (Set.dropWhileAntitone (\(Entry m _) -> m < mass - tolerance) entries)

-- | The bins in which the prefixes and suffixes of a modified peptide fall.
fragments :: ByteString -> Mass -> Int -> [Int]
fragments peptide extra site = concat [[bin m, bin (total - m + 180106)] | m <- prefixes]
  where
    total = weigh peptide + extra
    prefixes = scanl1 (+) [residue ! B.index peptide i + (if i == site then extra else 0) | i <- [0 .. B.length peptide - 2]]
    bin m = m `div` 500

data Spectrum = Spectrum {source :: ByteString, precursor :: Mass, peaks :: IntSet}

-- | Proteins with low numbers are the most abundant. Most fragments are lost, and there are false peaks.
observe :: Int -> Int -> Int -> Spectrum
observe seed proteins number = Spectrum peptide (weigh peptide + gain m) (IntSet.fromList (seen ++ false))
  where
    r = noise (noise seed (-1)) number
    choose k xs = xs !! (noise r k `mod` length xs)
    peptide = choose 1 (head [ps | k <- [noise r 2 `mod` (1 + noise r 3 `mod` proteins) ..], ps@(_ : _) <- [digest (protein seed k)]])
    (m, site) = choose 4 [(x, s) | x <- modifications, s <- take 2 (sites x peptide)]
    seen = [f | (k, f) <- zip [100 ..] (fragments peptide (gain m) site), noise r k `mod` 10 < 3]
    false = [noise r k `mod` (weigh peptide `div` 500) | k <- [200 .. 280]]

data Match = Match !Int !ByteString String deriving (Eq, Ord)

identify :: Set Entry -> Spectrum -> Match
identify entries spectrum = foldl' max (Match 0 B.empty "none")
  [ Match (length (filter (`IntSet.member` peaks spectrum) (fragments p (gain m) site))) p (name m)
  | m <- modifications, p <- near (precursor spectrum - gain m) entries, site <- sites m p ]

main :: IO ()
main = do
  [proteins, spectra, seed] <- map read <$> getArgs
  let entries = catalogue seed 0 proteins
      outcome number = (kind, (fromEnum (p == source spectrum), score))
        where
          spectrum = observe seed proteins number
          Match score p kind = identify entries spectrum
      outcomes = map outcome [1 .. spectra] `using` parListChunk 25 rdeepseq
  printf "%d peptides\n" (Set.size entries)
  sequence_
    [ printf "%s: %d spectra, %d right, %d peaks explained\n" kind (length rs) (sum (map fst rs)) (sum (map snd rs))
    | (kind, rs) <- Map.toList (Map.fromListWith (++) [(kind, [r]) | (kind, r) <- outcomes]) ]

-- | A non-negative pseudo-random number for each pair of numbers.
noise :: Int -> Int -> Int
noise a b = fromIntegral (stir 27 0x94d049bb133111eb (stir 30 0xbf58476d1ce4e5b9 start) `shiftR` 11)
  where
    start = stir 32 0x9e3779b97f4a7c15 (fromIntegral a + 1) + fromIntegral b * 0xd1342543de82ef95 :: Word
    stir by factor z = (z `xor` (z `shiftR` by)) * factor
