-- Argument: ROUNDS. In each it writes another MB of noise to the same file.
import Control.Monad (forM_)
import Data.Bits (shiftR)
import qualified Data.ByteString as B
import System.Environment (getArgs)

noise :: Int -> B.ByteString
noise = fst . B.unfoldrN 1000000 (\x -> Just (fromIntegral (x `shiftR` 56), x * 6364136223846793005 + 1))

main :: IO ()
main = do
  [rounds] <- map read <$> getArgs
  forM_ [1 .. rounds] (B.writeFile "latest" . noise)
