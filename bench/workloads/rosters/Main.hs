-- Sparks return long lists of rosters, and main counts the good ones. Arguments: NURSES DAYS RUN NIGHTS PENALTY.
import Roster
import Control.Parallel.Strategies
import System.Environment
-- list every roster whose penalty is at most p
main = do
  [n,d,k,m,p] <- map read <$> getArgs
  let r = rules n d k m
      tops = concatMap (next r) (next r (start r))
  print (length (filter ((<= p) . penalty) (concat (parMap rdeepseq (rosters r) tops))))
