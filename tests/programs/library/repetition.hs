-- stimes is a method, and most instances take 0.
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet
import qualified Data.Map as Map
import qualified Data.Monoid as Monoid
import Data.Functor.Const
import Data.Functor.Identity
import Data.Ord
import Data.Semigroup
import qualified Data.Sequence as Seq
import qualified Data.Set as Set

-- | Shows the order of the products.
newtype Term = Term String deriving Show

instance Semigroup Term where
  Term a <> Term b = Term ("(" ++ a ++ b ++ ")")

newtype Turns = Turns Int deriving Show

instance Semigroup Turns where
  Turns a <> Turns b = Turns (a + b)
  stimes n (Turns a) = Turns (fromIntegral n * a)

main :: IO ()
main = do
  mapM_ every [0, 1, 10 :: Int]
  mapM_ (\n -> print (stimes n (Term "x"), stimes n (Min 1, Max 2, First 3, Last 4), stimes n (Left 5 :: Either Int ()))) [1, 6, 7]
  print (stimes (-2) (Turns 3, Sum 4), take 5 (stimes (10 ^ 30) "ab"), mtimesDefault 10 (Sum 0.1))
  print (stimesMonoid 0 "a", stimesMonoid 3 "a", stimesIdempotent 3 "a", stimesIdempotentMonoid 0 "a")
  where
    every n = do
      print (stimes n ("ab", Just "c", LT, (), Dual "d"), stimes n (Sum 0.1, Product 1.1, All False, Any True))
      print (appEndo (stimes n (Endo (* 2))) 1, stimes n show 7, stimes n (Monoid.First (Just 1), Monoid.Last (Just 2), Monoid.Alt "e"))
      print (stimes n (Set.singleton 1, Map.singleton 1 2, IntSet.singleton 3, IntMap.singleton 4 5, Seq.singleton 6))
      print (getConst (stimes n (Const "f")), runIdentity (stimes n (Identity "g")), stimes n (Down "h") == Down "")
