{-# LANGUAGE GeneralizedNewtypeDeriving #-}

import Control.Exception.Base (assert)
import Control.Monad.Fix
import Control.Monad.ST
import Control.Monad.Signatures
import Control.Monad.Writer
import qualified Data.IntMap as IntMap
import qualified Data.IntMap.Internal.Debug as IntDebug
import qualified Data.Map as Map
import qualified Data.Map.Internal.Debug as Debug
import GHC.Arr
import GHC.Exts (lazy, oneShot)

newtype App a = App {runApp :: IO a} deriving (Functor, Applicative, Monad, MonadFix)

twice :: MonadFix m => m a -> m a
twice action = action >> action

heard :: Listen String (Writer String) a
heard = listen

main :: IO ()
main = do
  runApp (twice (App (print (runST (twice (pure 'x'))))))
  print (runWriter (heard (tell "a")), assert True (lazy 'l'), oneShot succ 'a')
  print (unsafeIndex ((1, 'a'), (3, 'c')) (2, 'b'), unsafeRangeSize (3, 7), listArray (0, 1) "ab" ! 1)
  forM_ [[], [1], [2, 1], [-1, 2, 3, 4, 9, minBound, 64, 65]] $ \keys -> do
    let ordered = Map.fromList (zip keys ['a' ..])
        numbered = IntMap.fromList (zip keys ['a' ..])
    putStr (Debug.showTree ordered ++ IntDebug.showTree numbered)
    forM_ [(True, True), (False, False), (False, True)] $ \(hangs, isWide) ->
      putStr (Debug.showTreeWith (\key _ -> show key) hangs isWide ordered ++ IntDebug.showTreeWith hangs isWide numbered)
