-- Primitive partition identities, such as 1 + 1 + 4 = 3 + 3, in which no proper part of one side equals a part of the
-- other. They are the Graver basis of the row (1, parts), which we complete by Pottier's method in order of norm: add
-- two identities that cancel only in their ones, and keep the sum unless a known identity lies within it.
--
-- Arguments: the parts other than 1.
import Control.DeepSeq (force)
import Control.Parallel.Strategies
import Data.Bits
import qualified Data.IntMap.Strict as IntMap
import Data.List (foldl', intercalate, partition)
import qualified Data.Set as Set
import System.Environment (getArgs)

-- How often each part is on the left, less how often on the right. The ones come first.
type Vector = [Int]

-- With the places, other than the first, that are positive and negative.
data Identity = Identity {vector :: !Vector, positive :: !Int, negative :: !Int}

identity :: Vector -> Identity
identity v = Identity v (places (> 0)) (places (< 0))
  where places wanted = foldl' (\m x -> 2 * m + fromEnum (wanted x)) 0 (tail v)

newtype Index = Index (IntMap.IntMap Index)

insert :: Index -> Vector -> Index
insert index [] = index
insert (Index next) (x : xs) = Index (IntMap.insert x (insert (IntMap.findWithDefault (Index IntMap.empty) x next) xs) next)

-- Is there a vector in the index whose every place is between zero and that of this one?
reducible :: Index -> Vector -> Bool
reducible _ [] = True
reducible (Index next) (x : xs) = any within (if x >= 0 then [0 .. x] else [0, -1 .. x])
  where within y = maybe False (`reducible` xs) (IntMap.lookup y next)

-- The identities of one norm, which does not count ones: with ones on the left, and with ones on the right.
data Level = Level {lefts :: [Identity], rights :: [Identity]}

level :: [Vector] -> Level
level vs = Level (map identity l) (map identity r)
  where (l, r) = partition ((> 0) . head) (filter ((/= 0) . head) vs)

-- Of a vector and its negation, the one that starts on the left.
normal :: Vector -> Vector
normal v = if head (filter (/= 0) v) > 0 then v else map negate v

sums :: Index -> [Identity] -> [Identity] -> Set.Set Vector
sums index us vs = Set.fromList
  [ normal s | u <- us, v <- vs, positive u .&. negative v == 0, negative u .&. positive v == 0
  , let s = zipWith (+) (vector u) (vector v), not (reducible index s) ]

chunksOf :: Int -> [a] -> [[a]]
chunksOf _ [] = []
chunksOf n xs = let (front, back) = splitAt n xs in front : chunksOf n back

-- The new identities of each norm, until no two are large enough to make another.
saturate :: [Int] -> [[Vector]]
saturate parts = go 1 1 (Index IntMap.empty) IntMap.empty units
  where
    units = [p : [if q == p then -1 else 0 | q <- parts] | p <- parts]
    go norm greatest index levels new
      | norm > 2 * greatest = []
      | otherwise = new : (index' `seq` go (norm + 1) (if null new then greatest else norm) index' levels' found)
      where
        signed = new ++ map (map negate) new
        index' = foldl' insert index signed
        levels' = IntMap.insert norm (level signed) levels
        tasks = [ (us, vs) | i <- [1 .. (norm + 1) `div` 2], let vs = rights (levels' IntMap.! i), not (null vs)
                , us <- chunksOf (1 + 100000 `div` length vs) (lefts (levels' IntMap.! (norm + 1 - i))) ]
        found = Set.toList (Set.unions (parMap rdeepseq (uncurry (sums index')) tasks))

main :: IO ()
main = do
  parts <- map read <$> getArgs
  let found = takeWhile (not . null) (force (saturate parts))
      side v = intercalate " + " [show n ++ "*" ++ show p | (n, p) <- zip v (1 : parts), n > 0]
      longest = last (last found)
  putStrLn (show (sum (map length found)) ++ " identities, by norm " ++ show (map length found))
  putStrLn ("the last is " ++ side longest ++ " = " ++ side (map negate longest))
