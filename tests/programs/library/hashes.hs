{-# LANGUAGE DeriveAnyClass, DeriveGeneric, DerivingStrategies, GeneralizedNewtypeDeriving, TypeApplications #-}
import qualified Data.ByteString.Char8 as Bytes
import Data.Complex
import Data.Functor.Identity
import Data.Hashable
import Data.Int
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet
import Data.List.NonEmpty (NonEmpty (..))
import qualified Data.Map as Map
import Data.Semigroup
import qualified Data.Sequence as Seq
import qualified Data.Set as Set
import Data.Tree
import Data.Word
import GHC.Generics (Generic)
import Numeric.Natural

data Term a = Hole | Var !Int | Apply (Term a) a [Term a] deriving stock (Generic)

instance Hashable a => Hashable (Term a)

data Unit = Unit deriving stock (Generic) deriving anyclass (Hashable)

newtype Wrapped = Wrapped Int deriving stock (Generic) deriving anyclass (Hashable)

newtype Borrowed = Borrowed Int deriving newtype (Hashable)

-- It leaves `hashWithSalt` to the generic default.
data Half = Half Int Char deriving stock (Generic)

instance Hashable Half where
  hash (Half n _) = n

data Colour = Red | Green deriving stock (Enum)

instance Hashable Colour where
  hashWithSalt = hashUsing fromEnum

try :: Hashable a => [a] -> IO ()
try xs = print [(hash x, 77 `hashWithSalt` x) | x <- xs]

main :: IO ()
main = do
  try @Int [-1, 5] >> try @Int8 [-1] >> try @Int16 [-2] >> try @Int32 [-3] >> try @Int64 [-4] >> try @Word [maxBound]
  try @Word8 [200] >> try @Word16 [60000] >> try @Word32 [maxBound] >> try @Word64 [3, maxBound]
  try [()] >> try [False, True] >> try [LT ..] >> try "aλ" >> try ["", "abc"]
  try [Bytes.drop 1 (Bytes.pack "a\255c")]
  try @Integer [0, -5, 2 ^ 63 - 1, 2 ^ 63, -2 ^ 63, -2 ^ 63 - 1, 2 ^ 64, -3 ^ 200]
  try @Natural [7, 2 ^ 64 - 1, 2 ^ 64]
  try @Double [0, -0, 1.5, -1 / 0] >> try @Float [0, -0, -1.5] >> try [1 :+ (2 :: Double)] >> try @Rational [-2 / 3]
  try [Nothing, Just "a"] >> try [Left 'a', Right "b"] >> try ['a' :| "bc"] >> try [Node 'a' [Node 'b' []]]
  try [('a', "b")] >> try [("a", 'b', ())] >> try [('a', 'b', 'c', 'd')] >> try [('a', 'b', 'c', 'd', 'e')]
  try [('a', 'b', 'c', 'd', 'e', 'f')] >> try [('a', 'b', 'c', 'd', 'e', 'f', 'g')]
  try [Identity 'a'] >> try [Min 'a'] >> try [Last 'a'] >> try [Arg 'a' 'b'] >> try [hashed "abc"]
  try [Set.fromList "cab"] >> try [Seq.fromList "cab"] >> try [IntSet.fromList [3, -1]]
  try [Map.fromList (zip "ba" "xy")] >> try [IntMap.fromList (zip [2, -2] "xy")]
  try [Hole, Var 3, Apply (Var 1) 'x' [Hole, Hole]] >> try [Unit] >> try [Wrapped 4] >> try [Borrowed 4]
  try [Half 1 'a'] >> try [Red, Green]
  print (Just (hashed 'a'), unhashed (hashed "b"), hashed 'a' < hashed 'b', hashed 'a' == hashed 'a')
