{-# LANGUAGE BangPatterns #-}

-- | Programs in C, C++ and the like, compiled to WebAssembly, as pure functions.
--
-- docs/kernels.md has their meaning, and Note [Calls of kernels] the reason for the steps.
module Control.Kernel (Kernel (..), run) where

import Data.ByteString.Char8 ()
import Lazuli.ByteString
import Lazuli.Prim
import Lazuli.Text (packPath)

-- | The name that the job has attached it under, and the most memory that a call may have.
data Kernel = Kernel {name :: String, memoryMiB :: Int} deriving (Eq, Ord, Show)

foreign import prim "KernelStart" kernelStart :: Bytes -> Bytes -> Bytes
foreign import prim "KernelResume" kernelResume :: Bytes -> Bytes -> Bytes

-- | From arguments and standard input, to the exit code and standard output.
run :: Kernel -> [String] -> ByteString -> (Int, ByteString)
{-# NOINLINE run #-}
run (Kernel called memory) arguments (Slice input offset count)
  | any ('\0' `elem`) (called : arguments) = errorWithoutStackTrace "Control.Kernel.run: a name or an argument holds a NUL"
  | otherwise =
      let !text = packPath (concatMap (++ "\0") (called : arguments))
          !order = orderOf memory offset count text
          !first = kernelStart order input
       in finish order input first

orderOf :: Int -> Int -> Int -> Bytes -> Bytes
{-# NOINLINE orderOf #-}
orderOf !memory !offset !count !text =
  let !empty = newBytes (24 + bytesLength text)
      !one = write64 empty 0 memory
      !two = write64 one 1 offset
      !three = write64 two 2 count
   in moveBytes three 24 text 0 (bytesLength text)

finish :: Bytes -> Bytes -> Bytes -> (Int, ByteString)
finish !order !input !result
  | bytesLength result == 0 = let !next = kernelResume order input in finish order input next
  | otherwise = let !code = index64 result 0; !output = Slice result 8 (bytesLength result - 8) in (code, output)
