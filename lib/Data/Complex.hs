-- | Complex numbers.
module Data.Complex (Complex (..), realPart, imagPart, conjugate, mkPolar, cis, polar, magnitude, phase) where

import Control.Applicative (Applicative (..))
import Control.DeepSeq (NFData (..))
import Control.Monad.Fix

infix 6 :+

data Complex a = !a :+ !a
  deriving (Eq, Show, Read)

realPart, imagPart :: Complex a -> a
realPart (x :+ _) = x
imagPart (_ :+ y) = y

conjugate :: Num a => Complex a -> Complex a
conjugate (x :+ y) = x :+ negate y

mkPolar :: Floating a => a -> a -> Complex a
mkPolar radius angle = (radius * cos angle) :+ (radius * sin angle)

cis :: Floating a => a -> Complex a
cis angle = cos angle :+ sin angle

polar :: RealFloat a => Complex a -> (a, a)
polar z = (magnitude z, phase z)

-- | The power of two by which to scale a number, so that squaring it does not overflow.
scaleOf :: RealFloat a => Complex a -> Int
scaleOf (x :+ y) = max (exponent x) (exponent y)

magnitude, phase :: RealFloat a => Complex a -> a
magnitude z = case scaleFloat (negate (scaleOf z)) <$> z of
  x :+ y -> scaleFloat (scaleOf z) (sqrt (x * x + y * y))
phase (x :+ y) = if x == 0 && y == 0 then 0 else atan2 y x

instance Functor Complex where
  fmap f (x :+ y) = f x :+ f y

instance Applicative Complex where
  pure x = x :+ x
  (f :+ g) <*> (x :+ y) = f x :+ g y
  liftA2 f (a :+ b) (x :+ y) = f a x :+ f b y

instance Monad Complex where
  (x :+ y) >>= f = realPart (f x) :+ imagPart (f y)

instance MonadFix Complex where
  mfix f = fix (realPart . f) :+ fix (imagPart . f)

instance Foldable Complex where
  foldMap f (x :+ y) = f x `mappend` f y
  foldr f end (x :+ y) = f x (f y end)

instance Traversable Complex where
  traverse f (x :+ y) = (:+) <$> f x <*> f y

instance NFData a => NFData (Complex a) where
  rnf (x :+ y) = rnf x `seq` rnf y

instance RealFloat a => Num (Complex a) where
  (a :+ b) + (c :+ d) = (a + c) :+ (b + d)
  (a :+ b) - (c :+ d) = (a - c) :+ (b - d)
  (a :+ b) * (c :+ d) = (a * c - b * d) :+ (a * d + b * c)
  negate = fmap negate
  abs z = magnitude z :+ 0
  signum z = if z == 0 then 0 else fmap (/ magnitude z) z
  fromInteger n = fromInteger n :+ 0

instance RealFloat a => Fractional (Complex a) where
  (a :+ b) / w@(c :+ d) = ((a * u + b * v) / size) :+ ((b * u - a * v) / size)
    where
      u :+ v = scaleFloat (negate (scaleOf w)) <$> w
      size = c * u + d * v
  fromRational q = fromRational q :+ 0

instance RealFloat a => Floating (Complex a) where
  pi = pi :+ 0
  exp (x :+ y) = mkPolar (exp x) y
  log z = log (magnitude z) :+ phase z
  z ** w
    | w == 0 = 1
    | z == 0 = case compare (realPart w) 0 of
        GT -> 0
        LT -> (1 / 0) :+ 0
        EQ -> (0 / 0) :+ (0 / 0)
    | isInfinite (realPart z) || isInfinite (imagPart z) = case compare (realPart w) 0 of
        GT -> (1 / 0) :+ 0
        LT -> 0
        EQ -> (0 / 0) :+ (0 / 0)
    | otherwise = exp (log z * w)
  sqrt z@(x :+ y)
    | z == 0 = 0
    | x < 0 = small :+ withSign large
    | otherwise = large :+ withSign small
    where
      large = sqrt ((magnitude z + abs x) / 2)
      small = abs y / (large * 2)
      withSign v = if y < 0 then negate v else v
  sin (x :+ y) = (sin x * cosh y) :+ (cos x * sinh y)
  cos (x :+ y) = (cos x * cosh y) :+ negate (sin x * sinh y)
  sinh (x :+ y) = (cos y * sinh x) :+ (sin y * cosh x)
  cosh (x :+ y) = (cos y * cosh x) :+ (sin y * sinh x)
  asin z@(x :+ y) = case log ((negate y :+ x) + sqrt (1 - z * z)) of u :+ v -> v :+ negate u
  acos z = case sqrt (1 - z * z) of a :+ b -> case log (z + (negate b :+ a)) of u :+ v -> v :+ negate u
  atan z@(x :+ y) = case log (((1 - y) :+ x) / sqrt (1 + z * z)) of u :+ v -> v :+ negate u
  asinh z = log (z + sqrt (z * z + 1))
  acosh z = log (z + sqrt (z + 1) * sqrt (z - 1))
  atanh z = 0.5 * log ((1 + z) / (1 - z))
