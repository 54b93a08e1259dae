-- The postage stamp problem: which k values let h stamps pay every amount up to the greatest limit?
-- Arguments: how many levels to spark, and then pairs of h and k.
import Control.DeepSeq (NFData (..))
import Control.Parallel.Strategies (parMap, rdeepseq)
import Data.Bits
import Data.Foldable (foldl')
import System.Environment (getArgs)

-- The values so far, largest first, and the amounts that at most 0, 1 .. h stamps pay, as sets of bits.
data Basis = Basis [Int] [Integer]

-- The greatest limit, the bases that reach it, and the number of bases tried.
data Record = Record !Int [[Int]] !Int

instance NFData Record where
  rnf (Record _ bases _) = rnf bases

instance Semigroup Record where
  Record a xs m <> Record b ys n = case compare a b of
    GT -> Record a xs (m + n)
    LT -> Record b ys (m + n)
    EQ -> Record a (xs ++ ys) (m + n)

instance Monoid Record where
  mempty = Record 0 [] 0

with :: Basis -> Int -> Basis
with (Basis values paid) v = Basis (v : values) (scanl1 (\fewer old -> old .|. fewer `shiftL` v) paid)

-- The first amount that cannot be paid.
gap :: Basis -> Int
gap (Basis _ paid) = popCount (amounts `xor` (amounts + 1)) - 1
  where
    amounts = last paid

search :: Int -> Int -> Basis -> Record
search _ 0 basis@(Basis values _) = Record (gap basis - 1) [reverse values] 1
search levels left basis@(Basis values _) = foldl' (<>) mempty (each (search (levels - 1) (left - 1) . with basis) choices)
  where
    choices = [head values + 1 .. gap basis]
    each = if levels > 0 then parMap rdeepseq else map

main :: IO ()
main = do
  levels : problems <- map read <$> getArgs
  let solve (h : k : rest) = do
        let Record limit bases tried = search levels (k - 1) (Basis [] (replicate (h + 1) 1) `with` 1)
        putStrLn (concat ["n(", show h, ",", show k, ") = ", show limit, " by ", show bases, ", of ", show tried, " bases"])
        solve rest
      solve _ = return ()
  solve problems
