{-# LANGUAGE TypeFamilies #-}

-- Modules that packages import for the sake of their instances.
import Control.Applicative.Backwards
import Control.Exception (ArithException (..))
import Control.Monad.Cont
import Control.Monad.Identity
import qualified Control.Monad.State as Any
import qualified Control.Monad.Trans.RWS as Plain
import qualified Control.Monad.Trans.RWS.Strict as Strict
import qualified Control.Monad.Trans.State.Lazy as Lazy
import qualified Control.Monad.Trans.State.Strict as Strictly
import Data.Bifoldable
import Data.Bitraversable
import qualified Data.ByteString.Lazy as Bytes
import qualified Data.ByteString.Lazy.Char8 as Char8
import Data.Char
import Data.Functor.Constant
import Data.Functor.Contravariant
import Data.Functor.Product
import Data.Functor.Reverse
import Data.Functor.Sum
import qualified Data.IntMap as IntMap
import qualified Data.IntSet as IntSet
import Data.List (sortBy)
import Data.List.NonEmpty (NonEmpty)
import qualified Data.Map as Map
import Data.Proxy
import Data.Scientific
import qualified Data.Set as Set
import qualified Data.Text as Strict
import qualified Data.Text.Lazy as Text
import qualified Data.Text.Lazy.Builder as Builder
import qualified Data.Text.Lazy.IO as Text
import GHC.Exts
import GHC.Stack
import System.IO (stdout)

newtype Stack a = Stack [a] deriving (Show)

instance IsList (Stack a) where
  type Item (Stack a) = a
  fromList = Stack . reverse
  toList (Stack xs) = reverse xs

convert :: (IsList a, IsList b, Item a ~ Item b) => a -> b
convert = fromList . toList

main :: IO ()
main = do
  print (convert "hello" :: Set.Set Char, convert (Stack "ab") :: NonEmpty Char, fromListN 2 "xy" :: Stack Char)
  print (convert (Map.singleton 1 'a') :: IntMap.IntMap Char, convert [3, 1] :: IntSet.IntSet)
  print (Plain.runRWS (Plain.censor reverse (Plain.ask >>= Plain.tell) >> Plain.local tail (Plain.asks length) >>= Plain.put) "ab" 0)
  print (Strict.runRWS (Strict.listen (Strict.modify succ >> Strict.gets show >>= Strict.tell) >> Strict.pass (Strict.writer ((1, map succ), "a")) >> Strict.state (\s -> (s, 2 * s)) >> Strict.reader not >> Strict.get) True 1)
  print (Any.runState (runIdentityT (mapIdentityT (fmap not) (Any.modify (+ 1) >> lift (pure True)))) 1, IdentityT [1])
  print (runCont (Lazy.runStateT (Lazy.liftCallCC' callCC (\exit -> Lazy.put 2 >> exit 'a')) 1) id)
  print (runCont (Strictly.runStateT (Strictly.liftCallCC' callCC (\exit -> Strictly.put 2 >> exit 'a')) 1) id)
  print (bifold ("a", "b"), bifoldMap show show (Left 1 :: Either Int Int), biList (1, 2), bifoldl (-) (*) 10 (1, 2), bifoldr (:) (:) [] ((), 1, 2))
  bitraverse_ print putStrLn (1, "two") >> bifor_ (Right 'r') putStr print >> bifor (1, 2) print (pure . succ) >>= print
  print (bitraverse Just (const Nothing) (Left 1) :: Maybe (Either Int ()), bisequence ("ab", [1]), bimapDefault succ not (1, True), bifoldMapDefault show show (1, 2))
  forwards (Backwards (putStr "a") *> Backwards (putStr "b")) >> traverse print (Reverse [1, 2]) >>= print . getReverse
  print (foldr (:) [] (Reverse "abc"), traverse (Constant . show) [1, 2] :: Constant String [()], getConstant (Constant 1))
  print (fmap succ (InL (Just 1) :: Sum Maybe [] Int), sum (Pair (Just 1) [2, 3]), Pair (Just succ) [pred] <*> pure 1)
  print (getPredicate (contramap length (Predicate even)) "ab", sortBy (getComparison (negate >$< Comparison compare)) [1, 2], getOp (1 >$ Op show) (), phantom Proxy)
  print [scientific c e | c <- [0, 15, -1200], e <- [-9, -3, -2, 0, 3, 7]]
  print (map toRealFloat [scientific 1 (-1), scientific (-1) 99999999, scientific 1 (-99999999), 2.5e300] :: [Double])
  print (fromFloatDigits (-0.125 :: Double), 1.5 * 2 + 0.25 - 1 / 8 :: Scientific, compare (scientific 1 9999999) 2, scientific 10 0 == 10.0, scientific (-19) 0 < -2)
  print [(coefficient (normalize x), base10Exponent x, isInteger x, isFloating x, floatingOrInteger x :: Either Double Int, round x, floor x) | x <- [1200, 2.5, -0.05]]
  let bytes = Char8.fromChunks (map (Char8.toStrict . Char8.pack) ["ab", "c d", "e"])
      text = Text.fromChunks (map Strict.pack ["ab", "c D", "\223"])
  print (Bytes.span (> 32) bytes, Bytes.break (== 101) bytes, Bytes.takeWhile (< 99) bytes, Bytes.dropWhile (< 99) bytes, Bytes.reverse bytes, Bytes.copy bytes)
  print (Bytes.head bytes, Bytes.last bytes, Bytes.all (> 32) bytes, Bytes.any (== 32) bytes, Bytes.elem 7 bytes, Bytes.length (Bytes.replicate 9000 1))
  print (Char8.last bytes, Char8.all isAlpha bytes, Char8.any isSpace bytes, Char8.elem 'd' bytes, Char8.replicate 2 'x')
  print ([Text.splitAt n text | n <- [-1, 0, 2, 3, 6, 7]], Text.take 3 text, Text.drop 3 text, Text.head text)
  print (Text.takeWhile isAlpha text, Text.dropWhile isAlpha text, Text.foldl' (flip (:)) "" text, Text.foldr (:) "" text, Text.all isAlpha text, Text.any isSpace text)
  print (Text.isPrefixOf (Text.pack "abc") text, Text.toLower text, Text.toUpper text, Text.toCaseFold text)
  print (withFrozenCallStack (asProxyTypeOf (getDown (Down 1)) (Proxy :: Proxy Double)))
  let built = Builder.singleton '<' <> Builder.fromLazyText text <> Builder.fromText (Strict.pack "|") <> foldMap (Builder.fromString . show) [1 .. 70]
  Text.hPutStr stdout text >> Text.hPutStrLn stdout (Builder.toLazyText built)
  print (built == mempty, compare mempty built, Builder.singleton 'a', Text.take 3 (Builder.toLazyText (foldMap Builder.singleton ['a' ..])))
  print [Overflow, Underflow, LossOfPrecision, DivideByZero, Denormal, RatioZeroDenominator]
