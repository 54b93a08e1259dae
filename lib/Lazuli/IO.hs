{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | IO: a function from the arguments and the input to the output.
--
-- An action passes along a token, which puts its writes in order, and what is left of the input. The input is
-- not named until an action asks for it, so a program that never reads it holds no reference to InputChunk.
--
-- It also passes along a token of "Lazuli.ST". So to the runtime, main's mutable state is that of one long runST.
module Lazuli.IO
  ( IO, IOError, FilePath, runMain, userError, ioError
  , putChar, putStr, putStrLn, print
  , getArgs, getChar, getLine, getContents, interact, readIO, readLn, isEOF, readFile
  , Input (..), Outcome (..), action, output, stop, taken, atNextByte, fileChunks, nextNumber
  , Source, charFrom, lineFrom, contentsFrom, isEndOf, swapInput
  , RealWorld, onState, Direction (..), isBinary, setBinary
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
import Lazuli.Token

newtype IO a = IO (Int -> Input -> Token -> Outcome a)

data Outcome a = Outcome !Int Input Token a

-- | The thread of main's state.
data RealWorld

-- | 'Undecoded' is a place in a numbered chunk. The input stays bytes until it is read, as text or as bytes.
data Input = Untouched | Undecoded !Int !Bytes !Int | Taken

-- | Gives a chunk by its number: of the input, or of a file.
type Source = Int -> Bytes

type FilePath = String

newtype IOError = UserError String

-- | A function that gives an action may take the action's arguments too. That turns a chain of actions into a loop,
-- which would otherwise be kept whole for as long as main is.
action :: (Int -> Input -> Token -> Outcome a) -> IO a
{-# INLINE action #-}
action step = IO (actionShot (\ !token -> actionShot (\input -> actionShot (\state -> step token input state))))

perform :: IO a -> Int -> Input -> Token -> Outcome a
{-# INLINE perform #-}
perform (IO step) = step

-- | The region has two more words than that of a runST, for the global generator.
runMain :: IO a -> b -> ()
runMain main _ = let !region = newBytes 32 in case perform main 0 Untouched region of
  Outcome _ _ state _ -> writeByte state 0 1 `seq` ()

onState :: (Token -> Step a) -> IO a
{-# INLINE onState #-}
onState step = action (\token input state -> case step state of Step next x -> Outcome token input next x)

instance Functor IO where
  fmap f m = m >>= \x -> pure (f x)

instance Applicative IO where
  {-# INLINE (*>) #-}
  {-# INLINE traverseList #-}
  pure x = action (\token input state -> Outcome token input state x)
  mf <*> m = mf >>= \f -> fmap f m
  a *> b = a >>= \_ -> b
  traverseList f xs = traverseInTurn f xs

instance Monad IO where
  {-# INLINE (>>=) #-}
  {-# INLINE foldActions #-}
  foldActions f start xs = foldActionsOnce f start xs
  isSequential _ = True
  m >>= f = action $ \token input state -> case perform m token input state of
    Outcome token' input' state' x -> perform (f x) token' input' state'

instance MonadFail IO where
  fail message = ioError (userError message)

instance Alternative IO where
  empty = fail "mzero"
  (<|>) = orElse

instance MonadPlus IO

foreign import prim "LeftOut catching exceptions (`<|>` and `mplus` in IO); use `MaybeT IO`" orElse :: IO a -> IO a -> IO a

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
stop failure = action (\_ _ _ -> lazy failure)

failWith :: IOError -> a
{-# NOINLINE failWith #-}
failWith problem = error (show problem)

data Direction = Reading | Writing

-- | The token's bit that says that each character is one byte.
binaryBit :: Direction -> Int
{-# INLINE binaryBit #-}
binaryBit Reading = 0x40000000
binaryBit Writing = 0x80000000

hasBinary :: Direction -> Int -> Bool
{-# INLINE hasBinary #-}
hasBinary direction token = andInt token (binaryBit direction) /= 0

isBinary :: Direction -> IO Bool
{-# INLINE isBinary #-}
isBinary direction = action (\token input state -> Outcome token input state $! hasBinary direction token)

setBinary :: Direction -> Bool -> IO ()
{-# INLINE setBinary #-}
setBinary direction isOn = action $ \token input state ->
  Outcome (if hasBinary direction token == isOn then token else xorInt token (binaryBit direction)) input state ()

-- Output

-- | As in GHC, nothing that follows is evaluated early. It might walk a long list whose head this still needs.
output :: (Int -> Int) -> IO ()
{-# INLINE output #-}
output emit = action (\token input state -> case emit token of !after -> lazy (Outcome after input state ()))

putChar :: Char -> IO ()
putChar c = output (emitText c)

putStr, putStrLn :: String -> IO ()
putStr text = output (emitString text)
putStrLn text = putStr text >> putChar '\n'

print :: Show a => a -> IO ()
print x = putStrLn (show x)

emitText :: Char -> Int -> Int
{-# INLINE emitText #-}
emitText c token = if ord c < 128 then emitChar c token else emitWide c token

emitWide :: Char -> Int -> Int
{-# NOINLINE emitWide #-}
emitWide c token
  | hasBinary Writing token = let !byte = newBytes 1 in emitBytes (writeByte byte 0 (andInt (ord c) 255)) token
  | isSurrogate c = error "invalid character: a surrogate cannot be written as UTF-8"
  | otherwise = emitChar c token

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
firstChunk token = andInt token 0x3fffffff

-- | The token's upper half counts these.
nextNumber :: IO Int
nextNumber = action (\token input state -> Outcome (token + 0x100000000) input state (shiftRight token 32))

unread :: Source -> Int -> Input -> String
{-# NOINLINE unread #-}
unread source token input | hasBinary Reading token = atNextByte source token input bytewise
  where
    bytewise number bytes at
      | bytesLength bytes == 0 = []
      | otherwise = unsafeChr (indexByte bytes at) : atNextByte source token (Undecoded number bytes (at + 1)) bytewise
unread source token Untouched = decodeChunks source (firstChunk token)
unread source _ (Undecoded number bytes at) = decodeFrom source number bytes at
unread _ _ Taken = taken

taken :: a
{-# NOINLINE taken #-}
taken = error "standard input has already been taken by getContents, or a file by hGetContents or hClose"

-- | Gives the function the place of the next byte. Its chunk is empty if there is none.
atNextByte :: Source -> Int -> Input -> (Int -> Bytes -> Int -> r) -> r
{-# INLINE atNextByte #-}
atNextByte source token input found = case input of
  Undecoded number bytes at
    | at < bytesLength bytes || bytesLength bytes == 0 -> found number bytes at
    | otherwise -> start (number + 1)
  Untouched -> start (firstChunk token)
  Taken -> taken
  where
    start number = let !bytes = source number in found number bytes 0

nextChar :: Source -> Int -> Int -> Bytes -> Int -> (Char -> Int -> Bytes -> Int -> r) -> r
{-# INLINE nextChar #-}
nextChar source token number bytes at found
  | indexByte bytes at < 128 || hasBinary Reading token = found (unsafeChr (indexByte bytes at)) number bytes (at + 1)
  | otherwise = inputChar source number bytes at found

-- | Puts a file's place where the actions find that of the input, and gives what was there.
swapInput :: Input -> IO Input
swapInput other = action (\token input state -> Outcome token other state input)

getContents, getLine :: IO String
getContents = contentsFrom inputChunk
getLine = lineFrom inputChunk

getChar :: IO Char
getChar = charFrom inputChunk

isEOF :: IO Bool
isEOF = isEndOf inputChunk

contentsFrom :: Source -> IO String
{-# INLINE contentsFrom #-}
contentsFrom source = action $ \token input state -> case input of
  Taken -> taken
  _ -> Outcome token Taken state (unread source token input)

charFrom :: Source -> IO Char
{-# INLINE charFrom #-}
charFrom source = action $ \token input state -> atNextByte source token input $ \number bytes at ->
  if bytesLength bytes == 0
    then error "Prelude.getChar: end of file"
    else nextChar source token number bytes at (\ !c n current end -> Outcome token (Undecoded n current end) state c)

lineFrom :: Source -> IO String
{-# INLINE lineFrom #-}
lineFrom source = action $ \token input state ->
  let collect line place = atNextByte source token place $ \number bytes at ->
        if bytesLength bytes == 0
          then if null line then error "Prelude.getLine: end of file" else finish line (Undecoded number bytes at)
          else nextChar source token number bytes at $ \ !c n current end ->
            if c == '\n' then finish line (Undecoded n current end) else collect (c : line) (Undecoded n current end)
      finish line place = Outcome token place state (reverse line)
   in collect [] input

interact :: (String -> String) -> IO ()
interact respond = getContents >>= \text -> putStr (respond text)

readIO :: Read a => String -> IO a
readIO text = either (\problem -> fail ("Prelude.readIO: " ++ problem)) pure (parseWhole text)

readLn :: Read a => IO a
readLn = getLine >>= readIO

isEndOf :: Source -> IO Bool
{-# INLINE isEndOf #-}
isEndOf source = action $ \token input state -> atNextByte source token input $ \number bytes at ->
  let !ended = bytesLength bytes == 0 in Outcome token (Undecoded number bytes at) state ended

-- | The number of an attached file's first chunk. As with 'firstChunk', it is no constant.
fileChunks :: FilePath -> IO Int
{-# NOINLINE fileChunks #-}
fileChunks path = action $ \token input state -> case fileNumber (packPath path) of
  0 -> error ("readFile: " ++ path ++ " is not attached to the job: give it with --file")
  number -> let !first = shiftLeft number 32 + firstChunk token in Outcome token input state first

readFile :: FilePath -> IO String
readFile path = fmap (decodeChunks fileChunk) (fileChunks path)
