-- | What printf knows of an argument.
module Lazuli.Format (Argument (..), PrintfArg (..)) where

-- | A whole number has its type's width in bits, if it has one, and the verb that 'v' stands for.
data Argument
  = Whole Integer (Maybe Int) Char
  | Real (Char -> Bool -> Maybe Int -> String)
  | Letter Char
  | Text String

class PrintfArg a where
  argument :: a -> Argument
