{-# LANGUAGE GADTs, TypeOperators #-}
import Control.DeepSeq (rnf)
import Data.Type.Equality

data Rep a where
  Number :: Rep Int
  List :: Rep a -> Rep [a]

instance TestEquality Rep where
  testEquality Number Number = Just Refl
  testEquality (List a) (List b) = apply Refl <$> testEquality a b
  testEquality _ _ = Nothing

total :: Rep a -> a -> Maybe Int
total rep x = (\proof -> gcastWith proof (sum x)) <$> testEquality rep (List Number)

main :: IO ()
main = do
  print (total (List Number) [1, 2], total Number 3, total (List (List Number)) [])
  let proof = Refl :: Maybe Char :~: Maybe Char
  print (castWith (trans (inner proof) (sym (inner proof))) 'a', outer proof, rnf proof)
  print (proof == minBound, compare proof maxBound, testEquality proof proof)
