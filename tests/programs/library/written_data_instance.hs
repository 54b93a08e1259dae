import Data.Data (Constr, Data (..), DataType, Fixity (Prefix), constrIndex, mkConstr, mkDataType)

newtype Bag a = Bag [a]

instance Data a => Data (Bag a) where
  gfoldl step start (Bag items) = start Bag `step` items
  gunfold step start _ = step (start Bag)
  toConstr _ = filled
  dataTypeOf _ = bags

bags :: DataType
bags = mkDataType "Bag" [mkConstr bags "none" [] Prefix, filled]

filled :: Constr
filled = mkConstr bags "Bag" [] Prefix

main :: IO ()
main = print (constrIndex filled)
