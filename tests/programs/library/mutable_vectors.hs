{-# LANGUAGE ScopedTypeVariables, TypeApplications #-}
import Control.Monad.Primitive
import Control.Monad.ST
import Control.Monad.State.Strict
import qualified Data.Vector as V
import qualified Data.Vector.Generic as G
import qualified Data.Vector.Generic.Mutable as GM
import qualified Data.Vector.Mutable as B
import qualified Data.Vector.Unboxed as U
import qualified Data.Vector.Unboxed.Mutable as M

sortInPlace :: forall m v a. (PrimMonad m, GM.MVector v a, Ord a) => v (PrimState m) a -> m ()
sortInPlace whole = mapM_ (sink whole) [1 .. GM.length whole - 1]
  where
    sink :: v (PrimState m) a -> Int -> m ()
    sink v i = when (i > 0) $ do
      wrong <- (>) <$> GM.read v (i - 1) <*> GM.read v i
      when wrong (GM.swap v (i - 1) i >> sink v (i - 1))

sorted :: (G.Vector v a, Ord a) => v a -> v a
sorted = G.modify sortInPlace

tally :: M.MVector (PrimState (StateT Int (ST s))) Int -> StateT Int (ST s) ()
tally v = M.iforM_ v (\i x -> modify (+ x) >> get >>= M.write v i) >> stToPrim (M.swap v 0 1)

main :: IO ()
main = do
  let v = U.fromList [3, 1, 4, 1, 5, 9, 2, 6 :: Int]
  print (sorted v, sorted (V.fromList (words "b c a")), sorted (U.zip v (U.map even (U.tail v))), v)
  print (U.modify (\m -> evalStateT (tally m) 0) v, U.modify (GM.reverse . M.slice 1 5) (U.tail v))
  print [U.modify (\m -> M.move (M.slice i 4 m) (M.slice j 4 m)) v | i <- [0, 2, 4], j <- [0, 1, 4]]
  print [V.modify (\m -> B.unsafeMove (B.slice i 4 m) (B.slice j 4 m)) (U.convert v) | i <- [0, 2], j <- [1, 4]]
  print (U.modify (\m -> uncurry M.copy (M.splitAt 4 m) >> M.set (M.drop 6 m) 0 >> M.clear m) v)
  print (U.modify (\m -> U.copy (M.take 2 m) (U.drop 6 v) >> U.unsafeCopy (M.unsafeDrop 7 m) (U.take 1 v)) v)
  print (U.modify (\m -> M.unsafeCopy (M.unsafeTake 2 m) (M.unsafeSlice 4 2 m)) v, U.create (M.new @_ @Bool 3))
  print (U.createT (sequence [M.replicate 2 'a', M.replicate (-1) 'b', M.generate 3 (toEnum . (+ 65))]))
  print $ runST $ do
    m <- U.thaw v
    before <- U.freeze m
    twin <- M.clone m
    longer <- M.grow (M.tail m) 2
    M.modify m (* 2) 0 >> M.unsafeModify m negate 1 >> M.modifyM m (M.read twin) 2 >> M.unsafeModifyM m (pure . succ) 3
    old <- (,) <$> M.exchange m 4 0 <*> M.unsafeExchange m 5 0
    M.unsafeSwap m 6 7 >> M.unsafeRead m 0 >>= M.unsafeWrite longer 8
    frozen <- mapM U.unsafeFreeze [m, twin, longer, M.init m, M.unsafeInit (M.unsafeTail m)]
    return (before, old, frozen, [M.overlaps (M.take 3 m) w | w <- [m, twin, M.drop 2 m, M.drop 3 m]], M.null m)
  print $ runST $ do
    m <- B.unsafeNew 1 >>= (`B.unsafeGrow` 1)
    B.write m 0 undefined >> B.write m 1 "lazy"
    counted <- evalStateT (B.replicateM 3 (state (\n -> (n, n + 1)))) (0 :: Int)
    (,) <$> B.read m 1 <*> (B.generateM 2 (B.read counted . succ) >>= V.freeze)
  print $ runST $ do
    m <- U.unsafeThaw (U.fromList "aabc")
    let go = U.freeze m >>= \p -> M.nextPermutation m >>= \more -> if more then (p :) <$> go else (: [p]) <$> U.freeze m
    go
  print $ runST $ do
    m <- U.thaw v
    let left acc i x = 2 * acc + i * x
        right i x acc = left acc i x
    (,) <$> sequence
      [ M.foldl (-) 0 m, M.foldl' (-) 0 m, M.foldr (-) 0 m, M.foldr' (-) 0 m, M.ifoldl left 0 m, M.ifoldl' left 0 m
      , M.ifoldr right 0 m, M.ifoldr' right 0 m, M.foldM (\a -> pure . (a -)) 0 m, M.foldM' (\a -> pure . (a -)) 0 m
      , M.ifoldM (\a i -> pure . left a i) 0 m, M.ifoldM' (\a i -> pure . left a i) 0 m
      ] <*> execStateT (M.mapM_ (modify . (:)) m >> M.imapM_ (\i _ -> modify (i :)) m >> M.forM_ m (modify . (:))) []
