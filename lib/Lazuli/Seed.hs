-- | The compiler puts the job's seed in place of the number.
module Lazuli.Seed where

jobSeed :: Int
jobSeed = 0
