{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | IO: a function from the arguments and the input to the output.
--
-- An action passes along a token, which puts its writes in order, and what is left of the input. The input is
-- not named until an action asks for it, so a program that never reads it holds no reference to InputChunk.
module Lazuli.IO
  ( IO, IOError, FilePath, runMain, userError, ioError
  , putChar, putStr, putStrLn, print
  , getArgs, getChar, getLine, getContents, interact, readIO, readLn, isEOF, readFile
  , Input (..), Outcome (..), action, output, stop, taken, atNextByte, fileChunks, nextNumber
  ) where

import Lazuli.Base
import Lazuli.Enum
import Lazuli.List
import Lazuli.Monad
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Read
import Lazuli.Show
import Lazuli.Text

newtype IO a = IO (Int -> Input -> Outcome a)

data Outcome a = Outcome !Int Input a

-- | 'Undecoded' is a place in a numbered chunk. The input stays bytes until it is read, as text or as bytes.
data Input = Untouched | Undecoded !Int !Bytes !Int | Taken

type FilePath = String

newtype IOError = UserError String

-- | A function that gives an action may take the action's arguments too. That turns a chain of actions into a loop,
-- which would otherwise be kept whole for as long as main is.
action :: (Int -> Input -> Outcome a) -> IO a
{-# INLINE action #-}
action step = IO (actionShot (\ !token -> actionShot (\input -> step token input)))

perform :: IO a -> Int -> Input -> Outcome a
{-# INLINE perform #-}
perform (IO step) = step

runMain :: IO a -> b -> ()
runMain main _ = case perform main 0 Untouched of Outcome _ _ _ -> ()

instance Functor IO where
  fmap f m = m >>= \x -> pure (f x)

instance Applicative IO where
  {-# INLINE (*>) #-}
  {-# INLINE traverseList #-}
  pure x = action (\token input -> Outcome token input x)
  mf <*> m = mf >>= \f -> fmap f m
  a *> b = a >>= \_ -> b
  traverseList f xs = traverseInTurn f xs

instance Monad IO where
  {-# INLINE (>>=) #-}
  {-# INLINE foldActions #-}
  foldActions f start xs = foldActionsOnce f start xs
  isSequential _ = True
  m >>= f = action $ \token input -> case perform m token input of
    Outcome token' input' x -> perform (f x) token' input'

instance MonadFail IO where
  fail message = ioError (userError message)

instance Semigroup a => Semigroup (IO a) where
  (<>) = liftA2 (<>)

instance Monoid a => Monoid (IO a) where
  mempty = pure mempty

instance Eq IOError where
  UserError a == UserError b = a == b

instance Show IOError where
  show (UserError message) = "user error (" ++ message ++ ")"

userError :: String -> IOError
userError = UserError

ioError :: IOError -> IO a
ioError problem = stop (failWith problem)

-- | An action that fails. As after output, nothing that follows is evaluated early: it might fail, or never end.
stop :: Outcome a -> IO a
{-# INLINE stop #-}
stop failure = action (\_ _ -> lazy failure)

failWith :: IOError -> a
{-# NOINLINE failWith #-}
failWith problem = error (show problem)

-- Output

-- | As in GHC, nothing that follows is evaluated early. It might walk a long list whose head this still needs.
output :: (Int -> Int) -> IO ()
{-# INLINE output #-}
output emit = action (\token input -> case emit token of !after -> lazy (Outcome after input ()))

putChar :: Char -> IO ()
putChar c = output (emitText c)

putStr, putStrLn :: String -> IO ()
putStr text = output (emitString text)
putStrLn text = putStr text >> putChar '\n'

print :: Show a => a -> IO ()
print x = putStrLn (show x)

emitText :: Char -> Int -> Int
{-# INLINE emitText #-}
emitText c token = if isSurrogate c then unwritable else emitChar c token

unwritable :: a
{-# NOINLINE unwritable #-}
unwritable = error "invalid character: a surrogate cannot be written as UTF-8"

-- | Gathers ASCII characters into a word, since a call to the runtime costs more than a character does.
emitString :: String -> Int -> Int
{-# NOINLINE emitString #-}
emitString text start = go 0 0 text start
  where
    go !gathered !_ [] !token = emitAscii gathered token
    go gathered bits (c : rest) token
      | not (ltUnsigned (ord c - 1) 127) = go 0 0 rest $! emitText c $! emitAscii gathered token
      | bits == 56 = go 0 0 rest $! emitAscii more token
      | otherwise = go more (bits + 8) rest token
      where
        more = orInt gathered (shiftLeft (ord c) bits)

-- Input

getArgs :: IO [String]
getArgs = pure (map (\i -> unpackArgument (argument i)) (enumFromTo 0 (argumentCount 0 - 1)))

-- | This is always 0. It comes from the token so that the input is not a constant, which would stay in memory after
-- it had been read.
firstChunk :: Int -> Int
{-# INLINE firstChunk #-}
firstChunk token = andInt token 0xffffffff

-- | The token's upper half counts these.
nextNumber :: IO Int
nextNumber = action (\token input -> Outcome (token + 0x100000000) input (shiftRight token 32))

unread :: Int -> Input -> String
{-# NOINLINE unread #-}
unread token Untouched = decodeChunks inputChunk (firstChunk token)
unread _ (Undecoded number bytes at) = decodeFrom inputChunk number bytes at
unread _ Taken = taken

taken :: a
{-# NOINLINE taken #-}
taken = error "standard input has already been taken by getContents"

-- | Gives the function the place of the next byte. Its chunk is empty if there is none.
atNextByte :: Int -> Input -> (Int -> Bytes -> Int -> r) -> r
{-# INLINE atNextByte #-}
atNextByte token input found = case input of
  Undecoded number bytes at
    | at < bytesLength bytes || bytesLength bytes == 0 -> found number bytes at
    | otherwise -> start (number + 1)
  Untouched -> start (firstChunk token)
  Taken -> taken
  where
    start number = let !bytes = inputChunk number in found number bytes 0

getContents :: IO String
getContents = action $ \token input -> case input of
  Taken -> taken
  _ -> Outcome token Taken (unread token input)

getChar :: IO Char
getChar = action $ \token input -> atNextByte token input $ \number bytes at ->
  if bytesLength bytes == 0
    then error "Prelude.getChar: end of file"
    else inputChar inputChunk number bytes at (\ !c n current end -> Outcome token (Undecoded n current end) c)

getLine :: IO String
getLine = action $ \token input ->
  let collect line place = atNextByte token place $ \number bytes at ->
        if bytesLength bytes == 0
          then if null line then error "Prelude.getLine: end of file" else finish line (Undecoded number bytes at)
          else inputChar inputChunk number bytes at $ \ !c n current end ->
            if c == '\n' then finish line (Undecoded n current end) else collect (c : line) (Undecoded n current end)
      finish line place = Outcome token place (reverse line)
   in collect [] input

interact :: (String -> String) -> IO ()
interact respond = getContents >>= \text -> putStr (respond text)

readIO :: Read a => String -> IO a
readIO text = either (\problem -> fail ("Prelude.readIO: " ++ problem)) pure (parseWhole text)

readLn :: Read a => IO a
readLn = getLine >>= readIO

isEOF :: IO Bool
isEOF = action $ \token input -> atNextByte token input $ \number bytes at ->
  let !ended = bytesLength bytes == 0 in Outcome token (Undecoded number bytes at) ended

-- | The number of an attached file's first chunk. As with 'firstChunk', it is no constant.
fileChunks :: FilePath -> IO Int
{-# NOINLINE fileChunks #-}
fileChunks path = action $ \token input -> case fileNumber (packPath path) of
  0 -> error ("readFile: " ++ path ++ " is not attached to the job: give it with --file")
  number -> let !first = shiftLeft number 32 + firstChunk token in Outcome token input first

readFile :: FilePath -> IO String
readFile path = fmap (decodeChunks fileChunk) (fileChunks path)
