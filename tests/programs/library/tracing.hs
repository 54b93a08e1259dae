import Debug.Trace

main :: IO ()
main = do
  print (trace "a" (traceShow 'b' (traceShowId (3 :: Int))), traceId "d")
  print (traceM "e" >> traceShowM True >> Just 'f')
