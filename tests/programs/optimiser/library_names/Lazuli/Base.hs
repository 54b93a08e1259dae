module Lazuli.Base where

import Prelude hiding (foldr, ($), (.))

oneShot :: (Int -> Int) -> Int -> String
oneShot f n = show (f n)

build :: Int -> [Int]
build n = [n, n]

foldr :: Int -> Int -> [Int] -> Int
foldr a b xs = a * b + sum xs

($) :: Int -> Int -> Int
a $ b = a - b
