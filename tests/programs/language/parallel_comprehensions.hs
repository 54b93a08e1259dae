{-# LANGUAGE ExplicitForAll, ParallelListComp, RecordWildCards, UnicodeSyntax, ViewPatterns #-}

data Point = Point {px, py ∷ Int}

numbered ∷ ∀ a. Show a ⇒ [a] → [String]
numbered xs = [show i ++ show x | x ← xs | i ← [0 ∷ Int ..]]

fibs :: [Int]
fibs = 0 : 1 : [a + b | a <- fibs | b <- tail fibs]

main :: IO ()
main = do
  print (numbered "ab", take 10 fibs)
  print [(a, b, c, d) | a <- [1 .. 9], odd a, let b = a * a | Just c <- [Just 'x', Nothing, Just 'y'] | d <- "pqr"]
  -- A branch sees the outer variable, not its neighbour's.
  let x = 100
  print [(x, y) | x <- [1, 2] | y <- [x, x + 1]]
  print [px + py + n + q + r | Point {..} <- [Point 1 2, Point 3 4] | (length -> n) <- ["a", "bc"], let (q, r) = divMod n 2]
  print ([() | True | _ <- "ab"], [z | z <- [] :: [Int] | _ <- undefined], length [a | a <- [undefined] | _ <- [undefined]])
