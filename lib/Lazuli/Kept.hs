{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | For the optimiser, which shares the start of a list among the turns of a loop: see src/core/kept_lists.h.
module Lazuli.Kept (keepStart, recall) where

import Lazuli.Base
import Lazuli.List
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim

-- | Unlike 'take', it does not fuse.
keepStart :: Int -> (() -> [a]) -> [a]
{-# NOINLINE keepStart #-}
keepStart most make = go most (make ())
  where
    go !room items
      | room == 0 = []
      | otherwise = case items of
          item : rest -> item : go (room - 1) rest
          [] -> []

-- | @recall n (keepStart n make) make@ is @make ()@, and as lazy.
recall :: Int -> [a] -> (() -> [a]) -> [a]
{-# INLINE recall #-}
recall most kept make = build $ \cons nil ->
  let go !room items = case items of
        item : rest -> cons item (go (room - 1) rest)
        [] -> if room == 0 then go (-1) (remakeRest most make) else nil
   in go most kept

remakeRest :: Int -> (() -> [a]) -> [a]
{-# NOINLINE remakeRest #-}
remakeRest most make = drop most (make ())
