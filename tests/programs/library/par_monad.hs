import Control.DeepSeq
import Control.Monad
import Control.Monad.Par
import qualified Control.Monad.Par.Class as Class
import qualified Control.Monad.Par.Scheds.Direct as Direct
import qualified Data.Map as Map

fib :: Int -> Par Int
fib n
  | n < 2 = pure n
  | otherwise = spawn (fib (n - 1)) >>= \a -> fib (n - 2) >>= \b -> (+ b) <$> get a

forked :: Int -> Par Int
forked n
  | n < 2 = pure n
  | otherwise = do
      left <- new
      fork (forked (n - 1) >>= put left)
      (+) <$> forked (n - 2) <*> get left

data Stream a = End | More a (IVar (Stream a))

instance NFData a => NFData (Stream a) where
  rnf End = ()
  rnf (More x rest) = rnf x `seq` rnf rest

produce :: NFData a => [a] -> Par (IVar (Stream a))
produce xs = new >>= \first -> first <$ fork (foldM step first xs >>= (`put` End))
  where
    step v x = new >>= \rest -> rest <$ put v (More x rest)

consume :: IVar (Stream a) -> Par [a]
consume v = get v >>= \stream -> case stream of
  End -> pure []
  More x rest -> (x :) <$> consume rest

-- Each cell waits for two that are forked after it.
paths :: Int -> Par Integer
paths n = do
  cells <- sequence (Map.fromList [((i, j), new) | i <- [0 .. n], j <- [0 .. n]])
  forM_ (Map.toDescList cells) $ \((i, j), v) -> fork $
    put v =<< if i * j == 0 then pure 1 else (+) <$> get (cells Map.! (i - 1, j)) <*> get (cells Map.! (i, j - 1))
  get (cells Map.! (n, n))

-- The innermost task needs the outermost's variables.
nested :: Par (Int, Int)
nested = do
  input <- new
  output <- new
  outer <- spawn (spawn (spawnP (20 :: Int) >>= get >>= \x -> get input >>= \y -> put output (x + y) >> pure y) >>= get)
  put input 1
  (,) <$> get outer <*> get output

doubled :: Class.ParIVar v p => Int -> p Int
doubled x = Class.newFull x >>= Class.get >>= Class.spawnP . (* 2) >>= Class.get

main :: IO ()
main = do
  print (runPar (fib 18), runPar (forked 15), runPar (paths 20), runPar nested, Direct.runPar (doubled 4))
  print (sum (runPar (produce [1 .. 5000 :: Int] >>= consume)))
  print (runPar (parMap (* 2) (Map.fromList (zip "abc" [1 :: Int ..]))))
  print (runPar (parMapM (\n -> pure (runPar (fib n))) [1 .. 8]))
  print (runPar (parMapReduceRangeThresh 3 (InclusiveRange 1 20) (pure . show) (\a b -> pure (a ++ b)) ""))
  print [runPar (parMapReduceRange (InclusiveRange 1 n) (pure . (: [])) (\a b -> pure (a ++ b)) []) == [1 .. n] | n <- [0, 1, 255, 1000]]
  print $ runPar $ do
    slots <- replicateM 300 new
    parFor (InclusiveRange 0 299) (\i -> put (slots !! i) (i * i))
    sum <$> mapM get slots
  print $ runPar $ do
    a <- newFull_ [undefined]
    b <- new
    put_ b [undefined, undefined]
    c <- spawn_ (spawn_ (pure [undefined])) >>= get
    lengths <- mapM (fmap length . get) [a, b, c]
    pure (lengths, a == a, a == b, c == c, a == c)
  runParIO (fib 10) >>= print
