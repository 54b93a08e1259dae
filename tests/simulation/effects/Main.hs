-- Mutable state in main, and the monad Par. usage: KIND SIZE STEPS
import Control.DeepSeq
import Control.Monad
import Control.Monad.Par
import qualified Control.Parallel.Strategies as Strategies
import Data.Array.IO
import Data.IORef
import Data.List (foldl')
import System.Environment
import System.Random

stir :: Int -> Int -> Int
stir steps x = foldl' (\h i -> (h * 31 + i) `mod` 1000003) x [1 .. steps]

-- Sparks give back references and actions, which main then uses.
inMain :: (Int -> Int) -> Int -> IO ()
inMain work rounds = do
  counters <- mapM newIORef [1 .. 7]
  table <- newArray (0, 49) 0 :: IO (IOUArray Int Int)
  names <- newArray (0, 4) [] :: IO (IOArray Int [Int])
  forM_ [1 .. rounds] $ \number -> do
    fresh <- newIORef number
    seeds <- replicateM 12 (randomRIO (0, 9999))
    let choose seed = let x = work seed in x `seq` ((fresh : counters) !! (x `mod` 8), x, writeArray table (x `mod` 50))
        whole = Strategies.evalTuple3 Strategies.rseq Strategies.rseq Strategies.rseq
    forM_ (Strategies.parMap whole choose seeds) $ \(counter, x, record) -> do
      modifyIORef' counter (+ x)
      readIORef counter >>= record
      readArray names (x `mod` 5) >>= writeArray names (x `mod` 5) . (x :)
    readIORef fresh >>= print
  mapM readIORef counters >>= print
  getElems table >>= print . sum
  getElems names >>= print . map sum

futures, forks :: (Int -> Int) -> Int -> Int -> Par Int
futures work low high
  | low == high = pure $! work low
  | otherwise = do
      left <- spawn (futures work low (div (low + high) 2))
      (+) <$> futures work (div (low + high) 2 + 1) high <*> get left
forks work low high
  | low == high = pure $! work low
  | otherwise = do
      left <- new
      fork (forks work low (div (low + high) 2) >>= put left)
      (+) <$> forks work (div (low + high) 2 + 1) high <*> get left

-- Each cell needs two of the row before. `extra` is what else the middle one does.
grid :: (Int -> Int) -> (IVar Int -> Par ()) -> Int -> Par Int
grid work extra size = do
  first <- mapM newFull [1 .. size]
  rows <- replicateM size (replicateM size new)
  forM_ (reverse (zip3 [1 ..] (first : rows) rows)) $ \(row, above, cells) ->
    forM_ (zip3 [1 ..] (zip above (last above : above)) cells) $ \(column, (a, b), cell) -> fork $ do
      x <- (+) <$> get a <*> get b
      put cell (work x)
      when (row == div size 2 && column == div size 2) (extra cell)
  sum <$> mapM get (last rows)

data Stream = End | More !Int (IVar Stream)

instance NFData Stream where
  rnf = rwhnf

pipeline :: (Int -> Int) -> Int -> Par Int
pipeline work size = do
  source <- foldM (\rest x -> newFull (More x rest)) `flip` [1 .. size] =<< newFull End
  foldM (\from _ -> new >>= \to -> to <$ fork (relay from to)) source [1 .. 8] >>= total 0
  where
    relay from to = get from >>= \stream -> case stream of
      End -> put to End
      More x rest -> new >>= \next -> put to (More (work x) next) >> relay rest next
    total sofar from = get from >>= \stream -> case stream of
      End -> pure sofar
      More x rest -> total (sofar + x) rest

main :: IO ()
main = do
  [kind, sizeText, steps] <- getArgs
  let size = read sizeText
      work = stir (read steps)
  if kind == "main" then inMain work size else print $ runPar $ case kind of
    "map" -> sum <$> parMap work [1 .. size]
    "futures" -> futures work 1 size
    "forks" -> forks work 1 size
    "mixed" -> sum <$> parMapM (\i -> (+) <$> futures work i (i + 3) <*> forks work i (i + 3)) [1 .. size]
    "nested" -> sum <$> parMap (\i -> runPar (grid work (\_ -> pure ()) (2 + mod i 3))) [1 .. size]
    "pipeline" -> pipeline work size
    "grid" -> grid work (\_ -> pure ()) size
    "twice" -> grid work (\cell -> fork (put cell 0) >> fork (error "later")) size
    "stuck" -> grid work (\_ -> new >>= get) size
    "escaped" -> grid work (\cell -> spawnP (runPar (get cell)) >> pure ()) size
