{-# LANGUAGE NoImplicitPrelude #-}

-- | What an action of "Lazuli.ST" takes and gives.
module Lazuli.Token where

import Lazuli.Prim (Bytes)

type Token = Bytes

data Step a = Step Token a
