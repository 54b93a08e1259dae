-- Bernstein's search for the fewest shift-and-add steps that multiply by a
-- constant, over many random constants. Costs of the smaller constants, which
-- recur, are kept in an infinite lazy trie.
-- Arguments: constants, bits in a constant, bits memoised, seed.
import Control.Parallel.Strategies
import Data.Bits
import Data.List
import System.Environment (getArgs)

data Trie a = Node a (Trie a) (Trie a)

-- | The table of a function on the positive integers, low bits first.
tabulate :: (Int -> a) -> Trie a
tabulate f = go 0 1
  where go low place = Node (f (low + place)) (go low (2 * place)) (go (low + place) (2 * place))

at :: Trie a -> Int -> a
at (Node x l r) n
  | n == 1 = x
  | even n = at l (n `shiftR` 1)
  | otherwise = at r (n `shiftR` 1)

oddPart :: Int -> Int
oddPart n = n `shiftR` countTrailingZeros n

-- | The odd constants from which one addition or subtraction gives n.
sources :: Int -> [Int]
sources n = oddPart (n - 1) : oddPart (n + 1) :
  [n `quot` d | p <- takeWhile (< n) (iterate (* 2) 4), d <- [p - 1, p + 1], n `rem` d == 0]

costs :: Int -> Int -> Int
costs limit = cost
  where
    memo = tabulate (\k -> search (2 * k + 1))
    search n = 1 + minimum (map cost (sources n))
    cost n
      | n == 1 = 0
      | n < limit = at memo (n `shiftR` 1)
      | otherwise = search n

main :: IO ()
main = do
  [count, bits, kept, seed] <- map read <$> getArgs
  let cost = costs (bit kept)
      constants = [((rand seed i `shiftR` 5) .&. (bit bits - 1)) .|. 1 | i <- [1 .. count]]
      results = map cost constants `using` parListChunk 16 rseq
  putStrLn ("histogram " ++ show [(head g, length g) | g <- group (sort results)])
  putStrLn ("hardest " ++ show (maximum (zip results constants)))

-- | A stateless hash: the i-th non-negative random number of a seed.
rand :: Int -> Int -> Int
rand seed i = fromIntegral (c `shiftR` 2)
  where
    a = fromIntegral (seed * 1000003 + i + 1) * 0x9e3779b97f4a7c15 :: Word
    b = (a `xor` (a `shiftR` 30)) * 0xbf58476d1ce4e5b9
    c = (b `xor` (b `shiftR` 27)) * 0x94d049bb133111eb
