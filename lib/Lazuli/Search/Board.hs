{-# LANGUAGE BangPatterns #-}

-- | What a search asks of the runtime. All of it depends on timing, and none of it may decide the answer.
module Lazuli.Search.Board
  ( Board, Key (..), Verdict (..), Cause (..), openBoard, isInOrder, closeBoard, shareBest, shareTime, attempt, packWords, unpackWords
  , keyWords, wordsKey, doubtful, isDoubtful, shareBound, shareText, shareFind, timed, isSpread, varyingMark
  ) where

import Control.Parallel (pseq)
import Data.Char (ord)
import Data.Word (byteSwap64)
import Lazuli.Prim

-- | Names one evaluation of one search, on every node.
newtype Board = Board Int

-- | A solution's cost and its path, which begins with the root's 0. The least wins.
data Key = Key !Int [Int]
  deriving (Eq, Ord)

-- | A node whose attempt is stuck counts as a solution, with a mark. If that wins, the node is needed after all.
doubtful :: Key -> Key
doubtful (Key cost path) = Key cost (path ++ [-1])

isDoubtful :: Key -> Bool
isDoubtful (Key _ path) = last path < 0

-- | The argument is the whole problem, so the optimiser can share a board only between equal searches.
openBoard :: problem -> Board
{-# NOINLINE openBoard #-}
openBoard problem = Board (boardOpen problem)

-- | Whether this run is to make no attempts: see Note [Searching in order] in the runtime.
isInOrder :: Board -> Bool
isInOrder (Board board) = board == 0

-- | Whether another node has been heard to take part. The count keeps the optimiser from asking only once.
isSpread :: Board -> Int -> Bool
{-# NOINLINE isSpread #-}
isSpread (Board board) count = board /= 0 && boardIsShared (board + min 0 count) /= 0

-- | The second argument keeps it after the search.
closeBoard :: Board -> a -> Int
{-# NOINLINE closeBoard #-}
closeBoard (Board board) !after = boardClose board after

-- | A thunk that has this among its variables gets an address for each evaluation: see Note [Varying thunks] in the
-- runtime. It depends on a count only so that the optimiser cannot make it part of the thunk's code.
varyingMark :: Int -> Int
{-# NOINLINE varyingMark #-}
varyingMark count = 0x3b91c527e0d64f + min 0 count

-- | Gives the better of this and the best that the node has heard of.
shareBest :: Board -> Maybe Key -> Maybe Key
{-# INLINE shareBest #-}
shareBest (Board board) known = wordsKey (unpackWords (boardOffer board (packWords (keyWords known))))

-- | Says that a numbered turn ends within so many microseconds, and gives how many the node believes are left.
shareTime :: Board -> Int -> Int -> Int
{-# INLINE shareTime #-}
shareTime (Board board) turn micros = boardTurn board (shiftLeft turn 48 + micros)

-- | Says that no solution costs less.
shareBound :: Board -> Int -> Int
{-# NOINLINE shareBound #-}
shareBound (Board board) lowest = boardBound board lowest

-- | Shows a solution, unless its text fails or takes over so many microseconds. Once such texts have wasted their share
-- of the time, each gets only a millisecond. A long one is cut short.
shareText :: Board -> Int -> Key -> String -> Int
{-# NOINLINE shareText #-}
shareText (Board board) most key text = case attempt micros (packWords (keyWords (Just key) ++ minBound : letters)) of
  Ended _ shown -> boardShow board shown
  _ -> boardSpend board micros
  where
    micros = if boardSpend board 0 == 0 then 1000 else most
    letters = eights (concatMap (utf8 . ord) (take 4096 text))
    eights [] = []
    eights bytes = case splitAt 8 bytes of
      (first, rest) -> xorInt minBound (foldl (\word byte -> 256 * word + byte) 0 (take 8 (first ++ repeat 255))) : eights rest

-- | Shows a find, in the place of those that this node has heard of. It outlasts its search.
shareFind :: Int -> String -> Int
{-# NOINLINE shareFind #-}
shareFind micros text = shareBest finds (Just key) `seq` shareText finds micros key text
  where
    -- The runtime's Board::kFinds. It depends on an argument so that the optimiser asks each time.
    finds = Board (min 0 micros)
    key = Key (maybe 0 (\(Key count _) -> count) (shareBest finds Nothing) - 1) [0]

-- | A function's result, and about how many microseconds it took.
timed :: (a -> b) -> a -> (Int, b)
{-# NOINLINE timed #-}
timed f x = case openBoard (f, x) of
  watch | isInOrder watch -> (0, f x)
  !watch -> case shareTime watch 0 week of
    !before -> case following before f x of
      !result -> case following result (shareTime watch 0) before of
        !after -> closeBoard watch after `pseq` (before - after, result)
  where
    week = 7 * 24 * 3600 * 1000000

-- | A call that the optimiser cannot make before a value is there.
following :: c -> (a -> b) -> a -> b
{-# NOINLINE following #-}
following earlier f x = earlier `pseq` f x

utf8 :: Int -> [Int]
utf8 code
  | code < 0x80 = [code]
  | code < 0x800 = [0xc0 + code `quot` 0x40, six 1]
  | code < 0x10000 = [0xe0 + code `quot` 0x1000, six 0x40, six 1]
  | otherwise = [0xf0 + code `quot` 0x40000, six 0x1000, six 0x40, six 1]
  where
    six unit = 0x80 + code `quot` unit `rem` 0x40

-- | What became of an attempt. 'Ended' has its running time, in microseconds. One that is 'Stuck' has run out of
-- memory, or waits for the search itself.
data Verdict a = Ended !Int !a | Failed | Overdue | Stuck !Cause

-- | A 'Knot' is a cycle that no other search is in, so nothing but this search's end can free it.
data Cause = Cycle | Knot | Memory

-- | Evaluates in a task of its own, which is given up after so many microseconds.
attempt :: Int -> a -> Verdict a
{-# NOINLINE attempt #-}
attempt micros x = case attemptFor x micros of
  -1 -> Failed
  -2 -> Overdue
  -3 -> Stuck Cycle
  -4 -> Stuck Memory
  -5 -> Stuck Knot
  took -> Ended took (lazy x)

keyWords :: Maybe Key -> [Int]
keyWords = maybe [] (\(Key cost path) -> cost : path)

wordsKey :: [Int] -> Maybe Key
wordsKey [] = Nothing
wordsKey (cost : path) = Just (Key cost path)

-- | The bytes compare as the lists do.
packWords :: [Int] -> Bytes
{-# NOINLINE packWords #-}
packWords numbers = let !empty = newBytes (8 * length numbers) in fill 0 numbers empty
  where
    fill !_ [] !bytes = bytes
    fill at (n : rest) bytes =
      let !written = write64 bytes at (swapBytes (xorInt n minBound)) in fill (at + 1) rest written

unpackWords :: Bytes -> [Int]
{-# NOINLINE unpackWords #-}
unpackWords !bytes = go (bytesLength bytes `quot` 8 - 1) []
  where
    go !at !done
      | at < 0 = done
      | otherwise = let !n = xorInt (swapBytes (index64 bytes at)) minBound in go (at - 1) (n : done)

swapBytes :: Int -> Int
{-# INLINE swapBytes #-}
swapBytes n = fromIntegral (byteSwap64 (fromIntegral n))
