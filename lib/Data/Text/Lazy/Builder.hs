-- | Text that is joined in constant time.
module Data.Text.Lazy.Builder (Builder, toLazyText, singleton, fromText, fromLazyText, fromString) where

import Data.Function (on)
import qualified Data.String as String
import qualified Data.Text as Strict
import qualified Data.Text.Lazy as Lazy

newtype Builder = Builder ([Strict.Text] -> [Strict.Text])

instance Semigroup Builder where
  Builder a <> Builder b = Builder (a . b)

instance Monoid Builder where
  mempty = Builder id

instance String.IsString Builder where
  fromString = fromString

instance Show Builder where
  show = show . toLazyText

instance Eq Builder where
  (==) = on (==) toLazyText

instance Ord Builder where
  compare = on compare toLazyText

-- | A chunk is made of up to 64 pieces.
toLazyText :: Builder -> Lazy.Text
toLazyText (Builder pieces) = Lazy.fromChunks (chunks (pieces []))
  where
    chunks [] = []
    chunks left = case splitAt 64 left of (now, later) -> Strict.concat now : chunks later

singleton :: Char -> Builder
singleton = fromText . Strict.singleton

fromText :: Strict.Text -> Builder
fromText text = Builder (text :)

fromLazyText :: Lazy.Text -> Builder
fromLazyText text = Builder (Lazy.toChunks text ++)

fromString :: String -> Builder
fromString = fromLazyText . Lazy.pack
