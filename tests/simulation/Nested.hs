-- Searches within searches, and other long chains of waits. Arguments: KIND SIZE.
import Control.Monad
import Control.Monad.Par
import Control.Parallel (par, pseq)
import Control.Parallel.Search
import Data.Bits
import Data.List (foldl')
import Data.Maybe (isJust)
import qualified Data.Vector.Unboxed as U
import System.Environment (getArgs)

stir :: Int -> Int -> Int
{-# NOINLINE stir #-}
stir work x = foldl' (\h i -> let y = (h + i) * 0x2545F4914F6CDD1D in y `xor` (y `shiftR` 31)) x [1 .. work]

main :: IO ()
main = do
  [kind, given] <- getArgs
  let size = read given :: Int
      -- An odd state is a dead end, and a negative one never ends.
      path moves (level, state)
        | state < 0 = stir maxBound level == 0
        | otherwise = level == size || even state && parAny (path moves) [(level + 1, move state) | move <- moves]
      descent level = parAny (\deeper -> if deeper then stir 2000 level `pseq` descent (level + 1) else level == size && stir 200000 level /= 0) [True, False]
      solvable problem = isJust (minimise (\node -> stir size (problem + node) `mod` 10) (> 0) (const [1, 2]) 0)
      fold 0 = 0
      fold i = let rest = fold (i - 1); own = stir 20000 i in rest `par` own `pseq` own + rest
      block k = U.map (stir 3) (U.enumFromN k 20000)
      handOn k = spawn (pure (block k)) >>= \v -> spawn (U.sum <$> get v) >>= get
  case kind of
    "last" -> print (path [(+ 1), (+ 2)] (0, 0 :: Int))
    "first" -> print (path [(+ 2), (+ 1)] (0, 0))
    "beside endless" -> print (path [(+ 2), const (-1)] (0, 0))
    "descent" -> print (descent 0)
    "minimise" -> print (parAny solvable [10, 20])
    "portfolio" -> print (parAny (\seed -> stir (if seed == 10 then size else maxBound) seed /= 0) [1 .. 10])
    "fold" -> print (fold size)
    -- These drop each block as soon as they can.
    "spawns" -> print . runPar . flip parMapM [1, 2] $ \k -> foldM (\x _ -> spawn (pure (block x)) >>= get >>= \b -> pure $! U.sum b) k [1 .. size]
    "unread spawns" -> print . runPar . flip parMapM [1, 2] $ \k -> foldM (\x _ -> handOn x) k [1 .. size]
    "listed spawns" -> print . runPar . flip parMapM [1, 2] $ \k -> mapM_ handOn [k .. size]
    "forks" -> print . runPar . flip (`foldM` 0) [1 .. size] $ \x _ -> do
      vs <- replicateM 4 new
      zipWithM_ (\k v -> fork (put v (block (x + k)))) [1 ..] vs
      sums <- forM vs (fmap U.sum . get)
      pure $! sum sums
