-- Argument: SPARKS. Main and each spark look at the stored file "big" for ever.
import Control.Parallel
import qualified Data.ByteString as B
import Debug.Trace
import System.Environment

main :: IO ()
main = do
  [sparks] <- map read <$> getArgs
  big <- B.readFile "big"
  let step x = (x * 48271 + fromIntegral (B.index big (x `rem` B.length big))) `rem` 2147483647
      look seed = step seed `pseq` trace ("read " ++ show seed) (until (< 0) step seed) :: Int
      others = map look [1 .. sparks]
  print (big `pseq` foldr par (look 0) others `pseq` sum others)
