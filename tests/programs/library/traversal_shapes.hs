-- A traversal of a map brackets its effects as GHC's does, which shows in a sum of Doubles.
import Data.Functor.Const
import qualified Data.IntMap as IntMap
import qualified Data.Map as Map

newtype Brackets = Brackets String

instance Semigroup Brackets where Brackets a <> Brackets b = Brackets ("(" ++ a ++ " " ++ b ++ ")")
instance Monoid Brackets where mempty = Brackets "."

shape :: Traversable t => t Int -> String
shape xs = case traverse (Const . Brackets . show) xs of Const (Brackets text) -> text

main :: IO ()
main = sequence_
  [ putStrLn (shape (Map.fromList entries)) >> putStrLn (shape (IntMap.fromList entries))
  | keys <- [[], [1], [1 .. 9], [-5, -3 .. 9], [k * k * k * 37 | k <- [-9 .. 12]] ++ [minBound, maxBound]]
  , let entries = zip keys [1 ..]
  ]
