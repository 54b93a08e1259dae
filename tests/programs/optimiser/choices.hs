{-# LANGUAGE BangPatterns #-}
-- Work on a choice among constants is shared, and the start of a list is kept. Neither changes what is evaluated.
import Control.Monad
import Data.List

data Mode = Fast | Normal | Deep deriving (Eq, Enum)

hit :: Int -> Bool
hit x = x * x `mod` 101 == 5

budget :: Mode -> [Int]
budget Fast = [1 .. 60]
budget Normal = [50 .. 200]
budget Deep = error "too deep"

firstAbove :: Int -> [Int] -> Int
firstAbove 0 _ = 0
firstAbove n xs = head (filter (> n) xs)

-- The choice is never needed in these.
unread, unreadTail :: Mode -> String
unread mode = show (firstAbove 0 (budget mode)) ++ show (length (take 0 (filter hit (budget mode))))
unreadTail mode = take 2 (show (sum [1 .. 100 :: Int]) ++ show (maximum (budget mode)))

pair, both, shared, guarded :: Int -> String
pair k = case bounds of (low, high) -> unwords (map show (filter hit [low .. high])) ++ show (low + k)
  where bounds = if odd k then (1, 100) else (50, 300)
both k = show (length (filter hit [low .. high]), low)
  where low = if odd k then 1 else 200
        !high = if k > 2 then 900 else 400
shared k | null found = "none" | otherwise = show (head found + k, length found, sum table)
  where found = filter hit table
        table = case k of { 1 -> sort [9, 8, 7]; 2 -> reverse [1 .. 150]; _ -> nub [45, 56, 45] }
guarded k = maybe "none" show (find hit (range k))
  where range j | j < 2, odd j = [1 .. top] | j == 3 = [] | otherwise = [top .. 2 * top]
        top = 10 ^ 2

nested :: Int -> [Int]
nested n = [sum (filter hit [1 .. if odd i then n else if i > 2 then 2 * n else 7]) | i <- [1 .. 4]]

-- These lists end just before, at and after the most items that are kept.
lastOf :: Int -> [(Int, Int)]
lastOf n = [last (zip [k ..] (filter odd [1 .. 2 * n])) | k <- [0, 1]]

main :: IO ()
main = do
  zero <- length <$> getContents
  forM_ [toEnum zero, Deep, undefined] $ \mode -> putStrLn (unread mode ++ unreadTail mode)
  forM_ [zero + 1 .. 4] $ \k -> putStrLn (unwords [f k | f <- [pair, both, shared, guarded]])
  print (map nested [zero + 50, 120])
  print (concatMap lastOf [zero + 262143 .. 262145])
  print [zip [1 .. k] (filter (\x -> 6 `div` (4 - x) > zero) [1 ..]) | k <- [1 .. 3 :: Int]]
  replicateM_ 2 (forM_ (filter hit [zero .. 100]) print)
