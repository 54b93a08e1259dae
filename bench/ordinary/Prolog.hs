{-# LANGUAGE DeriveTraversable, GeneralizedNewtypeDeriving, RankNTypes #-}

-- A Prolog engine over a backtracking monad with continuations.
import Control.Applicative
import Control.Monad.State.Strict
import Data.Foldable (asum)
import qualified Data.IntMap as IM
import System.Environment (getArgs)

newtype Logic a = Logic {runLogic :: forall r. (a -> r -> r) -> r -> r}

instance Functor Logic where fmap = liftM
instance Applicative Logic where
  pure x = Logic (\yes no -> yes x no)
  (<*>) = ap
instance Monad Logic where m >>= f = Logic (\yes no -> runLogic m (\x rest -> runLogic (f x) yes rest) no)
instance Alternative Logic where
  empty = Logic (\_ no -> no)
  a <|> b = Logic (\yes no -> runLogic a yes (runLogic b yes no))
instance MonadPlus Logic

data Term v = Var v | App Int [Term v] deriving (Functor, Foldable)

data Store = Store {bindings :: !(IM.IntMap (Term Int)), fresh :: !Int}

newtype Engine a = Engine (StateT Store Logic a)
  deriving (Functor, Applicative, Monad, Alternative, MonadPlus, MonadState Store)

walk :: Term Int -> Engine (Term Int)
walk t@(Var v) = gets (IM.lookup v . bindings) >>= maybe (pure t) walk
walk t = pure t

unify :: Term Int -> Term Int -> Engine ()
unify a b = join (go <$> walk a <*> walk b)
  where
    go (Var v) (Var w) | v == w = pure ()
    go (Var v) t = modify (\s -> s {bindings = IM.insert v t (bindings s)})
    go t (Var v) = go (Var v) t
    go (App f xs) (App g ys) = guard (f == g) >> zipWithM_ unify xs ys

prove :: IM.IntMap [(Term Int, [Term Int])] -> Term Int -> Engine ()
prove rules goal@(App p _) = asum (map try (rules IM.! p))
  where
    try (conclusion, premises) = do
      base <- state (\s -> (fresh s, s {fresh = fresh s + 8}))
      unify goal (fmap (+ base) conclusion)
      mapM_ (prove rules . fmap (+ base)) premises
prove _ _ = empty

main :: IO ()
main = do
  [n] <- map read <$> getArgs
  let [x, y, xs, ys, zs] = map Var [0 .. 4]
      nil = App 0 []
      h .: t = App 1 [h, t]
      select a b c = App 2 [a, b, c]
      permute a b = App 3 [a, b]
      rules = IM.fromList
        [ (2, [(select x (x .: xs) xs, []), (select x (y .: xs) (y .: ys), [select x xs ys])])
        , (3, [(permute nil nil, []), (permute xs (y .: ys), [select y xs zs, permute zs ys])])
        ]
      Engine query = prove rules (permute (foldr (.:) nil [App k [] | k <- take n [10 ..]]) x)
  print (length (runLogic (runStateT query (Store IM.empty 8)) (:) []))
