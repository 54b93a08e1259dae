{-# LANGUAGE DeriveAnyClass, DeriveGeneric #-}
-- The derived methods of a constructor this wide are compiled in parts.
import Control.DeepSeq
import GHC.Generics

data Wide = Wide
  { f0, f1, f2, f3, f4, f5, f6, f7, f8, f9 :: Int
  , f10, f11, f12, f13, f14, f15, f16, f17, f18, f19 :: !Int
  , f20, f21, f22, f23, f24, f25, f26, f27, f28, f29 :: Double
  }
  deriving (Eq, Ord, Show, Generic, NFData)

plain :: Wide
plain = Wide 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29

main :: IO ()
main = do
  print (Just (force plain {f9 = -1}))
  mapM_ (\other -> print (plain == other, compare plain other, plain < other, other < plain, plain >= other))
    [ plain, plain {f0 = 1, f1 = undefined}, plain {f7 = 0, f8 = undefined}, plain {f8 = 9, f29 = undefined}
    , plain {f19 = 0}, plain {f28 = 30}, plain {f29 = 0}, plain {f28 = 0 / 0}, plain {f29 = 0 / 0} ]
  putStrLn (take 30 (show plain {f9 = undefined}))
