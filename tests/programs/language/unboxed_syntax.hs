{-# LANGUAGE MagicHash, UnboxedTuples #-}
import GHC.Exts (Int (..), Word (..), uncheckedShiftL#, uncheckedShiftRL#)

halves :: Word -> Int -> (# Word, Word #)
halves (W# x#) (I# n) = (# W# (uncheckedShiftRL# x# n), W# (uncheckedShiftL# x# n) #)

main :: IO ()
main = case halves 40 2 of (# down, up #) -> print (down, up)
