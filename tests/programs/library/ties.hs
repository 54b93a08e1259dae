{-# LANGUAGE DeriveTraversable, RankNTypes #-}

-- Which methods each instance defines shows in ties, in NaNs, in how a sum is bracketed and in laziness:
import Control.Applicative
import Data.Array
import Data.Complex
import Data.Foldable
import Data.Functor.Compose
import Data.Functor.Identity
import Data.Graph (SCC (..))
import qualified Data.IntMap as IntMap
import Data.List.NonEmpty (NonEmpty (..))
import qualified Data.Map as Map
import Data.Monoid
import Data.Ord
import Data.Ratio
import qualified Data.Semigroup as S
import qualified Data.Sequence as Seq
import qualified Data.Set as Set
import Data.Tree

-- Ordered by the number alone.
data Tie = Tie Int Char

instance Eq Tie where Tie a _ == Tie b _ = a == b
instance Ord Tie where compare (Tie a _) (Tie b _) = compare a b
instance Show Tie where show (Tie _ name) = [name]

-- Shows how it was put together.
newtype Term = Term String

instance Show Term where show (Term text) = text
instance Semigroup Term where Term a <> Term b = Term ("(" ++ a ++ b ++ ")")
instance Monoid Term where mempty = Term "."
instance Num Term where
  (+) = (<>)
  (*) = (<>)
  fromInteger = Term . show

data Binary a = Leaf | Fork (Binary a) a (Binary a) deriving (Functor, Foldable)

data Mixed a = Mixed Int a [a] (a, Int, a) (Maybe [a]) | Only [a] | Pair (Maybe a) (Maybe a) | None
  deriving (Functor, Foldable)

newtype Wrapped a = Wrapped [a] deriving (Functor, Foldable)

binary :: [a] -> Binary a
binary xs = case splitAt (length xs `div` 2) xs of
  (left, x : right) -> Fork (binary left) x (binary right)
  _ -> Leaf

nan :: Double
nan = 0 / 0

folds :: Foldable t => String -> (forall a. [a] -> t a) -> IO ()
folds name make = do
  let terms = make [Term [c] | c <- "abcdefg"]
      ties = [make (zipWith Tie scores ['a' ..]) | scores <- mapM (const [0, 1]) "12345"] ++ [make (map (Tie 0) "abcdefg")]
      doubles = [make [if i == at then nan else x | (i, x) <- zip [0 ..] [3, 1, 5, 2, 4, 0, -0]] | at <- [0 .. 7 :: Int]]
      say what x = putStrLn (name ++ " " ++ what ++ " " ++ show x)
  say "foldMap" (foldMap id terms)
  say "fold" (fold terms)
  say "foldMap'" (foldMap' id terms)
  say "sum" (sum terms, product terms)
  say "folds" (foldr1 (<>) terms, foldl1 (<>) terms, foldr' (<>) mempty terms, foldl (<>) mempty terms)
  say "maximum" (concatMap (show . maximum) ties, map maximum doubles)
  say "minimum" (concatMap (show . minimum) ties, map minimum doubles)
  say "By" (concatMap (show . maximumBy compare) ties, concatMap (show . minimumBy compare) ties)

orders :: Ord t => String -> (Double -> t) -> (t -> String) -> IO ()
orders name wrap shown = putStrLn . unwords $ name :
  [ take 1 (show (compare a b)) ++ map (head . show) [a == b, a /= b, a < b, a <= b, a > b, a >= b] ++ shown (max a b) ++ shown (min a b)
  | (a, b) <- [(wrap x, wrap y) | (x, y) <- [(nan, 1), (1, nan), (0, -0), (1, 2), (2, 1)]]
  ]

ordered :: (Ord t, Show t) => String -> (Double -> t) -> IO ()
ordered name wrap = orders name wrap show

main :: IO ()
main = do
  folds "list" id
  folds "Maybe" (Just . head)
  folds "Either" (\xs -> Right (head xs) `asTypeOf` Left ())
  folds "pair" (\xs -> ((), head xs))
  folds "Array" (\xs -> listArray (1, length xs) xs)
  folds "NonEmpty" (\(x : xs) -> x :| xs)
  folds "Seq" Seq.fromList
  folds "ViewL" (Seq.viewl . Seq.fromList)
  folds "ViewR" (Seq.viewr . Seq.fromList)
  folds "Map" (Map.fromList . zip [1 :: Int ..])
  folds "IntMap" (IntMap.fromList . zip [1 ..])
  folds "signed IntMap" (IntMap.fromList . zip [-300, -17, -1, 0, 5, 64, 4000])
  folds "Tree" (\(a : b : c : rest) -> Node a [Node b [Node c []], Node (head rest) (map pure (tail rest))])
  folds "ZipList" ZipList
  folds "Compose" (\xs -> Compose [take 2 xs, [], drop 2 xs])
  folds "Complex" (\(a : b : _) -> a :+ b)
  folds "SCC" CyclicSCC
  folds "acyclic SCC" (AcyclicSCC . head)
  folds "Identity" (Identity . head)
  folds "Down" (Down . head)
  folds "Dual" (Dual . head)
  folds "Sum" (Sum . head)
  folds "Product" (Product . head)
  folds "First" (First . Just . head)
  folds "Last" (Last . Just . head)
  folds "Min" (S.Min . head)
  folds "Max" (S.Max . head)
  folds "S.First" (S.First . head)
  folds "S.Last" (S.Last . head)
  folds "Arg" (S.Arg () . head)
  folds "Binary" binary
  folds "Mixed" (\(a : b : c : d : rest) -> Mixed 0 a [b] (c, 0, d) (Just rest))
  folds "Only" Only
  folds "Pair" (\(a : b : _) -> Pair (Just a) (Just b))
  folds "Wrapped" Wrapped
  print (foldMap (Term . pure) (Set.fromList "abcdefg"), foldMap id (None :: Mixed Term))
  print (Map.foldMapWithKey (\k _ -> Term [k]) (Map.fromList (zip "abcdefg" "abcdefg")))
  print (IntMap.foldMapWithKey (\_ c -> Term [c]) (IntMap.fromList (zip [-300, -17, -1, 0, 5, 64, 4000] "abcdefg")))
  let endless n = Fork (endless (2 * n)) n (endless (2 * n + 1))
      leftEndless = Fork leftEndless 'a' (Fork Leaf 'b' Leaf)
  print (null (endless (1 :: Integer)), getLast (foldMap (Last . Just) leftEndless), null (Node 'a' undefined))
  print (map null [Mixed 0 'a' undefined undefined undefined, Only [], Only ('a' : undefined), Pair (Just 'a') undefined, Pair Nothing Nothing, None])
  ordered "Maybe" Just
  ordered "Left" (\x -> Left x `asTypeOf` Right ())
  ordered "Right" (\x -> Right x `asTypeOf` Left ())
  ordered "list" (: [])
  ordered "pair" ((,) ())
  ordered "NonEmpty" (:| [])
  ordered "Const" Const
  ordered "ZipList" (ZipList . pure)
  ordered "Identity" Identity
  ordered "Compose" (Compose . Just . Just)
  orders "Down" Down (show . getDown)
  ordered "Dual" Dual
  ordered "Sum" Sum
  ordered "Product" Product
  ordered "First" (First . Just)
  ordered "Last" (Last . Just)
  ordered "Alt" (Alt . Just)
  ordered "Ap" (Ap . Just)
  ordered "Min" S.Min
  ordered "Max" S.Max
  ordered "S.First" S.First
  ordered "S.Last" S.Last
  ordered "Arg" (\x -> S.Arg x x)
  ordered "Seq" Seq.singleton
  ordered "ViewL" (Seq.:< Seq.empty)
  ordered "Set" Set.singleton
  ordered "Map" (Map.singleton ())
  ordered "IntMap" (IntMap.singleton 0)
  ordered "Array" (listArray ((), ()) . pure)
