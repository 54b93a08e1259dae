{-# LANGUAGE BinaryLiterals, BlockArguments, EmptyCase, ImportQualifiedPost, NamedFieldPuns #-}
{-# LANGUAGE OverloadedStrings, PatternSynonyms, RecordWildCards, ViewPatterns #-}

import Control.Monad (forM_, when)
import Data.List (uncons)
import Data.Map qualified as M
import Data.String

data Job = Job {name :: String, start, size :: Int} deriving (Show)

end :: Job -> Int
end Job {..} = start + size

shifted :: Int -> Job -> Job
shifted by Job {start = old, ..} = let start = old + by in Job {..}

label :: Job -> String
label job = name ++ show size where Job {..} = job

longer :: Job -> Job
longer job@Job {size} = let name = "longer" in job {name, size = size + 1}

lookUp :: Int -> M.Map Int a -> [a]
lookUp key (M.lookup key -> Just x) = [x]
lookUp _ (M.elems -> xs) = xs

pattern Origin :: (Int, Int)
pattern Origin = (0, 0)

pattern Pair a b = [a, b]

pattern Even :: Int -> Int
pattern Even half <- ((`divMod` 2) -> (half, 0))

infixr 5 :>
pattern (:>) :: a -> [a] -> [a]
pattern x :> xs <- (uncons -> Just (x, xs)) where x :> xs = x : xs

halves :: [Int] -> [Int]
halves (Even n :> rest) = n :> halves rest
halves (_ :> rest) = halves rest
halves _ = []

newtype Symbol = Symbol String deriving (Eq, Show)
instance IsString Symbol where fromString = Symbol . unwords . words

isPlus :: Symbol -> Bool
isPlus " + " = True
isPlus _ = False

data Void

absurd :: Void -> a
absurd v = case v of {}

main :: IO ()
main = do
  let job = Job "a" 1 2
  print (end job, shifted 3 job, label job, longer job)
  print (lookUp 1 (M.fromList [(1, 'a'), (2, 'b')]), lookUp 3 (M.fromList [(1, 'a'), (2, 'b')]))
  print ([n | (n, Origin) <- zip [1 ..] [(0, 1), Origin]], [a + b | Pair a b <- [Pair 1 2, [3]]], halves [1 .. 6])
  print ("x  y" :: Symbol, map isPlus ["+", "-"], either absurd id (Right 0b101), lines (unlines ["a"]))
  forM_ [1, 2] \n -> when (n > 1) do
    (subtract 1 -> m) <- pure n
    print m
