-- Sequential strategies, and other helpers of parallel programs.
import Control.Exception
import Control.Parallel.Strategies (evalSeq, parList, parMap)
import qualified Control.Parallel.Strategies as Par
import Control.Seq
import Data.Array
import qualified Data.Map as Map
import qualified Data.Set as Set
import Debug.Trace
import GHC.Float

data Stuck = Stuck Int deriving Show

instance Exception Stuck

main :: IO ()
main = do
  print (map length ([[undefined], []] `Par.using` parList (evalSeq (seqList r0))))
  print (length (withStrategy (seqListN 2 rseq) [1, 2, undefined]), length ([undefined, 1] `using` seqListNth 1 rdeepseq'))
  let table = Map.fromList [(k, k * k) | k <- [1 .. 20 :: Int]]
      row = listArray (0, 2 :: Int) "abc"
  print ((table, row) `using` seqTuple2 (seqMap rseq r0) (seqArray rseq))
  print ((row, Just 1, 'a') `using` seqTuple3 (seqArrayBounds rseq) (seqFoldable rseq) r0)
  print ((1, 2, 3, 4) `using` seqTuple4 r0 rseq r0 rseq, (1, 2, 3, 4, 5) `using` seqTuple5 r0 rseq r0 rseq r0)
  print (concat (parMap Par.rseq Map.elems (Map.splitRoot table)), concatMap Set.toList (Set.splitRoot (Map.keysSet table)))
  print (Set.splitRoot Set.empty :: [Set.Set Int])
  traceEventIO "a" >> traceMarkerIO "b" >> print (traceEvent "c" (traceMarker "d" 1))
  print (int2Double 3, int2Float 16777217, double2Int (-2.7), float2Double 0.1, double2Float 0.1)
  print (castDoubleToWord64 (-1.5), castWord64ToDouble 0x3ff0000000000001)
  putStrLn (displayException (Stuck 1) ++ show (ErrorCall "x"))
  print (fst (1, throw (Stuck 2)), (throwIO (Stuck 3) :: IO ()) `seq` 2)
  where
    rdeepseq' = rdeepseq :: Strategy Int
