-- | The class behind OverloadedStrings.
module Data.String (String, IsString (..), lines, words, unlines, unwords) where

import Lazuli.Base (IsString (..))
