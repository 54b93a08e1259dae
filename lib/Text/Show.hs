-- | Values as text.
module Text.Show (ShowS, Show (showsPrec, show, showList), shows, showChar, showString, showParen, showListWith) where

showListWith :: (a -> ShowS) -> [a] -> ShowS
showListWith _ [] rest = "[]" ++ rest
showListWith showItem (first : others) rest = '[' : showItem first (foldr (\x more -> ',' : showItem x more) (']' : rest) others)
