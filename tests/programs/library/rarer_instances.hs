-- Instances that few programs use, and the rounding of subnormals.
import Control.Applicative
import Control.Exception
import Control.Monad.Cont
import Control.Monad.Except
import Control.Monad.RWS
import Control.Monad.Trans.Maybe
import qualified Control.Monad.Writer as Lazy
import qualified Control.Monad.Writer.Strict as Strict
import Data.Array
import Data.Foldable (toList)

main :: IO ()
main = do
  let low = (0, 'a', False, 1, LT, 5) :: (Int, Char, Bool, Integer, Ordering, Int)
      high = (1, 'b', True, 2, GT, 6)
  print (take 5 (drop 17 (range (low, high))), map (index (low, high)) (range (low, high)) == [0 .. 95])
  print (listArray (low, high) [0 :: Int ..] ! (1, 'a', True, 2, EQ, 5), inRange (low, high) (2, 'a', True, 1, LT, 5))
  let wide n = (n, n, n, n, n, n, n, n, n, n, n, n, n, n, n :: Bool)
  print (rangeSize (minBound, wide True), read (show (wide False)) == wide False)
  print (read " (1,2,3,4,5,6,7, 'x')" :: (Int, Int, Int, Int, Int, Int, Int, Char))
  let leave = callCC (\exit -> tell "a" >> put 2 >> exit 'x' >> put 3 >> return 'y')
  print (runCont (runRWST leave () (1 :: Int)) id)
  print (evalRWS (take 3 <$> mfix (\xs -> tell "t" >> asks (: xs))) 'r' ())
  let except = ExceptT [Right 1, Left "no", Right 3] :: ExceptT String [] Int
      perhaps = MaybeT [Just 1, Nothing] :: MaybeT [] Int
  print (Just except, toList except, traverse Just except == Just except, compare except (return 1))
  print (Just perhaps, sum perhaps, traverse (\x -> [x, 0]) perhaps, perhaps > empty)
  print (take 2 <$> (mfix (return . (1 :)) :: Except () [Int]), take 2 <$> (mfix (return . (1 :)) :: MaybeT [] [Int]))
  let lazy = Lazy.WriterT [(1 :: Int, "a"), (2, "b")]
      strict = Strict.WriterT [(1 :: Int, "a"), (2, "b")]
  print (lazy, length lazy, traverse Just lazy, lazy < lazy)
  print (strict, length strict, traverse Just strict, strict == strict)
  print (Const 2 * 3 :: Const Int (), maxBound :: Const Bool (), displayException (userError "u"))
  print [encodeFloat m e :: Double | (m, e) <- [(2 ^ 53 + 1, -1128), (3 * 2 ^ 61 - 1, -1136), (3, -1075)]]
