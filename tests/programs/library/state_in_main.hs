import Control.Monad
import Control.Monad.ST
import Control.Monad.State
import Control.Parallel.Strategies
import Data.Array.IO
import Data.Array.Unboxed
import Data.IORef
import Data.STRef
import qualified Data.Vector.Mutable as M
import qualified Data.Vector.Unboxed as U
import qualified Data.Vector.Unboxed.Mutable as UM
import System.IO
import System.Random

sieve :: Int -> IO (IOUArray Int Bool)
sieve n = do
  marks <- newArray (2, n) True
  forM_ [2 .. n] $ \i -> do
    isPrime <- readArray marks i
    when isPrime $ forM_ [2 * i, 3 * i .. n] $ \j -> writeArray marks j False
  pure marks

counts :: [Int] -> IO (UM.IOVector Int)
counts xs = do
  v <- UM.replicate 6 0
  mapM_ (UM.modify v (+ 1)) xs
  pure v

main :: IO ()
main = do
  hSetBinaryMode stdout False
  a <- newIORef (0 :: Int)
  b <- newIORef 0
  print (a == a, a == b)
  forM_ [1 .. 100000] $ \i -> modifyIORef' a (+ i) >> modifyIORef b (const i)
  mapM readIORef [a, b] >>= print
  atomicModifyIORef a (\x -> (x + 1, show x)) >>= putStrLn
  atomicModifyIORef' a (\x -> (2 * x, x)) >>= print
  atomicModifyIORef b (\_ -> (undefined, ())) >> atomicWriteIORef b 7 >> readIORef b >>= print
  forM_ (parMap rseq (\i -> if even i then a else b) [1 .. 9 :: Int]) (\ref -> modifyIORef ref (+ 1))
  mapM readIORef [a, b] >>= print

  sieve 50 >>= getAssocs >>= \marks -> print [i | (i, True) <- marks]
  grid <- newListArray ((0, 0), (1, 1)) ["a", "b", undefined, "d"] :: IO (IOArray (Int, Int) String)
  writeArray grid (1, 0) "c"
  before <- freeze grid :: IO (Array (Int, Int) String)
  writeArray grid (0, 0) "z"
  getElems grid >>= \now -> print (before, now)
  thawed <- thaw (listArray (1, 3) [1.5, 2.5, 3.5] :: UArray Int Double) :: IO (IOUArray Int Double)
  mapArray (* 2) thawed >>= getElems >>= print
  stToIO (newSTRef 'x' >>= readSTRef) >>= print
  boxed <- M.replicate 2 "" :: IO (M.IOVector String)
  evalStateT (get >>= M.write boxed 1) "state"
  M.read boxed 1 >>= putStrLn

  setStdGen (mkStdGen 2026)
  replicateM 60 (randomRIO (0, 5)) >>= counts >>= U.freeze >>= print
  (randomIO :: IO Double) >>= print
  newStdGen >>= \g -> getStdGen >>= \h -> print (g, h)
  evalStateT (getStdRandom (randomR ('a', 'z'))) () >>= print
  initStdGen >>= \g -> print (fst (randomR (1, 1 :: Int) g))

  guard (length "abc" == 3)
  evalStateT (guard True) ()
