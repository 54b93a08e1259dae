{-# LANGUAGE BangPatterns #-}
{-# LANGUAGE NoImplicitPrelude #-}

-- | Files that main writes. They are commands in its output, which src/store/output_splitter.h reads and checks.
module Lazuli.Files (File (..), IOMode (..), open, close, within, writeWith, writeFile, appendFile) where

import Lazuli.Base
import Lazuli.IO
import Lazuli.List
import Lazuli.Monad
import Lazuli.Num
import Lazuli.Ord
import Lazuli.Prim
import Lazuli.Text

-- | The word is five ASCII characters that differ from one opening to the next.
data File = File !Int FilePath

data IOMode = ReadMode | WriteMode | AppendMode

-- | Eight bytes: the mark, the letter, the file's word, and the last.
command :: Char -> Int -> Int -> IO ()
{-# INLINE command #-}
command letter name last' = output (emitAscii (mark + shiftLeft (ord letter) 8 + shiftLeft name 16 + shiftLeft last' 56))

mark :: Int
mark = 255

open :: FilePath -> IOMode -> IO File
{-# NOINLINE open #-}
open path mode = nextNumber >>= \number -> case fileNumber (packPath path) of
  0 ->
    let digit place = shiftLeft (48 + andInt (shiftRight number (6 * place)) 63) (8 * place)
        !name = digit 0 + digit 1 + digit 2 + digit 3 + digit 4
        letter = case mode of
          AppendMode -> 'a'
          _ -> 'w'
     in command letter name 0 >> output (emitBytes (packPath (foldr escape [] path))) >> output (emitAscii mark) >> pure (File name path)
  _ -> stop (error (path ++ " is attached to the job, and cannot be written"))
  where
    -- The surrogate stands for the mark's byte, which would end the command.
    escape '\xdcff' rest = '\0' : '\1' : rest
    escape '\0' rest = '\0' : '\0' : rest
    escape c rest
      | isSurrogate c && (c < '\xdc80' || c > '\xdcff') = error "invalid character: a path has a surrogate that stands for no byte"
      | otherwise = c : rest

close :: File -> IO ()
close (File name _) = command 'c' name mark

writingAs :: Bool -> IO () -> IO ()
{-# INLINE writingAs #-}
writingAs binary write = isBinary Writing >>= \before -> setBinary Writing binary >> write >> setBinary Writing before

-- | What the action prints goes to the file, in binary mode or not.
within :: File -> Bool -> IO () -> IO ()
{-# INLINE within #-}
within (File name _) binary write =
  command 's' name mark >> writingAs binary write >> output (emitAscii (mark + shiftLeft (ord 's') 8 + shiftLeft mark 16))

writeWith :: IOMode -> FilePath -> IO () -> IO ()
{-# INLINE writeWith #-}
writeWith mode path write = open path mode >>= \file -> within file False write >> close file

writeFile, appendFile :: FilePath -> String -> IO ()
writeFile path text = writeWith WriteMode path (putStr text)
appendFile path text = writeWith AppendMode path (putStr text)
