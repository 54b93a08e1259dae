{-# LANGUAGE RankNTypes #-}

import Control.Applicative
import Control.Monad

newtype Logic a = Logic {runLogic :: forall r. (a -> r -> r) -> r -> r}

instance Functor Logic where fmap = liftM
instance Applicative Logic where
  pure x = Logic (\found none -> found x none)
  (<*>) = ap
instance Monad Logic where m >>= f = Logic $ \found -> runLogic m (\x -> runLogic (f x) found)
instance Alternative Logic where
  empty = Logic (\_ none -> none)
  Logic a <|> Logic b = Logic (\found -> a found . b found)

both :: (forall a. Show a => a -> String) -> (Int, Bool) -> String
both shown (n, b) = shown n ++ shown b

again :: (forall b. Show b => b -> String) -> (Int, Bool) -> String
again = both

type Lens s a = forall f. Functor f => (a -> f a) -> s -> f s

first :: Lens (a, b) a
first f (a, b) = fmap (\new -> (new, b)) (f a)

view :: Lens s a -> s -> a
view lens = getConst . lens Const

over :: Lens s a -> (a -> a) -> s -> s
over lens f = head . lens (pure . f)

data Numbers = Numbers {name :: String, step :: forall n. Num n => n -> n}

main :: IO ()
main = do
  let choose = foldr ((<|>) . pure) empty
  print (runLogic (do a <- choose [1 .. 6]; b <- choose [a .. 6]; guard (a + b == 7); pure (a, b)) (:) [])
  putStrLn (both show (1, True) ++ (again $ \x -> show [x]) (2, False))
  print (view (first . first) ((1, 'a'), 'b'), over first (+ 1) (1, 'c'))
  forM_ [Numbers "double" (* 2), Numbers {name = "next", step = (+ 1)}] $ \numbers@(Numbers text f) ->
    print (text, f (1 :: Int), step numbers (1.5 :: Double))
