{-# LANGUAGE Strict #-}

-- Under Strict, parentheses round a lazy pattern make no difference.
orElse :: Maybe a -> a -> a
orElse (Just x) (~fallback) = x
orElse Nothing fallback = fallback

main :: IO ()
main = do
  print (Just (1 :: Int) `orElse` error "not needed")
  print ((\((~x)) -> 'a') undefined, let (~y) = undefined in 'b', case undefined of (~z) -> 'c')
  (~w) <- return undefined
  putStrLn "done"
