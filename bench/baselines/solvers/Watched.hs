{-# LANGUAGE FlexibleContexts #-}
-- DPLL with two watched literals, in a reader monad over ST, on pigeonhole formulas.
import Control.Monad.Reader
import Control.Monad.ST
import Data.Array.ST
import Data.Array.Unboxed
import Data.Int
import Data.STRef
import System.Environment

data Solver s = Solver
  { variables :: Int
  , value :: STUArray s Int Int8
  , clauses :: Array Int (STUArray s Int Int)
  , watches :: STArray s Int [Int]
  , trail :: STUArray s Int Int
  , top, done, conflicts :: STRef s Int
  }

type Sat s = ReaderT (Solver s) (ST s)

get' :: (Solver s -> STRef s a) -> Sat s a
get' field = asks field >>= lift . readSTRef

set :: (Solver s -> STRef s a) -> a -> Sat s ()
set field x = asks field >>= \ref -> lift (writeSTRef ref $! x)

valueOf :: Int -> Sat s Int8
valueOf l = asks value >>= \v -> lift (readArray v l)

assign :: Int -> Sat s ()
assign l = do
  s <- ask
  n <- get' top
  lift $ writeArray (value s) l 1 >> writeArray (value s) (-l) (-1) >> writeArray (trail s) n l
  set top (n + 1)

watch :: Int -> Int -> Sat s ()
watch l c = asks watches >>= \w -> lift (readArray w l >>= writeArray w l . (c :))

propagate :: Sat s Bool
propagate = do
  s <- ask
  i <- get' done
  n <- get' top
  if i == n then return True else do
    set done (i + 1)
    false <- negate <$> lift (readArray (trail s) i)
    waiting <- lift (readArray (watches s) false <* writeArray (watches s) false [])
    let visit [] = propagate
        visit (c : cs) = do
          let clause = clauses s ! c
          (_, end) <- lift (getBounds clause)
          a <- lift (readArray clause 0)
          other <- if a == false then lift (readArray clause 1) else return a
          lift (writeArray clause 0 other >> writeArray clause 1 false)
          v <- valueOf other
          let look k
                | k > end = do
                    watch false c
                    if v == 0 then assign other >> visit cs else mapM_ (watch false) cs >> return False
                | otherwise = do
                    l <- lift (readArray clause k)
                    u <- valueOf l
                    if u == -1 then look (k + 1) else do
                      lift (writeArray clause 1 l >> writeArray clause k false)
                      watch l c >> visit cs
          if v == 1 then watch false c >> visit cs else look 2
    visit waiting

search :: Int -> Sat s Bool
search x = do
  s <- ask
  if x > variables s then return True else do
    v <- valueOf x
    if v /= 0 then search (x + 1) else do
      mark <- get' top
      let try l = do
            assign l
            ok <- propagate
            unless ok (get' conflicts >>= set conflicts . (+ 1))
            found <- if ok then search (x + 1) else return False
            n <- get' top
            lift $ forM_ [mark .. n - 1] $ \i -> do
              k <- readArray (trail s) i
              writeArray (value s) k 0 >> writeArray (value s) (-k) 0
            set top mark >> set done mark
            return found
      try x >>= \found -> if found then return True else try (-x)

main :: IO ()
main = do
  [holes] <- map read <$> getArgs
  let at p h = p * holes + h
      n = at holes holes
      formula = [[at p h | h <- [1 .. holes]] | p <- [0 .. holes]]
        ++ [[-at p h, -at q h] | h <- [1 .. holes], p <- [0 .. holes], q <- [0 .. p - 1]]
  print $ runST $ do
    cs <- listArray (1, length formula) <$> mapM (\c -> newListArray (0, length c - 1) c) formula
    s <- Solver n <$> newArray (-n, n) 0 <*> pure cs <*> newArray (-n, n) [] <*> newArray (0, n) 0
           <*> newSTRef 0 <*> newSTRef 0 <*> newSTRef 0
    flip runReaderT s $ do
      forM_ (zip [1 ..] formula) $ \(c, ls) -> mapM_ (`watch` c) (take 2 ls)
      (,) <$> search 1 <*> get' conflicts
