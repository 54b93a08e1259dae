{-# LANGUAGE BangPatterns #-}

-- | The class of hashable types. The order of a HashMap follows from its keys' hashes, so each is GHC's to the bit.
module Lazuli.Hash (Hashable (..), mix, mixBytes) where

import Lazuli.Prim

infixl 0 `hashWithSalt`

class Hashable a where
  hashWithSalt :: Int -> a -> Int
  hash :: a -> Int

  hash x = hashWithSalt (fromIntegral (0xcbf29ce484222325 :: Word)) x

-- | A step of FNV-1.
mix :: Int -> Int -> Int
{-# INLINE mix #-}
mix salt x = xorInt (salt * 0x100000001b3) x

-- | The bytes from one position up to another.
mixBytes :: Int -> Bytes -> Int -> Int -> Int
mixBytes !salt !bytes !from !to =
  if from >= to then salt else mixBytes (mix salt (indexByte bytes from)) bytes (from + 1) to
