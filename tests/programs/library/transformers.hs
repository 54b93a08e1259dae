{-# LANGUAGE FlexibleContexts, GeneralizedNewtypeDeriving #-}

import Control.Applicative
import Control.Monad.Cont
import Control.Monad.Except
import Control.Monad.Identity
import qualified Control.Monad.RWS as LazyRWS
import Control.Monad.RWS.Strict
import Control.Monad.Reader
import Control.Monad.ST
import qualified Control.Monad.State as Lazy
import Control.Monad.State.Strict
import Control.Monad.Trans.Cont (evalCont, evalContT, reset, resetT, shift, shiftT)
import Control.Monad.Trans.Maybe
import Control.Monad.Writer
import qualified Control.Monad.Writer.Strict as Strict
import Data.List (delete)
import qualified Data.Map as M
import Data.STRef

newtype Search a = Search (ReaderT Int (StateT Int (ExceptT String (Writer [Int]))) a)
  deriving (Functor, Applicative, Monad, MonadReader Int, MonadState Int, MonadError String, MonadWriter [Int])

runSearch :: Search a -> (Either String (a, Int), [Int])
runSearch (Search m) = runWriter (runExceptT (runStateT (runReaderT m 3) 0))

-- Its context is inferred, and its state is in no part of its type.
tick = \() -> do
  n <- get
  put (n + 1)

visit :: (MonadReader Int m, MonadState Int m, MonadWriter [Int] m, MonadError String m) => Int -> m Int
visit n = do
  modify (+ 1)
  limit <- ask
  when (n > limit) (throwError ("too deep: " ++ show n))
  (_, heard) <- listen (censor (map negate) (tell [n]))
  (+ sum heard) <$> visit (n + 1) `catchError` \problem -> local (+ 1) (asks (+ length problem))

pick :: StateT [Int] [] Int
pick = do
  left <- get
  x <- lift left
  x <$ put (delete x left)

fibonacci :: MonadState (M.Map Int Integer) m => Int -> m Integer
fibonacci n
  | n < 2 = pure (toInteger n)
  | otherwise = gets (M.lookup n) >>= maybe compute pure
  where
    compute = do
      x <- liftA2 (+) (fibonacci (n - 1)) (fibonacci (n - 2))
      x <$ modify' (M.insert n x)

main :: IO ()
main = do
  print (runSearch (visit 1), runSearch (throwError "no" :: Search ()))
  print (runWriter (runExceptT (runRWST (visit 2) 3 0 :: ExceptT String (Writer ()) (Int, Int, [Int]))))
  print (LazyRWS.runRWS (runExceptT (visit 2)) 4 0, Strict.runWriter (runExceptT (Lazy.runStateT (runReaderT (visit 1) 2) 5)))
  print (evalStateT (do a <- pick; b <- pick; guard (a + b == 5); pure (a, b)) [1 .. 4], evalStateT (pick <|> pure 0) [7])
  print (evalState (fibonacci 80) M.empty, execState (tick () >> tick ()) (0 :: Int), runIdentity (pure 'a'), Identity 3 + 1)
  print (take 3 (Lazy.evalState (mapM (\x -> state (\s -> (x + s, s + 1))) [10 ..]) 0), take 2 (execWriter (forever (tell "ab"))))
  print (take 3 (Lazy.evalState (mfix (\xs -> gets (: xs))) 'z'), fmap (take 2) (mfix (Just . (1 :))))
  runMaybeT (msum [do liftIO (print n); guard (n > 1); pure n | n <- [1 .. 5]]) >>= print
  flip evalStateT 'a' $ forM_ [1, 2] $ \n -> get >>= \c -> liftIO (print (n, c)) >> put (succ c)
  print (runState (runMaybeT (do Just x <- gets (lookup 1); pure x)) [(2, 'b')], runExcept (liftEither (Left "a") <|> throwError "b" :: Except String ()))
  print (runState (runContT (callCC (\exit -> forM_ [1 ..] (\n -> modify (+ n) >> when (n == 4) (exit n)) >> pure 0)) pure) 0)
  print (runST (do ref <- newSTRef 0; runReaderT (forM_ [1 .. 4] (\n -> ask >>= \r -> lift (modifySTRef r (+ n)))) ref; readSTRef ref))
  print (evalCont (reset ((+ 1) <$> shift (\k -> pure (k (k 10))))), evalContT (resetT (shiftT (\k -> lift (k 1 ++ k 2)))))
  print (evalCont (withCont (. (+ 1)) (cont ($ 2))), evalContT (withContT (. negate) (pure 2)) :: Maybe Int, take 2 (fix (1 :)))
