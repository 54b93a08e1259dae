-- A sequence is built only where it is read.
import qualified Data.Sequence as S

main :: IO ()
main = do
  let n = 10000000000
      side = S.fromFunction 100000 id
      vast = S.fromFunction n id
  mapM_ (\xs -> print (length xs, S.index xs 7654321098))
    [ vast, fmap (+) side <*> side, fmap succ (S.replicate n 3), S.cycleTaking n side, S.mapWithIndex (+) vast
    , S.reverse vast, S.zipWith (+) vast vast, side *> side, fmap length (S.tails vast), S.intersperse 0 vast ]
