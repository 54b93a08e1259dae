{-# LANGUAGE BangPatterns #-}

-- | Functions on lists. "Lazuli.List" says how they fuse.
module Data.List
  ( -- * Basics
    (++), head, last, tail, init, uncons, singleton, null, length
    -- * Transforming
  , map, reverse, intersperse, intercalate, transpose, subsequences, permutations
    -- * Folding
  , foldl, foldl', foldl1, foldl1', foldr, foldr1
  , concat, concatMap, and, or, any, all, sum, product, maximum, minimum, maximumBy, minimumBy
    -- * Building
  , scanl, scanl', scanl1, scanr, scanr1, mapAccumL, mapAccumR
  , iterate, iterate', repeat, replicate, cycle, unfoldr
    -- * Sublists
  , take, drop, splitAt, takeWhile, dropWhile, dropWhileEnd, span, break, stripPrefix, group, groupBy, inits, tails
  , isPrefixOf, isSuffixOf, isInfixOf, isSubsequenceOf
    -- * Searching
  , elem, notElem, lookup, find, filter, partition, (!!), elemIndex, elemIndices, findIndex, findIndices
    -- * Zipping
  , zip, zip3, zip4, zip5, zip6, zip7, zipWith, zipWith3, zipWith4, zipWith5, zipWith6, zipWith7
  , unzip, unzip3, unzip4, unzip5, unzip6, unzip7
    -- * Text
  , lines, words, unlines, unwords
    -- * As sets and in order
  , nub, nubBy, delete, deleteBy, (\\), deleteFirstsBy, union, unionBy, intersect, intersectBy
  , sort, sortBy, sortOn, insert, insertBy
    -- * With any integral type
  , genericLength, genericTake, genericDrop, genericSplitAt, genericIndex, genericReplicate
  ) where

import Data.Foldable (find, foldl', maximumBy, minimumBy)
import Data.Traversable (mapAccumL, mapAccumR)
import Lazuli.Base (Located, build, oneShot)
import Lazuli.List (foldl1', scanl')
import Lazuli.Sort
import Lazuli.Zip

infix 5 \\

uncons :: [a] -> Maybe (a, [a])
uncons [] = Nothing
uncons (x : xs) = Just (x, xs)

singleton :: a -> [a]
singleton x = [x]

intersperse :: a -> [a] -> [a]
intersperse _ [] = []
intersperse separator (first : others) = first : foldr (\x rest -> separator : x : rest) [] others

intercalate :: [a] -> [[a]] -> [a]
intercalate _ [] = []
intercalate separator (first : others) = first ++ foldr (\xs rest -> separator ++ xs ++ rest) [] others

transpose :: [[a]] -> [[a]]
transpose [] = []
transpose ([] : rows) = transpose rows
transpose ((x : xs) : rows) = (x : [y | y : _ <- rows]) : transpose (xs : [ys | _ : ys <- rows])

subsequences :: [a] -> [[a]]
subsequences list = [] : nonEmpty list
  where
    nonEmpty [] = []
    nonEmpty (x : xs) = [x] : foldr (\ys rest -> ys : (x : ys) : rest) [] (nonEmpty xs)

-- | In GHC's order: every rearrangement of the first n elements comes before any that moves the next one.
permutations :: [a] -> [[a]]
{-# INLINE permutations #-}
permutations list = build $ \cons nil ->
  let -- Those in which x is the last element to have moved, into one of the count places before it.
      moving _ !_ [] = nil
      moving seen count (x : fixed) = fronts (permutationList seen)
        where
          fronts [] = moving (x : seen) (count + 1) fixed
          fronts (front : others) = places others count [] (appendNow front fixed)
          places others !left before after
            | left > (0 :: Int), y : ys <- after =
                let !whole = foldl' (flip (:)) (x : after) before
                 in cons whole (places others (left - 1) (y : before) ys)
            | otherwise = fronts others
   in cons list (moving [] 0 list)

permutationList :: [a] -> [[a]]
{-# NOINLINE permutationList #-}
permutationList list = permutations list

-- | Copies a first list that is known to be finite all at once.
appendNow :: [a] -> [a] -> [a]
appendNow [] ys = ys
appendNow [x] ys = x : ys
appendNow (x : xs) ys = (x :) $! appendNow xs ys

iterate' :: (a -> a) -> a -> [a]
{-# INLINE iterate' #-}
iterate' f start = build (\cons _ -> let go x = (let !next = f x in cons x (go next)) in go start)

unfoldr :: (b -> Maybe (a, b)) -> b -> [a]
{-# INLINE unfoldr #-}
unfoldr step start = build $ \cons nil ->
  let go seed = case step seed of
        Just (x, next) -> cons x (go next)
        Nothing -> nil
   in go start

dropWhileEnd :: (a -> Bool) -> [a] -> [a]
{-# INLINE dropWhileEnd #-}
dropWhileEnd skip xs = foldr (\x rest -> if skip x && null rest then [] else x : rest) [] xs

stripPrefix :: Eq a => [a] -> [a] -> Maybe [a]
stripPrefix [] rest = Just rest
stripPrefix (a : as) (b : bs) | a == b = stripPrefix as bs
stripPrefix _ _ = Nothing

group :: Eq a => [a] -> [[a]]
group xs = groupBy (==) xs

groupBy :: (a -> a -> Bool) -> [a] -> [[a]]
{-# INLINE groupBy #-}
groupBy same list = build $ \cons nil ->
  let go [] = nil
      go (x : xs) = let (others, rest) = span (same x) xs in cons (x : others) (go rest)
   in go list

inits :: [a] -> [[a]]
{-# INLINE inits #-}
inits list = build $ \cons nil ->
  let go !n rest = cons (take n list) (case rest of [] -> nil; _ : more -> go (n + 1) more) in go 0 list

tails :: [a] -> [[a]]
{-# INLINE tails #-}
tails list = build $ \cons nil ->
  let go xs = cons xs (case xs of [] -> nil; _ : rest -> go rest) in go list

isPrefixOf, isSuffixOf, isInfixOf, isSubsequenceOf :: Eq a => [a] -> [a] -> Bool
isPrefixOf [] _ = True
isPrefixOf _ [] = False
isPrefixOf (a : as) (b : bs) = a == b && isPrefixOf as bs
isSuffixOf suffix list = measure suffix list
  where
    measure [] lead = suffix == follow lead list
    measure _ [] = False
    measure (_ : as) (_ : bs) = measure as bs
    follow (_ : lead) (_ : rest) = follow lead rest
    follow _ rest = rest
isInfixOf part list = any (isPrefixOf part) (tails list)
isSubsequenceOf [] _ = True
isSubsequenceOf _ [] = False
isSubsequenceOf wanted@(a : as) (b : bs) = isSubsequenceOf (if a == b then as else wanted) bs

partition :: (a -> Bool) -> [a] -> ([a], [a])
{-# INLINE partition #-}
partition test xs = foldr (\x ~(yes, no) -> if test x then (x : yes, no) else (yes, x : no)) ([], []) xs

elemIndex :: Eq a => a -> [a] -> Maybe Int
{-# INLINE elemIndex #-}
elemIndex x xs = findIndex (x ==) xs

elemIndices :: Eq a => a -> [a] -> [Int]
{-# INLINE elemIndices #-}
elemIndices x xs = findIndices (x ==) xs

findIndex :: (a -> Bool) -> [a] -> Maybe Int
{-# INLINE findIndex #-}
findIndex test xs = find (const True) (findIndices test xs)

findIndices :: (a -> Bool) -> [a] -> [Int]
{-# INLINE findIndices #-}
findIndices test xs = build $ \cons nil ->
  let step x next = oneShot (\ !i -> if test x then cons i (next (i + 1)) else next (i + 1))
   in foldr step (\ !_ -> nil) xs 0

nub :: Eq a => [a] -> [a]
nub xs = nubBy (==) xs

nubBy :: (a -> a -> Bool) -> [a] -> [a]
{-# INLINE nubBy #-}
nubBy same list = go [] list
  where
    go _ [] = []
    go seen (x : xs) = if any (`same` x) seen then go seen xs else x : go (x : seen) xs

delete :: Eq a => a -> [a] -> [a]
delete x xs = deleteBy (==) x xs

deleteBy :: (a -> a -> Bool) -> a -> [a] -> [a]
{-# INLINE deleteBy #-}
deleteBy same unwanted list = go list
  where
    go [] = []
    go (x : xs) = if same unwanted x then xs else x : go xs

(\\), union, intersect :: Eq a => [a] -> [a] -> [a]
xs \\ ys = deleteFirstsBy (==) xs ys
union xs ys = unionBy (==) xs ys
intersect xs ys = intersectBy (==) xs ys

deleteFirstsBy, unionBy, intersectBy :: (a -> a -> Bool) -> [a] -> [a] -> [a]
{-# INLINE deleteFirstsBy #-}
{-# INLINE unionBy #-}
{-# INLINE intersectBy #-}
deleteFirstsBy same xs ys = foldl (\rest y -> deleteBy same y rest) xs ys
unionBy same xs ys = xs ++ deleteFirstsBy same (nubBy same ys) xs
intersectBy same xs ys = if null xs || null ys then [] else filter (\x -> any (same x) ys) xs

insert :: Ord a => a -> [a] -> [a]
insert x xs = insertBy compare x xs

insertBy :: (a -> a -> Ordering) -> a -> [a] -> [a]
{-# INLINE insertBy #-}
insertBy order new list = go list
  where
    go (x : xs) | GT <- order new x = x : go xs
    go xs = new : xs

genericLength :: Num n => [a] -> n
genericLength xs = foldr (\_ rest -> 1 + rest) 0 xs

genericTake, genericDrop :: Integral n => n -> [a] -> [a]
genericTake n xs
  | n > 0, x : rest <- xs = x : genericTake (n - 1) rest
  | otherwise = []
genericDrop n xs
  | n > 0, _ : rest <- xs = genericDrop (n - 1) rest
  | otherwise = xs

genericSplitAt :: Integral n => n -> [a] -> ([a], [a])
genericSplitAt n xs
  | n > 0, x : rest <- xs = let (front, back) = genericSplitAt (n - 1) rest in (x : front, back)
  | otherwise = ([], xs)

genericIndex :: (Located, Integral n) => [a] -> n -> a
genericIndex xs n
  | n < 0 = error "List.genericIndex: negative index"
  | x : _ <- genericDrop n xs = x
  | otherwise = error "List.genericIndex: index too large"

genericReplicate :: Integral n => n -> a -> [a]
genericReplicate n x = genericTake n (repeat x)
