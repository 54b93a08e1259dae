{-# LANGUAGE ScopedTypeVariables, TypeApplications #-}
import Data.Int
import Data.List (unfoldr)
import Data.Word
import Numeric.Natural
import System.Random

-- Generators that define as little as they may.
newtype Lehmer = Lehmer Int deriving (Show)

instance RandomGen Lehmer where
  next (Lehmer s) = let t = s * 48271 `mod` 2147483647 in (t, Lehmer t)
  genRange _ = (1, 2147483646)
  split g = (g, g)

newtype Weyl = Weyl Word32 deriving (Show)

instance RandomGen Weyl where
  genWord32 (Weyl s) = (s * s `div` 3 + s, Weyl (s + 2654435761))
  split g = (g, g)

data Coin = Heads | Tails deriving (Show, Enum)

instance Random Coin where
  randomR (a, b) g = let (n, later) = randomR (fromEnum a, fromEnum b) g in (toEnum n, later)
  random = randomR (Heads, Tails)

-- The generator is shown too, so that each draw must use as many words as GHC's.
ranges :: (Random a, Show a) => [(a, a)] -> IO ()
ranges bounds = do
  let g = mkStdGen (length bounds)
  print (take 4 (randoms g) `asTypeOf` map fst bounds)
  mapM_ (\range -> print (take 6 (randomRs range g), iterate (snd . randomR range) g !! 40)) bounds

whole :: forall a. (Random a, Show a, Bounded a, Integral a) => a -> IO ()
whole x = ranges [(minBound, maxBound), (x, x), (x, 3), (1, 6), (1, maxBound `div` 3 * 2), (minBound, x)]

methods :: (RandomGen g, Show g) => g -> IO ()
methods g = do
  print (next g, genWord8 g, genWord16 g, genWord32 g, genWord64 g, genRange g)
  print (genWord32R 1000 g, genWord64R 1000 g, genWord64R 0 g, randomR (0, 1 :: Double) g)

main :: IO ()
main = do
  print [(g, split g) | g <- map mkStdGen [0, -1, maxBound]]
  print (sum (map (fst . genWord64) (take 3000 (unfoldr (Just . split) (mkStdGen 2027)))), mkStdGen 1 == mkStdGen 1)
  whole @Int 100 >> whole @Int8 100 >> whole @Int16 100 >> whole @Int32 100 >> whole @Int64 100
  whole @Word 100 >> whole @Word8 100 >> whole @Word16 100 >> whole @Word32 100 >> whole @Word64 100
  ranges @Integer [(5, 5), (9, -9), (0, 2 ^ 64 - 1), (0, 2 ^ 64), (-10 ^ 50, 10 ^ 45), (1, 2 ^ 128), (2 ^ 127, 0)]
  ranges @Double [(0, 1), (3, -1e300), (2, 2), (0, 1 / 0), (-1 / 0, 1 / 0)]
  ranges @Float [(0, 1), (3, -1e30), (2, 2)]
  ranges [('a', 'z'), ('x', 'x'), (maxBound, ' ')] >> ranges [(True, True), (True, False)] >> ranges [(Heads, Tails)]
  ranges [((1 :: Int, 'a'), (9, 'f'))] >> ranges [((False, 'a', 0 :: Double, Heads), (True, 'c', 1, Tails))]
  let g = mkStdGen 7
  print (uniform g :: ((Bool, (), Char, Int8), StdGen), uniformR (1, 10 ^ 30 :: Natural) g, uniformR ((), ()) g)
  methods g >> methods (Lehmer 42) >> methods (Weyl 1)
