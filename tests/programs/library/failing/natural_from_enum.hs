-- A Natural that no Int can hold.
import Numeric.Natural

main :: IO ()
main = print (fromEnum (2 ^ 64 - 1 :: Natural))
