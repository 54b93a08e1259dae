-- | Unicode's full changes of case, by which one character may become several.
module Lazuli.Casing (lowered, raised, folded) where

import Data.Char

lowered, raised, folded :: Char -> String
lowered c = if c == '\x130' then "i\x307" else [toLower c]
raised c
  | c < '\xdf' = [toUpper c]
  | c >= '\x1f80' && c <= '\x1faf' =
      [chr ([0x1f08, 0x1f28, 0x1f68] !! (ord c `div` 16 `mod` 4) + ord c `mod` 8), '\x399']
  | otherwise = case dropWhile ((< ord c) . fst) longCapitals of
      (code, capitals) : _ | code == ord c -> capitals
      _ -> [toUpper c]
folded c
  | c == '\x131' = [c]
  | c == '\x1e9e' = "ss"
  | c `elem` "\xa7c7\xa7c9\xa7f5" = [succ c] -- These are newer than Data.Char's tables.
  | c >= '\x13f8' && c <= '\x13fd' || c >= '\xab70' && c <= '\xabbf' = [toUpper c] -- Cherokee.
  | otherwise = concatMap lowered (raised c)

-- | In order.
longCapitals :: [(Int, String)]
longCapitals =
  [ (0xdf, "SS"), (0x149, "\700N"), (0x1f0, "J\780"), (0x390, "\921\776\769"), (0x3b0, "\933\776\769")
  , (0x587, "\1333\1362"), (0x1e96, "H\817"), (0x1e97, "T\776"), (0x1e98, "W\778"), (0x1e99, "Y\778")
  , (0x1e9a, "A\702"), (0x1f50, "\933\787"), (0x1f52, "\933\787\768"), (0x1f54, "\933\787\769")
  , (0x1f56, "\933\787\834"), (0x1fb2, "\8122\921"), (0x1fb3, "\913\921"), (0x1fb4, "\902\921"), (0x1fb6, "\913\834")
  , (0x1fb7, "\913\834\921"), (0x1fbc, "\913\921"), (0x1fc2, "\8138\921"), (0x1fc3, "\919\921"), (0x1fc4, "\905\921")
  , (0x1fc6, "\919\834"), (0x1fc7, "\919\834\921"), (0x1fcc, "\919\921"), (0x1fd2, "\921\776\768")
  , (0x1fd3, "\921\776\769"), (0x1fd6, "\921\834"), (0x1fd7, "\921\776\834"), (0x1fe2, "\933\776\768")
  , (0x1fe3, "\933\776\769"), (0x1fe4, "\929\787"), (0x1fe6, "\933\834"), (0x1fe7, "\933\776\834")
  , (0x1ff2, "\8186\921"), (0x1ff3, "\937\921"), (0x1ff4, "\911\921"), (0x1ff6, "\937\834"), (0x1ff7, "\937\834\921")
  , (0x1ffc, "\937\921"), (0xfb00, "FF"), (0xfb01, "FI"), (0xfb02, "FL"), (0xfb03, "FFI"), (0xfb04, "FFL")
  , (0xfb05, "ST"), (0xfb06, "ST"), (0xfb13, "\1348\1350"), (0xfb14, "\1348\1333"), (0xfb15, "\1348\1339")
  , (0xfb16, "\1358\1350"), (0xfb17, "\1348\1341")
  ]
