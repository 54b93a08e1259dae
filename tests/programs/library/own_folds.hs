-- Each function on a Foldable calls the method of a program's instance that GHC's calls.
import Data.Foldable

data Tree a = Leaf a | Tree a :^ Tree a

-- Its methods agree on whole trees, but differ in what they evaluate and in how they bracket.
instance Foldable Tree where
  foldMap f (Leaf x) = f x
  foldMap f (a :^ b) = foldMap f a <> foldMap f b
  foldMap' = foldMap
  foldr f end (Leaf x) = f x end
  foldr f end (a :^ b) = (foldr f $! foldr f end b) a

main :: IO ()
main = do
  let early = (Leaf 1 :^ Leaf 2) :^ undefined :: Tree Int
  print (find even early, any even early, all even early, elem 2 early, notElem 2 early)
  print (or (Leaf True :^ undefined), and (Leaf False :^ undefined))
  let nan = 0 / 0 :: Double
      three a b c = Leaf a :^ (Leaf b :^ Leaf c) :: Tree Double
  print (sum (three 0.1 0.2 0.3), product (three 1e200 1e200 1e-200))
  print (maximum (three 3 nan 1), minimum (three 1 nan 3))
