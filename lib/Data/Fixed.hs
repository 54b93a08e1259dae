-- | Whole division of fractions.
module Data.Fixed (div', mod', divMod') where

import Lazuli.Base (Located)

div' :: (Located, Real a, Integral b) => a -> a -> b
div' n d = floor (toRational n / toRational d)

mod' :: (Located, Real a) => a -> a -> a
mod' n d = n - fromInteger (div' n d) * d

divMod' :: (Located, Real a, Integral b) => a -> a -> (b, a)
divMod' n d = let times = div' n d in (times, n - fromIntegral times * d)
