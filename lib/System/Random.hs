{-# LANGUAGE BangPatterns #-}

-- | Generators whose every number follows from a seed. The global one starts as `mkStdGen` of `--seed`.
module System.Random
  ( RandomGen (..), StdGen, mkStdGen, Random (..), Uniform, UniformRange, uniform, uniformR
    -- * The global generator
  , randomIO, randomRIO, getStdRandom, getStdGen, setStdGen, newStdGen, initStdGen
  ) where

import Control.DeepSeq (NFData (..), rwhnf)
import Control.Monad.IO.Class (MonadIO (..))
import Data.Bits
import Data.Int
import Data.Word
import Lazuli.Base (build)
import Lazuli.Prim (Box (..), index64, integerLog2, ord, unsafeChr, write64)
import Lazuli.ST (action, done, stToIO, touch)
import Lazuli.Seed
import Numeric.Natural (Natural)

infixl 1 `andThen`, `giving`

-- | A draw has been made by the time that its pair is there.
type Draw g a = g -> (a, g)

andThen :: Draw g a -> (a -> Draw g b) -> Draw g b
{-# INLINE andThen #-}
andThen draw rest g = case draw g of (x, later) -> rest x later

giving :: Draw g a -> (a -> b) -> Draw g b
{-# INLINE giving #-}
giving draw f g = case draw g of (x, later) -> let !y = f x in (y, later)

-- | Draws until a result is accepted.
retrying :: (a -> Bool) -> Draw g a -> Draw g a
{-# INLINE retrying #-}
retrying accept draw start = go start
  where
    go g = case draw g of (x, later) -> if accept x then (x, later) else go later

-- Generators

class RandomGen g where
  next :: g -> (Int, g)
  genWord8 :: g -> (Word8, g)
  genWord16 :: g -> (Word16, g)
  genWord32 :: g -> (Word32, g)
  genWord64 :: g -> (Word64, g)
  genWord32R :: Word32 -> g -> (Word32, g)
  genWord64R :: Word64 -> g -> (Word64, g)
  genRange :: g -> (Int, Int)
  split :: g -> (g, g)

  next g = uniformR (genRange g) g
  genWord8 g = giving genWord32 fromIntegral g
  genWord16 g = giving genWord32 fromIntegral g
  genWord32 g = digits 1 0 g
    where
      (least, most) = genRange g
      base = toInteger most - toInteger least + 1
      digits !outcomes !word
        | outcomes >= 1000 * 2 ^ (32 :: Int) = (,) word
        | otherwise = next `andThen` \x -> digits (outcomes * base) (word * fromInteger base + fromIntegral (x - least))
  genWord64 g = andThen genWord32 (\low -> genWord32 `giving` \high -> shiftL (wide high) 32 .|. wide low) g
  genWord32R most g = scaled most g
  genWord64R most g = masked genWord64 most g
  genRange _ = (minBound, maxBound)

wide :: Integral a => a -> Word64
{-# INLINE wide #-}
wide x = fromIntegral x

-- | SplitMix, by Steele, Lea and Flood: a counter, and the odd number by which it advances.
data StdGen = StdGen !Word64 !Word64 deriving (Eq)

instance Show StdGen where
  showsPrec precedence (StdGen count step) =
    showParen (precedence > 10) (showString ("StdGen {unStdGen = SMGen " ++ show count ++ " " ++ show step ++ "}"))

instance NFData StdGen where
  rnf = rwhnf

instance RandomGen StdGen where
  {-# INLINE genWord32 #-}
  {-# INLINE genWord64 #-}
  next g = giving genWord64 fromIntegral g
  genWord32 g = giving genWord64 fromIntegral g
  genWord64 (StdGen count step) = let !x = scramble (count + step); !later = StdGen (count + step) step in (x, later)
  split (StdGen count step) =
    let !left = StdGen (count + 2 * step) step; !right = seeded (count + step) step in (left, right)

mkStdGen :: Int -> StdGen
mkStdGen seed = seeded (wide seed) 0x9e3779b97f4a7c15

-- | A step with few changes between neighbouring bits would mix badly.
seeded :: Word64 -> Word64 -> StdGen
seeded seed distance =
  StdGen (scramble seed) (if popCount (fold 1 step) < 24 then xor step 0xaaaaaaaaaaaaaaaa else step)
  where
    step = fold 31 (fold 27 (fold 30 (seed + distance) * 0xbf58476d1ce4e5b9) * 0x94d049bb133111eb) .|. 1

scramble :: Word64 -> Word64
{-# INLINE scramble #-}
scramble x = fold 33 (fold 33 (fold 33 x * 0xff51afd7ed558ccd) * 0xc4ceb9fe1a85ec53)

fold :: Int -> Word64 -> Word64
{-# INLINE fold #-}
fold by x = xor x (unsafeShiftR x by)

-- The global generator. It is in words 2 and 3 of main's region. A step is odd, so 0 means that none is stored yet.

getStdGen :: MonadIO m => m StdGen
{-# INLINE getStdGen #-}
getStdGen = liftIO $ stToIO $ action $ \token -> case touch token of
  Box region ->
    let !count = index64 region 2
        !step = index64 region 3
        !g = if step == 0 then mkStdGen jobSeed else StdGen (wide count) (wide step)
     in done region g

setStdGen :: MonadIO m => StdGen -> m ()
{-# INLINE setStdGen #-}
setStdGen g = liftIO $ stToIO $ action $ \token -> case g of
  StdGen count step -> case touch token of
    Box region -> let !written = write64 (write64 region 2 (fromIntegral count)) 3 (fromIntegral step) in done written ()

getStdRandom :: MonadIO m => (StdGen -> (a, StdGen)) -> m a
{-# INLINE getStdRandom #-}
getStdRandom draw = liftIO (getStdGen >>= \g -> case draw g of (!x, later) -> setStdGen later >> pure x)

newStdGen, initStdGen :: MonadIO m => m StdGen
newStdGen = getStdRandom (\g -> case split g of (kept, given) -> (given, kept))
initStdGen = newStdGen

randomIO :: (Random a, MonadIO m) => m a
{-# INLINE randomIO #-}
randomIO = getStdRandom random

randomRIO :: (Random a, MonadIO m) => (a, a) -> m a
{-# INLINE randomRIO #-}
randomRIO range = getStdRandom (randomR range)

-- Numbers from 0 up to a given one

-- | Keeps as many bits as the bound has, and tries again if that is too much.
masked :: Integral w => Draw g w -> Word64 -> Draw g Word64
{-# INLINE masked #-}
masked source !most g = retrying (<= most) (source `giving` \x -> wide x .&. mask) g
  where
    !mask = unsafeShiftR maxBound (countLeadingZeros (most .|. 1))

-- | Lemire's method: the high half of a product, unless the low half falls in the part that would give a bias.
scaled :: RandomGen g => Word32 -> Draw g Word32
{-# INLINE scaled #-}
scaled most g = giving (retrying isFair (genWord32 `giving` \x -> wide x * count)) (\p -> fromIntegral (shiftR p 32)) g
  where
    !count = wide most + 1
    isFair p = let low = p .&. 0xffffffff in low >= count || low >= 0x100000000 `rem` count

-- | The same method, on as many words as the number of outcomes has.
scaledInteger :: RandomGen g => Integer -> Draw g Integer
scaledInteger most = retrying isFair (digits width 0 `giving` (* count)) `giving` (`shiftR` width)
  where
    count = most + 1
    width = 64 * (integerLog2 count `quot` 64 + 1)
    isFair p = p `rem` bit width >= bit width `rem` count
    digits 0 !x = (,) x
    digits left x = genWord64 `andThen` \word -> digits (left - 64) (shiftL x 64 + toInteger word)

-- | Bounds in either order, with a draw of the distance from the lesser.
between :: (Ord a, Num a) => (a -> a -> Draw g a) -> (a, a) -> Draw g a
{-# INLINE between #-}
between distance (a, b) g = let !low = min a b in giving (distance low (max a b)) (low +) g

maskedRange :: (Integral a, Integral w) => Draw g w -> (a, a) -> Draw g a
{-# INLINE maskedRange #-}
maskedRange source range g = between distance range g
  where
    distance low high now
      | low == high = (0, now)
      | otherwise = giving (masked source (wide high - wide low)) fromIntegral now

scaledRange :: (Integral a, RandomGen g) => (a, a) -> Draw g a
{-# INLINE scaledRange #-}
scaledRange range g = between (\low high -> scaled (fromIntegral (high - low)) `giving` fromIntegral) range g

fraction :: (Integral w, Bounded w, Fractional a) => w -> a
{-# INLINE fraction #-}
fraction word = fromIntegral word / fromIntegral (maxBound `asTypeOf` word)

realRange :: (RealFloat a, Integral w, Bounded w) => Draw g w -> (a, a) -> Draw g a
{-# INLINE realRange #-}
realRange source (a, b) g
  | a == b = (a, g)
  | isInfinite a || isInfinite b = let !x = a + b in (x, g)
  | otherwise = giving source (\word -> let weight = fraction word in weight * a + (1 - weight) * b) g

-- Classes

class Uniform a where
  anyValue :: RandomGen g => Draw g a

class UniformRange a where
  valueIn :: RandomGen g => (a, a) -> Draw g a

uniform :: (RandomGen g, Uniform a) => g -> (a, g)
{-# INLINE uniform #-}
uniform g = anyValue g

uniformR :: (RandomGen g, UniformRange a) => (a, a) -> g -> (a, g)
{-# INLINE uniformR #-}
uniformR range g = valueIn range g

class Random a where
  randomR :: RandomGen g => (a, a) -> g -> (a, g)
  random :: RandomGen g => g -> (a, g)
  randomRs :: RandomGen g => (a, a) -> g -> [a]
  randoms :: RandomGen g => g -> [a]

  {-# INLINE randomRs #-}
  {-# INLINE randoms #-}
  randomRs range g = endless (randomR range) g
  randoms g = endless random g

endless :: Draw g a -> g -> [a]
{-# INLINE endless #-}
endless draw start = build (\more _ -> let go g = case draw g of (!x, later) -> more x (go later) in go start)

newtype Uniformly a = Uniformly a deriving newtype (Uniform, UniformRange)

instance (Uniform a, UniformRange a) => Random (Uniformly a) where
  {-# INLINE randomR #-}
  {-# INLINE random #-}
  randomR range g = valueIn range g
  random g = anyValue g

instance Uniform Int where
  anyValue g = giving genWord64 fromIntegral g

instance UniformRange Int where
  {-# INLINE valueIn #-}
  valueIn range g = maskedRange genWord64 range g

deriving via Uniformly Int instance Random Int

instance Uniform Int8 where
  anyValue g = giving genWord8 fromIntegral g

instance UniformRange Int8 where
  valueIn range g = maskedRange genWord8 range g

deriving via Uniformly Int8 instance Random Int8

instance Uniform Int16 where
  anyValue g = giving genWord16 fromIntegral g

instance UniformRange Int16 where
  valueIn range g = maskedRange genWord16 range g

deriving via Uniformly Int16 instance Random Int16

instance Uniform Int32 where
  anyValue g = giving genWord32 fromIntegral g

instance UniformRange Int32 where
  valueIn range g = maskedRange genWord32 range g

deriving via Uniformly Int32 instance Random Int32

instance Uniform Int64 where
  anyValue g = giving genWord64 fromIntegral g

instance UniformRange Int64 where
  valueIn range g = maskedRange genWord64 range g

deriving via Uniformly Int64 instance Random Int64

instance Uniform Word where
  anyValue g = giving genWord64 fromIntegral g

instance UniformRange Word where
  valueIn range g = maskedRange genWord64 range g

deriving via Uniformly Word instance Random Word

instance Uniform Word64 where
  anyValue g = genWord64 g

instance UniformRange Word64 where
  {-# INLINE valueIn #-}
  valueIn range g = maskedRange genWord64 range g

deriving via Uniformly Word64 instance Random Word64

instance Uniform Word8 where
  anyValue g = genWord8 g

instance UniformRange Word8 where
  valueIn range g = scaledRange range g

deriving via Uniformly Word8 instance Random Word8

instance Uniform Word16 where
  anyValue g = genWord16 g

instance UniformRange Word16 where
  valueIn range g = scaledRange range g

deriving via Uniformly Word16 instance Random Word16

instance Uniform Word32 where
  anyValue g = genWord32 g

instance UniformRange Word32 where
  valueIn range g = scaledRange range g

deriving via Uniformly Word32 instance Random Word32

instance Uniform Char where
  anyValue g = valueIn (minBound, maxBound) g

instance UniformRange Char where
  valueIn (a, b) g = giving (scaledRange (ord a, ord b)) unsafeChr g

deriving via Uniformly Char instance Random Char

instance Uniform Bool where
  anyValue g = giving genWord8 odd g

instance UniformRange Bool where
  valueIn (a, b) g = if a == b then (a, g) else anyValue g

deriving via Uniformly Bool instance Random Bool

instance Uniform () where
  anyValue g = ((), g)

instance UniformRange () where
  valueIn _ g = ((), g)

instance UniformRange Integer where
  valueIn (a, b) g
    | abs (a - b) <= toInteger (maxBound :: Word64) = maskedRange genWord64 (a, b) g
    | otherwise = between (\low high -> scaledInteger (high - low)) (a, b) g

instance Random Integer where
  randomR = valueIn
  random = anyValue `giving` \x -> toInteger (x :: Int)

instance UniformRange Natural where
  valueIn (a, b) = valueIn (toInteger a, toInteger b) `giving` fromInteger

instance UniformRange Double where
  {-# INLINE valueIn #-}
  valueIn range g = realRange genWord64 range g

instance Random Double where
  {-# INLINE randomR #-}
  {-# INLINE random #-}
  randomR range g = valueIn range g
  random g = giving genWord64 (\word -> 1 - fraction word) g

instance UniformRange Float where
  valueIn range g = realRange genWord32 range g

instance Random Float where
  {-# INLINE randomR #-}
  {-# INLINE random #-}
  randomR range g = valueIn range g
  random g = giving genWord32 (\word -> 1 - fraction word) g

instance (Uniform a, Uniform b) => Uniform (a, b) where
  anyValue = anyValue `andThen` \a -> anyValue `giving` \b -> (a, b)

instance (Random a, Random b) => Random (a, b) where
  randomR ((a, b), (a', b')) =
    randomR (a, a') `andThen` \x -> randomR (b, b') `giving` \y -> (x, y)
  random = random `andThen` \a -> random `giving` \b -> (a, b)

instance (Uniform a, Uniform b, Uniform c) => Uniform (a, b, c) where
  anyValue = anyValue `andThen` \a -> anyValue `giving` \(b, c) -> (a, b, c)

instance (Random a, Random b, Random c) => Random (a, b, c) where
  randomR ((a, b, c), (a', b', c')) =
    randomR (a, a') `andThen` \x -> randomR ((b, c), (b', c')) `giving` \(y, z) -> (x, y, z)
  random = random `andThen` \a -> random `giving` \(b, c) -> (a, b, c)

instance (Uniform a, Uniform b, Uniform c, Uniform d) => Uniform (a, b, c, d) where
  anyValue = anyValue `andThen` \a -> anyValue `giving` \(b, c, d) -> (a, b, c, d)

instance (Random a, Random b, Random c, Random d) => Random (a, b, c, d) where
  randomR ((a, b, c, d), (a', b', c', d')) =
    randomR (a, a') `andThen` \x -> randomR ((b, c, d), (b', c', d')) `giving` \(y, z, w) -> (x, y, z, w)
  random = random `andThen` \a -> random `giving` \(b, c, d) -> (a, b, c, d)
