#!/usr/bin/env nix-shell
#! nix-shell -i runghc
-- café
{- Müller -}
main = putStrLn "ok"
