{-# LANGUAGE Strict #-}

data Pair = Pair Int ~Int

newtype Wrap = Wrap Int

constant :: Int -> Int -> Int
constant x ~_ = x

main :: IO ()
main = do
  let Pair a ~_ = Pair 1 undefined
      ~unused = undefined :: Int
      Wrap b = Wrap 2
  print (constant a unused + b)
