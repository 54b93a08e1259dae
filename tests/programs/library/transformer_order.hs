-- The transformers' Ord instances define only compare, which shows with NaN.
import Control.Monad.Trans.Maybe
import Control.Monad.Except
import Control.Monad.Writer
import Data.Functor.Identity
nan = 0 / 0 :: Double
main = do
  print (MaybeT (Identity (Just nan)) > MaybeT (Identity (Just 1)))
  print (ExceptT (Just (Right nan)) >= (ExceptT (Just (Right 1)) :: ExceptT () Maybe Double))
  print (max (writer (nan, ())) (writer (1, ())) :: Writer () Double)
