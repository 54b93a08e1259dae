{-# LANGUAGE BangPatterns #-}

-- | Descriptions of how to evaluate a value in parallel.
--
-- A spark lives only while something else refers to its thunk, so every strategy here returns the very thunks
-- that it sparked.
module Control.Parallel.Strategies
  ( Strategy, Eval, runEval, parEval, using, withStrategy, dot, runEvalIO, usingIO, withStrategyIO
  , r0, rseq, rdeepseq, rpar, rparWith, SeqStrategy, evalSeq
  , evalTraversable, parTraversable
  , evalList, parList, parListChunk, parMap, evalBuffer, parBuffer
  , evalListN, parListN, evalListNth, parListNth, evalListSplitAt, parListSplitAt
  , evalTuple2, evalTuple3, evalTuple4, evalTuple5, parTuple2, parTuple3, parTuple4, parTuple5
  , ($|), ($||), (.|), (.||), (-|), (-||), NFData
    -- * Older names
  , Done, demanding, sparking, (>|), (>||), rwhnf, unEval
  , seqTraverse, parTraverse, seqList, seqPair, parPair, seqTriple, parTriple
  ) where

import Control.DeepSeq (NFData, deepseq)
import Control.Exception (evaluate)
import Control.Monad.Fix (MonadFix (..))
import Control.Parallel
import Lazuli.Prim (Box (..), lazy, spark, sparkHere, sparkedList)

infixr 9 `dot`
infixl 0 `using`, `usingIO`

-- | As in GHC, evaluating one of these takes none of its steps. A call takes them, and leaves the result unevaluated.
newtype Eval a = Eval (() -> Box a)

type Strategy a = a -> Eval a

steps :: Eval a -> () -> Box a
{-# INLINE steps #-}
steps (Eval run) = run

instance Functor Eval where
  {-# INLINE fmap #-}
  fmap f m = Eval (\go -> case steps m go of Box x -> Box (f x))

instance Applicative Eval where
  {-# INLINE pure #-}
  {-# INLINE (<*>) #-}
  {-# INLINE (*>) #-}
  pure x = Eval (\_ -> Box x)
  mf <*> m = mf >>= \f -> fmap f m
  first *> second = first >>= \_ -> second

instance Monad Eval where
  {-# INLINE (>>=) #-}
  m >>= f = Eval (\go -> case steps m go of Box x -> lazy (steps (f x) go))

instance MonadFix Eval where
  mfix f = Eval (\go -> let result = steps (f (case result of Box x -> x)) go in result)

runEval :: Eval a -> a
{-# INLINE runEval #-}
runEval m = case steps m () of Box x -> x

parEval :: Eval a -> Eval a
{-# INLINE parEval #-}
parEval m = rpar (runEval m)

using :: a -> Strategy a -> a
{-# INLINE using #-}
using x strategy = runEval (strategy x)

withStrategy :: Strategy a -> a -> a
{-# INLINE withStrategy #-}
withStrategy strategy x = x `using` strategy

runEvalIO :: Eval a -> IO a
runEvalIO m = evaluate (steps m ()) >>= \(Box x) -> pure x

usingIO :: a -> Strategy a -> IO a
usingIO x strategy = runEvalIO (strategy x)

withStrategyIO :: Strategy a -> a -> IO a
withStrategyIO = flip usingIO

dot :: Strategy a -> Strategy a -> Strategy a
dot second first x = second (x `using` first)

r0, rseq, rpar :: Strategy a
{-# INLINE rseq #-}
{-# INLINE rpar #-}
r0 = pure
rseq x = Eval (\_ -> x `seq` Box x)
rpar x = Eval (\_ -> spark x `seq` Box x)

rdeepseq :: NFData a => Strategy a
{-# INLINE rdeepseq #-}
rdeepseq x = Eval (\_ -> x `deepseq` Box x)

type SeqStrategy a = a -> ()

evalSeq :: SeqStrategy a -> Strategy a
evalSeq strategy x = strategy x `pseq` pure x

rparWith :: Strategy a -> Strategy a
{-# INLINE rparWith #-}
rparWith strategy x = parEval (strategy x)

evalTraversable, parTraversable :: Traversable t => Strategy a -> Strategy (t a)
evalTraversable strategy xs = traverse strategy xs
parTraversable strategy xs = Eval (\_ -> let ys = fmap (`using` strategy) xs in sparkAll (foldr (:) [] ys) `seq` Box ys)

-- | A loop, so that all the sparks are made at one depth of the stack, from which the scheduler reads their order.
sparkAll :: [a] -> ()
{-# NOINLINE sparkAll #-}
sparkAll = sparkFrom 0

-- The last turn passes a safe point, at which the runtime can place the list before any of it is entered.
sparkFrom :: Int -> [a] -> ()
sparkFrom 0 [] = ()
sparkFrom count [] = sparkedList count `seq` sparkFrom 0 []
sparkFrom !count (x : xs) = spark x `seq` sparkFrom (count + 1) xs

evalList, parList :: Strategy a -> Strategy [a]
{-# INLINE evalList #-}
{-# INLINE parList #-}
evalList strategy list = Eval (\_ -> go [] list)
  where
    go done [] = Box (reverse done)
    go done (x : xs) = case steps (strategy x) () of Box y -> go (y : done) xs
parList strategy xs = Eval (\_ -> let ys = map (`using` strategy) xs in sparkAll ys `seq` Box ys)

parListChunk :: Int -> Strategy a -> Strategy [a]
{-# INLINE parListChunk #-}
parListChunk n strategy xs = Eval (\_ -> mapInChunks n strategy id xs)

-- | Applies the function inside each chunk's spark. src/core/defer_items.cc moves the making of the items into it.
mapInChunks :: Int -> Strategy b -> (a -> b) -> [a] -> Box [b]
{-# NOINLINE mapInChunks #-}
mapInChunks n strategy f xs
  | n <= 1 = steps (parList strategy (map f xs)) ()
  | otherwise = steps (concat <$> parList (evalList strategy) (map (map f) (chunksOf n xs))) ()

-- | Each chunk is a whole list of its own, so a spark does not drag the later ones to another node.
chunksOf :: Int -> [a] -> [[a]]
chunksOf _ [] = []
chunksOf n list = go n [] list
  where
    go :: Int -> [b] -> [b] -> [[b]]
    go room chunk (x : xs) | room > 0 = go (room - 1) (x : chunk) xs
    go _ chunk rest = reverse chunk : chunksOf n rest

parMap :: Strategy b -> (a -> b) -> [a] -> [b]
{-# INLINE parMap #-}
parMap strategy f xs = map f xs `using` parList strategy

-- | Keeps a number of elements ahead of the consumer evaluated, or sparked.
evalBuffer, parBuffer :: Int -> Strategy a -> Strategy [a]
{-# INLINE parBuffer #-}
evalBuffer n strategy xs = pure (buffered pseq n (map (`using` strategy) xs))
parBuffer n strategy xs = pure (sparkAhead n (map (`using` strategy) xs))

-- | A long buffer is sparked in stages, each an eighth of it. Its length was chosen for a few cores, so it may leave
-- a cluster idle. Then the scheduler runs a scout, which is speculative and goes up to 16 buffers further.
sparkAhead :: Int -> [a] -> [a]
sparkAhead _ [] = []
sparkAhead n list
  | n < 8 = buffered par n list
  | otherwise = next 8 (iterate (sparkSome stage) list) list
  where
    stage = n `quot` 8
    next count stages xs = case reach count stages of
      !ahead -> let scout = reach 128 ahead in sparkHere scout `seq` give stage scout ahead xs
    -- Nothing else refers to the scout, so using it here is what keeps it alive.
    give 0 scout ahead xs = sparkHere scout `seq` next 1 ahead xs
    give k scout ahead (x : xs) = x : give (k - 1) scout ahead xs
    give _ _ _ [] = []

-- | Each stage is what is left of the list. This evaluates so many more of them.
reach :: Int -> [[a]] -> [[a]]
{-# NOINLINE reach #-}
reach count ((_ : _) : later) | count > 0 = reach (count - 1) later
reach _ stages = stages

-- | The next cell of a list often evaluates the input of this one, as when a stream is cut into chunks. Until then
-- a spark would take the rest of the stream to another node. So each spark waits for the next cell.
sparkSome :: Int -> [a] -> [a]
{-# NOINLINE sparkSome #-}
sparkSome k (x : xs) | k > 0 = xs `pseq` x `par` sparkSome (k - 1) xs
sparkSome _ xs = xs

buffered :: (a -> [a] -> [a]) -> Int -> [a] -> [a]
{-# INLINE buffered #-}
buffered start n list = follow list (lead n list)
  where
    lead 0 ahead = ahead
    lead _ [] = []
    lead k (x : ahead) = x `start` lead (k - 1) ahead
    follow (x : xs) (y : ahead) = y `start` (x : follow xs ahead)
    follow xs _ = xs

evalListSplitAt, parListSplitAt :: Int -> Strategy [a] -> Strategy [a] -> Strategy [a]
evalListSplitAt n first second xs = let (front, back) = splitAt n xs in (++) <$> first front <*> second back
parListSplitAt n first second = evalListSplitAt n (rparWith first) (rparWith second)

evalListN, parListN, evalListNth, parListNth :: Int -> Strategy a -> Strategy [a]
evalListN n strategy = evalListSplitAt n (evalList strategy) r0
parListN n strategy = evalListSplitAt n (parList strategy) r0
evalListNth n strategy = evalListSplitAt n r0 (evalListN 1 strategy)
parListNth n strategy = evalListNth n (rparWith strategy)

evalTuple2, parTuple2 :: Strategy a -> Strategy b -> Strategy (a, b)
evalTuple2 sa sb (a, b) = (,) <$> sa a <*> sb b
parTuple2 sa sb = evalTuple2 (rparWith sa) (rparWith sb)

evalTuple3, parTuple3 :: Strategy a -> Strategy b -> Strategy c -> Strategy (a, b, c)
evalTuple3 sa sb sc (a, b, c) = (,,) <$> sa a <*> sb b <*> sc c
parTuple3 sa sb sc = evalTuple3 (rparWith sa) (rparWith sb) (rparWith sc)

evalTuple4, parTuple4 :: Strategy a -> Strategy b -> Strategy c -> Strategy d -> Strategy (a, b, c, d)
evalTuple4 sa sb sc sd (a, b, c, d) = (,,,) <$> sa a <*> sb b <*> sc c <*> sd d
parTuple4 sa sb sc sd = evalTuple4 (rparWith sa) (rparWith sb) (rparWith sc) (rparWith sd)

evalTuple5, parTuple5 ::
  Strategy a -> Strategy b -> Strategy c -> Strategy d -> Strategy e -> Strategy (a, b, c, d, e)
evalTuple5 sa sb sc sd se (a, b, c, d, e) = (,,,,) <$> sa a <*> sb b <*> sc c <*> sd d <*> se e
parTuple5 sa sb sc sd se = evalTuple5 (rparWith sa) (rparWith sb) (rparWith sc) (rparWith sd) (rparWith se)

($|), ($||) :: (a -> b) -> Strategy a -> a -> b
(f $| strategy) x = let y = x `using` strategy in y `pseq` f y
(f $|| strategy) x = let y = x `using` strategy in y `par` f y

(.|), (.||) :: (b -> c) -> Strategy b -> (a -> b) -> a -> c
(.|) f strategy g = (f $| strategy) . g
(.||) f strategy g = (f $|| strategy) . g

(-|), (-||) :: (a -> b) -> Strategy b -> (b -> c) -> a -> c
(-|) f strategy g = (g $| strategy) . f
(-||) f strategy g = (g $|| strategy) . f

type Done = ()

demanding, sparking :: a -> Done -> a
demanding x done = done `pseq` x
sparking x done = done `par` x

(>|), (>||) :: Done -> Done -> Done
(>|) = seq
(>||) = par

rwhnf :: Strategy a
rwhnf = rseq

unEval :: Eval a -> a
unEval = runEval

seqTraverse, parTraverse :: Traversable t => Strategy a -> Strategy (t a)
seqTraverse = evalTraversable
parTraverse = parTraversable

seqList :: Strategy a -> Strategy [a]
seqList = evalList

seqPair, parPair :: Strategy a -> Strategy b -> Strategy (a, b)
seqPair = evalTuple2
parPair = parTuple2

seqTriple, parTriple :: Strategy a -> Strategy b -> Strategy c -> Strategy (a, b, c)
seqTriple = evalTuple3
parTriple = parTuple3
