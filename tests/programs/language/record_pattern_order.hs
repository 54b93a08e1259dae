{-# LANGUAGE ExistentialQuantification, NamedFieldPuns, RecordWildCards, ViewPatterns #-}

-- A record pattern's fields are scoped and matched as they are written.
data Cell = Cell {best :: Maybe Int, solved :: Bool} | Blank

data Page = Page {items :: [Int], width :: !Int, shown :: Int}

data Counter = forall s. Counter {state :: s, render :: s -> String}

score :: Cell -> Int
score Cell {solved = True, best = Just n} = n
score Blank = -1
score Cell {solved = False} = 0
score Cell {best = Nothing, solved = True} = -2

n :: Int
n = 5

visible :: Page -> [Int]
visible Page {shown = n, items = (take n -> xs), ..} = width : xs

described :: Counter -> String
described Counter {render, state = (render -> text)} = text

main :: IO ()
main = do
  print (map score [Cell (Just 3) True, Cell (error "not solved") False, Blank, Cell Nothing True])
  print (visible (Page [1 .. 9] 80 2))
  putStrLn (described (Counter 'x' show))
  let Page {shown = a, items = b : _} = Page [7] 1 8
  print (a, b, [k | Cell {solved = True, best = Just k} <- [Cell undefined False, Cell (Just 1) True]])
