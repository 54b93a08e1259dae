{-# LANGUAGE LambdaCase, TemplateHaskell #-}

-- For GHC alone: describes a name in the form of `lazuli-compile --list-library`.
module Describe (describe) where

import Data.List (intercalate)
import Data.Maybe (fromMaybe)
import Language.Haskell.TH

describe :: [(String, String)] -> Q [Dec]
describe names = [] <$ mapM_ (\(owner, name) -> line owner name >>= runIO . putStrLn) names
  where
    line owner name = intercalate "\t" . ([owner, name] ++) <$> (lookupValueName (owner ++ "." ++ name) >>= facts)
    facts Nothing = pure ["-", "not exported"]
    facts (Just name) = do
      Fixity precedence side <- fromMaybe defaultFixity <$> reifyFixity name
      declared <- reifyType name >>= expand []
      pure [last (show side) : show precedence, outermost declared]

-- Applies a type to arguments, without synonyms or kinds.
expand :: [Type] -> Type -> Q Type
expand arguments = \case
  AppT (AppT MulArrowT _) a -> expand arguments (AppT ArrowT a)
  AppT f a -> expand [] a >>= \argument -> expand (argument : arguments) f
  SigT t _ -> expand arguments t
  AppKindT t _ -> expand arguments t
  ForallT variables context t -> ForallT variables <$> mapM (expand []) context <*> expand [] t
  ConT name -> reify name >>= \case
    TyConI (TySynD _ parameters body) ->
      expand (drop (length parameters) arguments) (substitute (zip (map nameOf parameters) arguments) body)
    _ -> pure (foldl AppT (ConT name) arguments)
  other -> pure (foldl AppT other arguments)

substitute :: [(Name, Type)] -> Type -> Type
substitute table = \case
  VarT name -> fromMaybe (VarT name) (lookup name table)
  AppT f a -> AppT (substitute table f) (substitute table a)
  SigT t _ -> substitute table t
  other -> other

nameOf :: TyVarBndr flag -> Name
nameOf (PlainTV name _) = name
nameOf (KindedTV name _ _) = name

outermost :: Type -> String
outermost (ForallT _ context t) = concatMap ((++ " => ") . shown 0) context ++ outermost t
outermost t = shown 0 t

shown :: Int -> Type -> String
shown place = go []
  where
    go arguments (AppT f a) = go (a : arguments) f
    go [a, b] ArrowT = within 0 (shown 1 a ++ " -> " ++ shown 0 b)
    go [a] ListT = "[" ++ shown 0 a ++ "]"
    go arguments (TupleT n) | length arguments == n = "(" ++ intercalate ", " (map (shown 0) arguments) ++ ")"
    go _ whole@(ForallT variables _ _) =
      within 0 ("forall " ++ unwords (map (nameBase . nameOf) variables) ++ ". " ++ outermost whole)
    go [] (ConT name) = nameBase name
    go [] (VarT name) = nameBase name
    go [] other = pprint other
    go arguments other = within 1 (unwords (go [] other : map (shown 2) arguments))
    within most text = if place > most then "(" ++ text ++ ")" else text
