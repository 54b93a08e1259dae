-- The shortest Golomb ruler. Good ones turn up at once, and the proof takes long. Arguments: MARKS DISPLAY.
import Control.Parallel.Search
import Data.Bits
import System.Environment

data Ruler = Ruler {count :: !Int, end :: !Int, back :: !Integer, used :: !Integer, marks :: [Int]}

display :: String -> Ruler -> String
display "marks" ruler = "\8804 " ++ show (reverse (marks ruler))
display "fails" _ = 'x' : error "no text"
display "endless" _ = cycle "more"
display _ ruler = show (until (< 0) (+ 1) (toInteger (end ruler)))

main :: IO ()
main = do
  [size, way] <- getArgs
  let n = read size
      bound r = let k = n - count r in end r + k * (k + 1) `div` 2
      children r =
        [ Ruler (count r + 1) (end r + gap) (setBit new 0) (used r .|. new) (end r + gap : marks r)
        | gap <- [1 .. 3 * n], let new = back r `shiftL` gap, new .&. used r == 0 ]
  print (reverse . marks <$> minimiseShowing (display way) bound ((== n) . count) children (Ruler 1 0 1 0 [0]))
