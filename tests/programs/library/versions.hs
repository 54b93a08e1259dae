import Data.Eq (Eq (..))
import Data.Tree
import Data.Version
import Text.ParserCombinators.ReadP (readP_to_S)
import Text.Show

main :: IO ()
main = do
  putStrLn (showListWith shows [1, 2 :: Int] (showListWith showString [] "!"))
  print (showVersion (Version [1, 2] ["beta"]), makeVersion [1, 10] > makeVersion [1, 9], Version [1] ["a", "b"] == Version [1] ["b", "a"])
  print (readP_to_S parseVersion "4.15-rc1 ", versionBranch (makeVersion [3]), versionTags (makeVersion [3]))
  let grow n = (n, [k | k <- [2 * n, 2 * n + 1], k < 10]) <$ putStr (show n)
  unfoldForestM_BF grow [2, 3 :: Int] >>= print
  unfoldTreeM_BF grow 1 >>= putStr . drawTree . fmap show
