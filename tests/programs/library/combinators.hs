import Control.Arrow
import qualified Control.Category as Category
import Control.DeepSeq (force)
import qualified Data.Bifunctor as Bi
import Data.Bool
import Data.List.NonEmpty (NonEmpty (..))
import qualified Data.List.NonEmpty as N
import Data.Semigroup

main :: IO ()
main = do
  let one = 1 :: Int
      xs = 3 :| [1, 1, 2 :: Int]
      half = Kleisli (\n -> if even n then Just (n `div` 2) else Nothing) :: Kleisli Maybe Int Int
  print (map (bool 'n' 'y') [False, True && not False || otherwise])
  print (Bi.bimap succ not (one, True), Bi.first succ (Left one :: Either Int ()), Bi.second succ ((), (), one))
  print (first succ (one, 'a'), second succ (one, 'a'), (succ *** pred) (one, one), (succ &&& show >>> fst) one)
  print (map (left succ >>> right pred >>> succ +++ pred >>> negate ||| id) [Left one, Right one])
  print (map (runKleisli (half &&& (half <<< half) >>> arr (uncurry (+)))) [4, 6], returnA one)
  print (runKleisli (succ ^>> half >>^ show) 3, runKleisli (show ^<< half <<^ succ) 3, runKleisli (left half) (Right 'a'))
  print ((Category.id Category.. succ) one, fst (first (const one) undefined))
  print (force xs, 0 N.<| xs, N.cons 0 xs, N.singleton 'a', N.fromList "ab", N.nonEmpty "", xs <> xs, xs >>= \x -> x :| [0])
  print (N.unfoldr (\n -> (n, if n < 3 then Just (n + 1) else Nothing)) one, N.take 3 (N.iterate succ one))
  print (N.take 2 (N.repeat 'a'), N.take 5 (N.cycle xs), N.insert 2 [1, 3 :: Int], N.inits "ab", N.tails "ab")
  print (N.toList xs, N.uncons xs, N.head xs, N.tail xs, N.last xs, N.init xs, N.length xs, xs N.!! 3, N.drop 1 xs)
  print (N.splitAt 1 xs, N.takeWhile odd xs, N.dropWhile odd xs, N.span odd xs, N.break even xs, N.filter odd xs)
  print (N.partition odd xs, N.isPrefixOf [3] xs, N.xor (N.map odd xs), N.reverse xs, N.intersperse 0 xs, sum xs)
  print (N.scanl (+) 0 xs, N.scanr (+) 0 xs, N.scanl1 (-) xs, N.scanr1 (-) xs, N.transpose (xs :| [xs]))
  print (N.sort xs, N.sortBy (flip compare) xs, N.sortWith negate xs, N.nub xs, N.nubBy (<) xs, traverse Just xs)
  print (N.unzip (N.zip xs (N.zipWith (+) xs xs)), N.group xs, N.groupBy (>) xs, N.groupWith odd xs)
  print (N.groupAllWith odd (N.toList xs), N.group1 xs, N.groupBy1 (>) xs, N.groupWith1 odd xs, N.groupAllWith1 odd xs)
  print (sconcat (Min <$> xs), foldMap Max xs, getFirst (sconcat (First <$> xs)), getLast (sconcat (Last <$> xs)))
  print (getMin (Min (Arg one 'a') <> Min (Arg one 'b')), getMax (Max (Arg one 'a') <> Max (Arg one 'b')), mempty :: Min Int)
  print (stimes (5 :: Int) "ab", mtimesDefault (0 :: Int) "a", getSum (stimes (10 ^ 20) (Sum 2)))
  print (getProduct (Product one), getAll mempty, getAny mempty, getDual (Dual "a" <> Dual "b"), appEndo (Endo succ) one)
