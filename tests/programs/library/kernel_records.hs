import Control.Kernel
import qualified Data.ByteString as B

-- No kernel is attached, so the call must stay lazy.
main :: IO ()
main = do
  let solver = Kernel {name = "sat", memoryMiB = 64}
  print (solver, name solver, memoryMiB solver, solver < solver {memoryMiB = 65})
  print (length [run solver [] B.empty])
