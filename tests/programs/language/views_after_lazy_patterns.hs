{-# LANGUAGE ViewPatterns #-}

-- A view may use the variables of a lazy pattern before it.
f :: (Int -> Int, Int) -> Int -> Int
f ~(g, _) (g -> 0) = 100
f ~(g, k) (g -> y) = y + k

nested :: (Int, Int) -> [Int] -> [Int]
nested ~(a, b) (const [] -> []) | a > 0 = [b]
nested ~(a, _) ~(drop (negate a) -> rest) = rest

unused :: (Int, Int) -> Int -> Int
unused ~(a, _) (const 1 . (+ a) -> y) = y

main :: IO ()
main = print (f ((+ 1), 2) 3, f (id, undefined) 0, nested (1, 2) [], nested (-1, 2) [5, 6], unused undefined 0)
