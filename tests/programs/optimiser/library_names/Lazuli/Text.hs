module Lazuli.Text where

unpackString :: String -> Int
unpackString = length
