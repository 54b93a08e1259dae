{-# LANGUAGE ConstraintKinds #-}
{-# LANGUAGE ExistentialQuantification #-}
{-# LANGUAGE PatternSynonyms #-}
{-# LANGUAGE RankNTypes #-}
{-# LANGUAGE ViewPatterns #-}

import Control.Parallel.Strategies
import GHC.Stack

here :: HasCallStack => String
here = calls callStack

calls :: CallStack -> String
calls stack = show [(name, srcLocStartLine at, srcLocStartCol at) | (name, at) <- getCallStack stack]

unsigned suffix = here ++ suffix

without :: Int -> String
without n = local n where local _ = here

inLocal, inSigned, inOwn, inLoop, recursive :: HasCallStack => Int -> String
inLocal n = local n ++ value where { local _ = here; value = here }
inSigned n = local n where { local :: Int -> String; local _ = here }
inOwn n = local n where { local :: HasCallStack => a -> String; local _ = here }
inLoop n = go n where { go 0 = here; go k = go (k - 1) }
recursive 0 = here
recursive n = recursive (n - 1)

(+++), named :: HasCallStack => Int -> Int -> String
_ +++ _ = here
named _ _ = here

type Traced a = (Show a, HasCallStack)

overloaded :: (Num a, Traced a, Eq a) => a -> String
overloaded 0 = here
overloaded n = show n ++ overloaded (n - 1)

nested :: (HasCallStack, Show a) => Int -> a -> String
nested 0 x = show x ++ here
nested n x = nested (n - 1) [x]

late :: Int -> HasCallStack => String
late _ = here

class Method a where
  written, defaulted :: HasCallStack => a -> String
  defaulted _ = here

instance Method Int where
  written _ = here

instance Method a => Method [a] where
  written xs = concatMap written xs
  defaulted _ = here

data Some = forall a. Method a => Some a

data Holder = HasCallStack => Holder

newtype Field = Field {field :: HasCallStack => String}

pattern Seen :: HasCallStack => String -> Int
pattern Seen text <- (const here -> text)

pattern Built :: HasCallStack => String
pattern Built <- _ where Built = here

argument :: (HasCallStack => String) -> String
argument x = x

frozen :: HasCallStack => String
frozen = withFrozenCallStack (recursive 2 ++ withFrozenCallStack here ++ calls (popCallStack callStack))

stack :: HasCallStack => CallStack
stack = callStack

main :: IO ()
main = do
  mapM_ putStrLn [here, unsigned "", without 1, inLocal 1, inSigned 1, inOwn 1, inLoop 2, recursive 2]
  mapM_ putStrLn [1 +++ 2, (1 +++) 2, (+++ 1) 2, 1 `named` 2, (`named` 1) 2]
  mapM_ putStrLn [Main.here, named 1 $ 2, overloaded (2 :: Int), overloaded (1 :: Double), nested 6 'x']
  mapM_ putStrLn [written (1 :: Int), defaulted (1 :: Int), written [1 :: Int]]
  mapM_ putStrLn [written x ++ defaulted x | Some x <- [Some (1 :: Int), Some [1 :: Int]]]
  mapM_ putStrLn [case Holder of Holder -> here, field (Field here), argument here, here :: HasCallStack => String]
  mapM_ putStrLn [case 1 of Seen text -> text, Built, late 1]
  mapM_ putStrLn [frozen, withFrozenCallStack here, calls callStack, prettyCallStack emptyCallStack]
  mapM_ putStrLn (parMap rdeepseq recursive [0, 1])
  let place = SrcLoc "package" "Module" "File.hs" 10 (-2) 30 4
      made = pushCallStack ("top", place) (fromCallSiteList [("bottom", place)])
  mapM_ putStrLn [prettyCallStack made, prettySrcLoc place]
  print (made, popCallStack made, pushCallStack ("lost", place) (freezeCallStack made), place == place)
  print [(srcLocPackage at, srcLocModule at) | (_, at) <- getCallStack stack]
  mapM_ putStrLn [(<+>) 1 2, 1 <+> 2, (<+> 2) 1]

(<+>) :: HasCallStack => Int -> Int -> String
_ <+> _ = show [(name, srcLocStartCol at) | (name, at) <- getCallStack callStack]
