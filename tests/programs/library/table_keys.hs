{-# LANGUAGE DeriveAnyClass, DeriveGeneric, DerivingStrategies, ExistentialQuantification, GeneralizedNewtypeDeriving #-}
-- Each kind of key comes back as it went in, in GHC's order, and depends on its contents alone.
import Control.Parallel.Table (Key)
import qualified Control.Parallel.Table as T
import Data.Array.Unboxed
import qualified Data.ByteString.Char8 as B
import Data.Complex
import Data.Int
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet
import Data.List
import Data.List.NonEmpty (NonEmpty (..))
import qualified Data.Map as Map
import Data.Monoid
import Data.Ord
import Data.Ratio
import qualified Data.Sequence as Seq
import qualified Data.Set as Set
import Data.Word
import GHC.Generics (Generic)
import Numeric.Natural

data Phase = Idle | Waiting Int | Critical | Gone Bool Char | Lost deriving (Show, Generic)
instance Key Phase

data Machine a = Machine {phases :: [Phase], owner :: !(Maybe a), clock :: !Word8} deriving (Show, Generic)
instance Key a => Key (Machine a)

data Tree = Tip | Node Tree Int Tree deriving stock (Show, Generic) deriving anyclass Key
newtype Rose = Rose [Rose] deriving stock (Show, Generic) deriving anyclass Key
newtype Board = Board Word64 deriving stock Show deriving newtype Key
data Packed = Packed Int deriving stock (Show, Generic) deriving anyclass Key
data Unit = Unit deriving stock (Show, Generic) deriving anyclass Key

-- Its own Eq plays no part.
data Loose = Loose Int deriving stock (Show, Generic) deriving anyclass Key
instance Eq Loose where _ == _ = True

both :: (Key a, Show a) => [a] -> IO ()
both = check . Some

data Some = forall a. (Key a, Show a) => Some [a]

check :: Some -> IO ()
{-# NOINLINE check #-}
check (Some xs) = do
  let table = T.fromListWith (+) [(x, 1 :: Int) | x <- xs]
  print table
  print (T.toList (T.fromList [((x, True), (x, 'x')) | x <- xs]))
  print (T.elems (T.fromList (zip [0 :: Int ..] xs)), all (`T.member` table) xs)

edges :: (Bounded a, Num a) => [a]
edges = [minBound, -1, 0, 1, 15, 16, 127, maxBound]

main :: IO ()
main = do
  both (edges ++ [s * 2 ^ k | k <- [7, 8, 15, 31, 55, 56, 62 :: Int], s <- [1, -1]] :: [Int])
  both (edges :: [Word]) >> both (edges :: [Word64]) >> both (edges :: [Int64])
  both (edges :: [Word32]) >> both (edges :: [Word16]) >> both (edges :: [Word8])
  both (edges :: [Int32]) >> both (edges :: [Int16]) >> both (edges :: [Int8])
  both [s * (2 ^ k + d) :: Integer | k <- [3, 63, 64, 128, 200 :: Int], d <- [-1, 0], s <- [1, -1]]
  both [0, 7, 2 ^ (70 :: Int) :: Natural]
  both [0, -0, 1.5, 1 / 0, 0 / 0, negate (0 / 0), 5.0e-324 :: Double]
  both [0, -0, 1.5, 1 / 0, 0 / 0, negate (0 / 0) :: Float]
  both [1 % 2, 2 % 4, -3 :: Rational] >> both [1 :+ 2, 0 :: Complex Double]
  both "\0a\DEL\128\x10ffff" >> both ["", "a", "ab", replicate 40 'z', "\0", "\0\0"]
  both [(), ()] >> both [False, True] >> both [LT, EQ, GT] >> both [Unit, Unit]
  both [[], [()], [(), ()]] >> both [[], [False], replicate 63 False, replicate 64 False, replicate 32 False]
  both [Nothing, Just (Left 'a'), Just (Right (1 :: Int, "b", 2.5 :: Double))]
  both [(1 :: Int, 'a', True, (), "x", LT, 2 :: Integer)]
  both [Down (1 :: Int), Down 2] >> both [Sum (3 :: Int)] >> both ['a' :| "b", 'a' :| ""]
  both [Idle, Waiting 3, Waiting (-300), Critical, Gone True 'q', Lost]
  both [Machine [Idle, Waiting n] (Just n) (fromIntegral n) | n <- [0, 100 .. 400 :: Int]]
  both [Tip, Node Tip 1 Tip, Node (Node Tip 1 Tip) 2 Tip, Node Tip 1 (Node Tip 2 Tip)]
  both [Rose [], Rose [Rose [], Rose []], Rose [Rose [Rose []]]]
  both (map Board edges) >> both (map Packed edges) >> both (map Loose [1, 2, 1])
  both (map B.pack ["", "\0", "abcdefgh", "abcdefghi"] ++ [B.drop 2 (B.pack "xxabcdefgh")])
  both [listArray (0, n) [1 ..] :: UArray Int Word8 | n <- [-1, 0, 9, 9]]
  both [listArray ((0, 0), (2, 2)) (cycle [b, False]) :: UArray (Int, Int) Bool | b <- [False, True]]
  both [listArray ('a', 'b') ["x", "yz"] :: Array Char String]
  -- Equal contents in different shapes are one key, and come back in one shape.
  let orders = take 30 (permutations [1 .. 9 :: Int])
      sets = map (foldr Set.insert Set.empty) orders
  both sets
  both [foldr (\k -> Map.insert k (show k)) Map.empty order | order <- orders]
  both (map IntSet.fromList orders) >> both [IntMap.fromList [(-k, k) | k <- order] | order <- orders]
  both [Seq.fromList [1 .. k] <> Seq.fromList [k + 1 .. 20 :: Int] | k <- [0 .. 20]]
  print (nub [Set.splitRoot set | one <- sets, set <- T.keys (T.fromList [(one, ())])])
  print (T.toList (T.fromListWith (\new old -> Set.insert (10 + length (head (Set.splitRoot old))) new) [((), set) | set <- take 2 sets]))
