-- Instances such as packages have, whose methods need what is left out, and which nothing calls.
module Main (main) where

import Control.Exception (ErrorCall (..), SomeException (..), displayException, toException)
import qualified Control.Exception as IO
import Control.Monad.Catch
import Control.Monad.State
import Data.Data
import Data.IORef
import Data.Typeable (gcast1, gcast2)
import System.IO
import System.IO.Unsafe

newtype Pile a = Pile [a] deriving (Show)

instance Data a => Data (Pile a) where
  gfoldl f z (Pile xs) = z Pile `f` xs
  toConstr _ = pile
  gunfold k z c = if constrIndex c == 1 then k (z Pile) else error "gunfold"
  dataTypeOf _ = pileType
  dataCast1 f = gcast1 f

data Opaque a b = Opaque

instance (Data a, Data b) => Data (Opaque a b) where
  dataTypeOf _ = mkNoRepType "Main.Opaque"
  dataCast2 f = gcast2 f

pile :: Constr
pile = mkConstr pileType "Pile" [] Prefix

pileType :: DataType
pileType = mkDataType "Main.Pile" [pile]

newtype Counter = Counter (IORef Int)

peek :: Counter -> Int
peek (Counter ref) = unsafePerformIO (unsafeInterleaveIO (readIORef ref))

instance Show Counter where
  show counter = unsafeDupablePerformIO $ do
    openBinaryFile "peeks" AppendMode >>= hClose
    withBinaryFile "peeks" AppendMode (\_ -> pure (show (peek counter)))

instance Eq Counter where
  _ == _ = unsafePerformIO (catch (IO.catch (IO.try (pure True) >>= either isCall pure) isCall) isCall)
    where
      isCall problem = pure (fromException problem == Just (ErrorCall ""))

data Missing = Missing deriving (Show)

instance Exception Missing where
  displayException _ = "it is missing"

main :: IO ()
main = do
  print (throwM Missing :: Maybe (), evalStateT (throwM Missing) () :: [()], throwM Missing :: Either SomeException ())
  case toException (toException Missing) of SomeException problem -> putStrLn (displayException problem)
  print (Pile "ab", constrIndex pile, pile, showConstr pile, dataTypeName pileType, [Prefix, Infix])
  Counter ref <- Counter <$> newIORef 1
  writeIORef ref 2
  readIORef ref >>= print
