{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE RoleAnnotations #-}

-- | Lazuli's Control.Parallel.Table for GHC: @ghc -O -iTHIS-FOLDER Main.hs@.
--
-- This is the plain definition: a table is a Map from flat forms, on one core.
module Control.Parallel.Table
  ( Key, Table, empty, fromList, fromListWith, regroup, mapWithKey, filterWithKey
  , unionWith, intersectionWith, difference, smallest, size, lookup, member, toList, keys, elems, reduce
  , levels, levelsUndirected, shortestPath
  ) where

import Control.DeepSeq (NFData (..))
import Data.List (find, foldl', sortOn)
import qualified Data.Map.Strict as Map
import GHC.Conc (pseq)
import Lazuli.Key
import Prelude hiding (lookup)

type role Table nominal nominal

newtype Table k v = Table (Map.Map Flat (Entry k v))

data Entry k v = Entry !k !v

instance NFData (Table k v) where
  rnf !_ = ()

instance (Key k, Key v, Show k, Show v) => Show (Table k v) where
  showsPrec precedence table = showParen (precedence > 10) (showString "fromList " . shows (toList table))

empty :: Table k v
empty = Table Map.empty

fromList :: (Key k, Key v) => [(k, v)] -> Table k v
fromList = fromListWith const

fromListWith :: (Key k, Key v) => (v -> v -> v) -> [(k, v)] -> Table k v
fromListWith f = Table . Map.map total . foldl' add Map.empty
  where
    add done (k, v) = let !value = rebuilt v in Map.alter (Just . push value) (flat k) done
      where
        push value Nothing = Entry (rebuilt k) [(1 :: Int, value)]
        push value (Just (Entry key values)) = Entry key (carry 1 value values)
    -- Values are combined in a balanced tree, since each result is rebuilt.
    carry n !new ((m, old) : rest) | n == m = carry (n + m) (rebuilt (f new old)) rest
    carry n new rest = (n, new) : rest
    total (Entry key values) = Entry key (foldl1 (\ !new old -> rebuilt (f new old)) (map snd values))

regroup :: (Key k, Key v, Key j, Key w) => (w -> w -> w) -> (k -> v -> [(j, w)]) -> Table k v -> Table j w
regroup combine f = fromListWith combine . concatMap (uncurry f) . toList

-- | Goes through the entries in order, so that the first to fail is the one that counts.
update :: (Flat -> k -> v -> Maybe w) -> Table k v -> Table k w
update f (Table entries) = Table (Map.fromDistinctAscList (reverse (foldl' step [] (Map.toAscList entries))))
  where
    step done (key, Entry k v) = maybe done (\ !w -> (key, Entry k w) : done) (f key k v)

mapWithKey :: (Key k, Key v, Key w) => (k -> v -> w) -> Table k v -> Table k w
mapWithKey f = update (\_ k v -> Just (rebuilt (f k v)))

filterWithKey :: (Key k, Key v) => (k -> v -> Bool) -> Table k v -> Table k v
filterWithKey keep = update (\_ k v -> if keep k v then Just v else Nothing)

unionWith :: (Key k, Key v) => (v -> v -> v) -> Table k v -> Table k v -> Table k v
unionWith f left@(Table a) right@(Table b) = case intersectionWith f left right of
  Table both -> Table (Map.unions [both, a, b])

intersectionWith :: (Key k, Key a, Key b, Key c) => (a -> b -> c) -> Table k a -> Table k b -> Table k c
intersectionWith f left (Table !right) =
  update (\key _ a -> (\(Entry _ b) -> rebuilt (f a b)) <$> Map.lookup key right) left

difference :: Key k => Table k a -> Table k b -> Table k a
difference (Table !left) (Table !right) = Table (Map.difference left right)

smallest :: (Key k, Key v, Ord o) => Int -> (k -> v -> o) -> Table k v -> Table k v
smallest wanted rank table@(Table entries)
  | wanted <= 0 = empty
  | otherwise = foldr pseq (Table (Map.fromList (map snd (take wanted (sortOn fst ranked))))) ranks
  where
    ranks = map (uncurry rank) (toList table)
    ranked = zip ranks (Map.toAscList entries)

size :: Table k v -> Int
size (Table entries) = Map.size entries

lookup :: (Key k, Key v) => k -> Table k v -> Maybe v
lookup k (Table entries) = (\(Entry _ v) -> v) <$> Map.lookup (flat k) entries

member :: Key k => k -> Table k v -> Bool
member k (Table entries) = Map.member (flat k) entries

toList :: (Key k, Key v) => Table k v -> [(k, v)]
toList (Table entries) = [(k, v) | Entry k v <- Map.elems entries]

keys :: (Key k, Key v) => Table k v -> [k]
keys = map fst . toList

elems :: (Key k, Key v) => Table k v -> [v]
elems = map snd . toList

reduce :: (Key k, Key v) => (a -> a -> a) -> a -> (k -> v -> a) -> Table k v -> a
reduce combine zero f (Table entries) = if Map.null entries then zero else combine zero $! go entries
  where
    go part
      | Map.size part == 1 = case snd (Map.findMin part) of Entry k v -> f k v
      | otherwise =
          let (front, back) = Map.splitAt (Map.size part `div` 2) part
              (a, b) = (go front, go back)
           in a `pseq` b `pseq` combine a b

levels :: Key s => (s -> [s]) -> [s] -> [Table s ()]
levels next = levelsWith (\seen _ new -> Map.union seen new) next

levelsUndirected :: Key s => (s -> [s]) -> [s] -> [Table s ()]
levelsUndirected next = levelsWith (\_ previous new -> Map.union previous new) next

type States s = Map.Map Flat (Entry s ())

-- | The function gives the states to leave out of the next level, from those left out so far and the last two levels.
levelsWith :: Key s => (States s -> States s -> States s -> States s) -> (s -> [s]) -> [s] -> [Table s ()]
levelsWith remember next = go Map.empty Map.empty
  where
    go seen previous found = case difference (fromList [(s, ()) | s <- found]) (Table seen) of
      level@(Table new)
        | Map.null new -> []
        | otherwise -> level : go (remember seen previous new) new (concatMap next (keys level))

shortestPath :: Key s => (s -> [s]) -> (s -> Bool) -> [s] -> Maybe [s]
shortestPath next isGoal = search [] . levels next
  where
    search _ [] = Nothing
    search before (level : rest) = case keys (filterWithKey (\s _ -> isGoal s) level) of
      goal : _ -> Just $! foldl' back [goal] before
      [] -> search (level : before) rest
    back path level = case find (elem (flat (head path)) . map flat . next) (keys level) of
      Just s -> s : path
      Nothing -> error "shortestPath: a state has no parent"
