-- Evaluating an Eval takes none of its steps. Running it takes all of them, in constant stack.
import Control.Monad
import Control.Parallel.Strategies

main :: IO ()
main = do
  n <- length <$> getContents
  let bad = 1 `div` n
  forM_ [r0, rseq, rpar, rdeepseq, rparWith rseq, rseq >=> rseq, fmap succ . rseq, rseq `dot` rseq] $
    \strategy -> print (strategy bad `seq` n, (n + 1) `using` strategy)
  forM_ [evalList rseq, parList rseq, parListChunk 2 rseq, evalTraversable rseq, evalListN 1 rseq] $
    \strategy -> print (strategy [bad, bad] `seq` n, [n .. 3] `using` strategy)
  print (evalTuple2 rseq rseq (bad, bad) `seq` n)
  print (runEval (forM_ [n .. 100000] rseq >> pure n))
