{-# LANGUAGE DeriveAnyClass, DeriveGeneric #-}
-- Hash sets, hash maps and long tuples are keys, whatever the order in which colliding elements were inserted.
import Control.Parallel.Table (Key)
import qualified Control.Parallel.Table as T
import Data.Hashable
import qualified Data.HashMap.Strict as HashMap
import qualified Data.HashSet as HashSet
import Data.List (permutations)
import GHC.Generics (Generic)

data Crowded = Crowded Int String deriving (Eq, Show, Generic, Key)

instance Hashable Crowded where
  hashWithSalt salt (Crowded n _) = salt + n `mod` 2

counted :: (Key a, Show a) => [a] -> IO ()
counted xs = print (T.toList (T.fromListWith (+) [(x, 1 :: Int) | x <- xs]))

main :: IO ()
main = do
  let orders = [take size order | size <- [0, 2, 4], order <- permutations [Crowded n (show (n ^ 9)) | n <- [-1, 2, 40, 7]]]
  counted (map HashSet.fromList orders)
  counted [HashMap.fromList [(x, show x) | x <- order] | order <- orders]
  counted [HashSet.fromList [1 .. n] | n <- [0, 1, 40, 1 :: Int]]
  counted [(n, 'b', "c", n, (), odd n, -n, Just n) | n <- [1, 2, 300, 1 :: Int]]
  counted [(n, n, n, n, n, n, n, 'h', n, n, n, n, n, n, show n) | n <- [1, 2, 300, 1 :: Int]]
