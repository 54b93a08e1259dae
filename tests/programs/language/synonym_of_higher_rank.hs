-- A synonym's argument takes a polymorphic one.
{-# LANGUAGE PatternSynonyms, ViewPatterns, RankNTypes #-}
data T = T ((forall a. a -> a) -> Int)
pattern P f <- T f
pattern Q f n <- (T f, n)
main = case T (\g -> g 1) of { P f -> print (f id) } >> case (T (\g -> g 2), 1) of Q f n -> print (f id + n)
