{-# LANGUAGE MagicHash #-}
-- Derived Read takes names that end in a hash.
import Text.Read

data Note = C | C# Int | D# | Int `Over#` Int | Int :# Int | Chord# { root# :: Note, (#) :: Int }
  deriving (Show, Read)

data Key = F# | G## Int deriving (Show, Read)

main :: IO ()
main = do
  mapM_ (\note -> print (readMaybe (show note) :: Maybe Note)) [C, C# 4, D#, 1 `Over#` 2, 1 :# 2, Chord# C 3]
  mapM_ (\text -> print (readMaybe text :: Maybe Note)) ["C # 4", "D", "(D #)", "C## 4"]
  mapM_ (\key -> print (readMaybe (show key) :: Maybe Key)) [F#, G## 1]
