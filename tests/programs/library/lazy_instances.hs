-- Instances are no stricter than GHC's.
import Data.Foldable
import Data.List.NonEmpty (NonEmpty (..))
import qualified Data.List.NonEmpty as NonEmpty
import Data.Proxy
import qualified Data.Sequence as Seq
import Numeric.Natural

main :: IO ()
main = do
  let ones = (1 :| []) <> ones :: NonEmpty Int
  print (NonEmpty.take 3 ones)
  print (foldr' const undefined "ab", foldl' (\_ x -> x) undefined (Seq.fromList "ab"))
  print (0 * undefined :: Natural)
  let nothing = undefined :: Proxy ()
  print (nothing, fromEnum nothing, [nothing ..], nothing <= nothing, length nothing)
