// The shape of optimised code, which a program's output cannot show. Every pass's result is also checked.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "base/error.h"
#include "compiler/pipeline.h"
#include "core/check.h"
#include "core/optimise.h"
#include "core/print.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {
namespace {

using testing::HasSubstr;
using testing::Not;

std::unique_ptr<Program> compile(const std::string& text) {
  return compiler::to_core(
      {.main = {"Test.hs", text}},
      {.after_core_step = [](std::string_view, const Program& program) { check(program); }});
}

size_t count_nodes(const Expr* expr, const std::function<bool(const Expr*)>& matches) {
  size_t found = 0;
  for_each_node(expr, [&](const Expr* node) { found += matches(node) ? 1 : 0; });
  return found;
}

size_t count_calls(const Expr* expr, std::string_view name) {
  return count_nodes(expr, [&](const Expr* node) {
    return node->kind == Kind::App && head_of(node)->name.starts_with(name);
  });
}

size_t loops_that_call(const Expr* expr, std::string_view name) {
  return count_nodes(expr, [&](const Expr* node) {
    return node->kind == Kind::LetRec && count_calls(node->bindings[0].value, name) > 0;
  });
}

// A program around the definition of `f`, which stays a function of its own and is called on unknown
// arguments.
class Subject {
 public:
  explicit Subject(const std::string& definitions, const std::string& call = "f n")
      : program_(compile("import Control.Monad\nimport Control.Parallel\nimport "
                         "Control.Parallel.Strategies\nimport Data.List\n{-# NOINLINE f #-}\n" +
                         definitions + "\nmain = interact (concatMap (\\c -> let n = fromEnum c in show (" +
                         call + ")))\n")) {
    for (const auto& [var, value] : program_->globals) {
      if (var->name.starts_with("Main.f") && var->name.rfind('.') == 4) worker_ = value;
    }
    if (worker_ == nullptr) throw Error("there is no f in:\n{}", to_text(*program_));
  }

  [[nodiscard]] std::string text() const { return to_text(*worker_); }
  [[nodiscard]] const Program& program() const { return *program_; }

  [[nodiscard]] std::vector<Rep> parameters() const {
    std::vector<Rep> reps;
    for (const Var* param : worker_->params) reps.push_back(param->rep);
    return reps;
  }

  [[nodiscard]] const Expr* code() const { return worker_; }

  // Thunks, closures and constructors with fields. A function that is only called needs no closure.
  [[nodiscard]] size_t allocations() const {
    return count_nodes(worker_, [](const Expr* node) {
      if (node->kind == Kind::Con) return !is_atom(node);
      return is_let(node) && node->bindings[0].var->usage.fewest_args == 0;
    });
  }

  [[nodiscard]] size_t calls_of(std::string_view name) const { return count_calls(worker_, name); }

 private:
  std::unique_ptr<Program> program_;
  const Expr* worker_ = nullptr;
};

class AllocatesNothing : public testing::TestWithParam<const char*> {};

TEST_P(AllocatesNothing, AndTakesItsArgumentUnboxed) {
  const Subject subject(std::string("f :: Int -> Int\n") + GetParam());
  EXPECT_EQ(subject.allocations(), 0U) << subject.text();
  EXPECT_THAT(subject.parameters(), testing::ElementsAre(Rep::Word));
}

INSTANTIATE_TEST_SUITE_P(
    Loops, AllocatesNothing,
    testing::Values(
        "f n = sum [x * y | x <- [1 .. n], odd x, y <- [x .. n]]",
        "f n = foldl (\\a x -> a * 3 + x) 0 (takeWhile (< n) (iterate (* 2) 1))",
        "f n = length (filter even (map (+ n) ([1 .. n] ++ [n .. 99])))",
        "f n = maybe 0 minimum (mapM (\\(a, b) -> if a * b `mod` 7 == a `div` 3 then Nothing else Just $! a "
        "* a + b) [(n, 1), (2, n), (n, n)])",
        "f n = fromEnum (and [any (== x) [1 .. n] | x <- [2 .. n * n]])",
        "f n = uncurry (+) (foldl' (\\(a, b) x -> a `seq` b `seq` (a + x, b * x)) (0, 1) [1 .. n])",
        "f n = sum (dropWhile (< n) (map (* 3) [1 .. n]))", "f n = sum [a * b | (a, b) <- [(1, n), (n, 2)]]",
        "f n = length (do { x <- [1 .. n]; guard (x > 3); Just y <- [mfilter odd (Just x)]; return y })",
        "f n = if n < 2 then n else f (n - 1) + f (n - 2)",
        "f n = go (+ 1) n where go g k = if k <= 0 then 0 else g (go g (k - 1))",
        "f n = sum (evens n) + sum (evens (n + 9)) where evens k = [x | x <- [1 .. k], even x]"));

TEST(Optimise, AFoldCopiesNoFunctionThatIsMarkedNoInline) {
  const Subject subject(R"({-# NOINLINE step #-}
step :: Int -> Int -> Int
step x r = x * 7777 + r * r + (x - r) * (x + 3) * (r - 5) + x * x * x - r * (x + 9) * (r + 11)
f :: Int -> Int
f n = foldr step 0 [n, n + 1, n + 2] + foldr step 1 (if n > 3 then [1 .. n] else [n .. 9]))");
  EXPECT_THAT(subject.text(), Not(HasSubstr("7777")));
}

TEST(Optimise, DropWhileSharesTheRestOfAStoredList) {
  const Subject subject("f :: [Int] -> [Int]\nf xs = dropWhile (< 9) xs", "f [n .. 99]");
  EXPECT_EQ(subject.allocations(), 0U) << subject.text();
}

TEST(Optimise, OnlyTheParallelSideOfACutOffMakesThunks) {
  const Subject subject(R"(f :: Int -> Int
f n | n < 2 = n
    | n > 20 = left `par` (right `pseq` left + right)
    | otherwise = left + right
  where left = f (n - 1) * f (n `div` 3) + f (n `div` 5)
        right = f (n - 2) * f (n `div` 4) + f (n `div` 6))");
  const Expr* cut_off = nullptr;
  for_each_node(subject.code(), [&](const Expr* node) {
    if (node->alts.size() > 1 && count_nodes(node, is_barrier) > 0) cut_off = node;
  });
  ASSERT_NE(cut_off, nullptr) << subject.text();
  EXPECT_EQ(count_nodes(subject.code(), is_let), count_nodes(cut_off, is_let)) << subject.text();
  for (const Alt& side : cut_off->alts)
    EXPECT_EQ(count_nodes(side.body, is_let) > 0, count_nodes(side.body, is_barrier) > 0) << subject.text();
}

class CutOff : public testing::TestWithParam<const char*> {};

TEST_P(CutOff, MakesNoListOnItsSequentialSide) {
  const Subject subject(std::string("f :: Int -> Int\nf n | n < 2 = 1\n    ") + GetParam() +
                        "\n  where below = [f (n - k) | k <- [1 .. n], k * k `rem` n /= 1]");
  const Expr* cut_off = nullptr;
  const auto sparks = [](const Expr* expr) { return count_nodes(expr, may_spark) > 0; };
  for_each_node(subject.code(), [&](const Expr* node) {
    if (cut_off == nullptr && node->body != nullptr && node->body->args.size() == 2 &&
        node->body->args[0]->word == 20)
      cut_off = node;
  });
  ASSERT_NE(cut_off, nullptr) << subject.text();
  const auto is_cell = [&](const Expr* node) {
    return node->kind == Kind::Con && node->constructor == subject.program().cons;
  };
  EXPECT_EQ(count_nodes(subject.code(), is_cell), count_nodes(cut_off, is_cell)) << subject.text();
  for (const Alt& side : cut_off->alts)
    EXPECT_EQ(count_nodes(side.body, is_cell) > 0, sparks(side.body)) << subject.text();
}

INSTANTIATE_TEST_SUITE_P(
    Optimise, CutOff,
    testing::Values("| n > 20 = sum (below `using` parList rseq) | otherwise = sum below",
                    "| n > 20 = sum (withStrategy (parList rdeepseq) below) | otherwise = sum below",
                    "| otherwise = sum (below `using` if n > 20 then parList rseq else r0)"));

TEST(Optimise, AnArgumentThatOnlyAnEarlyExitLeavesIsNoThunk) {
  const Subject subject(R"(f :: Int -> Int
f n = go (product [1 .. n]) n
  where go :: Int -> Int -> Int
        go _ 0 = 0
        go x k = if even x then go (sum [1 .. x `rem` 9]) (k - 1) else k + go (product [x .. k]) (k - 1))");
  EXPECT_EQ(subject.allocations(), 0U) << subject.text();
}

TEST(Optimise, NorIsAnInvariantThatEachRoundOfALoopNeeds) {
  const Subject subject(R"(f :: Int -> [Int] -> Int
f n xs = sum [x * step | x <- xs] where step = product [1 .. n])",
                        "f n (replicate n 1)");
  EXPECT_EQ(subject.allocations(), 0U) << subject.text();
}

TEST(Optimise, ReturnsANestedProductInRegisters) {
  const Subject subject(
      "f :: Int -> (Int, Int)\nf 0 = (0, 1)\nf n = case f (n - 1) of (a, b) -> let c = a + b in b `seq` c "
      "`seq` (b, c)");
  EXPECT_EQ(subject.allocations(), 0U) << subject.text();
}

TEST(Optimise, TurnsAStateMonadIntoALoop) {
  const Subject subject(R"(
newtype S a = S (Int -> (a, Int))
instance Functor S where fmap = liftM
instance Applicative S where { pure a = S (\s -> (a, s)); (<*>) = ap }
instance Monad S where S m >>= k = S (\s -> case m s of (a, t) -> let S next = k a in next t)
f :: Int -> Int
f n = let S m = forM_ [1 .. n] (\i -> S (\s -> s `seq` ((), s + i))) in snd (m 0))");
  EXPECT_EQ(subject.allocations(), 0U) << subject.text();
}

TEST(Optimise, DropsAnUnusedParameter) {
  const Subject subject("f :: [Int] -> Int -> Int\nf xs n = if n <= 0 then 0 else 1 + f (n : xs) (n - 1)",
                        "f [n] n");
  EXPECT_THAT(subject.parameters(), testing::ElementsAre(Rep::Word));
}

TEST(Optimise, KeepsALazyParameterBoxed) {
  const Subject subject("f :: Int -> Int -> Int\nf a b = if a > 0 then b + 1 else 0", "f n (div 1 n)");
  EXPECT_THAT(subject.parameters(), testing::ElementsAre(Rep::Word, Rep::Pointer));
}

TEST(Optimise, UnboxesALazyParameterThatEveryCallHasReady) {
  const Subject subject(
      "f :: Int -> Int -> Int\nf a b | a == 9 = b | a <= 0 = 0 | otherwise = 1 + f (a - 1) (b + 2)", "f n 0");
  EXPECT_THAT(subject.parameters(), testing::ElementsAre(Rep::Word, Rep::Word));
}

constexpr const char* kSlow =
    "{-# NOINLINE slow #-}\nslow :: Int -> Int\nslow k = if k < 2 then k else slow (k - 1) + 1\n";

TEST(Optimise, SparksAThunkBeforeItEvaluatesAnything) {
  const Subject subject(std::string(kSlow) +
                        "f n = let { a = slow n; b = slow (n + 1) } in a `par` (b `pseq` a + b)");
  EXPECT_EQ(subject.calls_of("Main.slow"), 2U);
  EXPECT_THAT(subject.text(),
              testing::ContainsRegex("let a_[0-9]+ =(.|\n)*slow(.|\n)*%Spark a_(.|\n)*slow(.|\n)*case a_"));
}

TEST(Optimise, ComputesARepeatedTestOnce) {
  const Subject subject(std::string(kSlow) + "f n = if slow n > 5 then slow n else 0");
  EXPECT_EQ(subject.calls_of("Main.slow"), 1U) << subject.text();
}

TEST(Optimise, FloatsAnInvariantOutOfItsFunction) {
  const Subject subject(std::string(kSlow) + "f n = n + limit where limit = slow 1000");
  EXPECT_EQ(subject.calls_of("Main.slow"), 0U) << subject.text();
}

TEST(Optimise, FloatsACostlyListThatGhcWouldNotFuse) {
  const Subject indexed(std::string(kSlow) + "f n = map slow [1 ..] !! n");
  EXPECT_EQ(indexed.calls_of("Main.slow"), 0U) << indexed.text();
  const Subject sorted(std::string(kSlow) + "f n = length (takeWhile (< n) (sortOn slow [1 .. 99]))");
  EXPECT_EQ(sorted.allocations(), 0U) << sorted.text();
}

TEST(Optimise, FusesALargeConsumerWithTheListOfEachBranch) {
  const Subject subject(
      "f :: Int -> Int\nf n = sum [y | x <- if n > 0 then [0 .. n] else [0, -1 .. n], y <- [x * x .. x + n], "
      "odd y]");
  EXPECT_EQ(subject.allocations(), 0U) << subject.text();
}

TEST(Optimise, SpecialisesASearchForARecordOfFunctions) {
  const Subject subject(R"(
data Problem = Problem {next :: Int -> [Int], goal :: Int -> Bool}
count :: Problem -> Int -> Int
count p s = if goal p s then 1 else sum (map (count p) (next p s))
f :: Int -> Int
f n = count (Problem (\s -> [0 .. s - 1]) (== 0)) n + count (Problem (\s -> [s + 1 .. n]) (== n)) 0)");
  EXPECT_EQ(subject.allocations(), 0U) << subject.text();
}

TEST(Optimise, ReturnsAMaybeInRegistersAndKeepsItsTailCalls) {
  const Subject subject(
      "f :: Int -> Maybe Int\nf n | n < 0 = Nothing | n < 9 = Just n | odd n = f (n - 2) | otherwise = f (n "
      "- 1) >>= f");
  EXPECT_EQ(subject.allocations(), 0U) << subject.text();
  EXPECT_EQ(
      count_nodes(subject.code(),
                  [](const Expr* node) { return node->kind == Kind::Case && node->body->kind == Kind::App; }),
      1U)
      << subject.text();
}

TEST(Optimise, FloatsAnInvariantThatInliningShows) {
  const Subject subject(std::string(kSlow) + "score k x = x * slow k\nf n = sum (map (score n) [1 .. n])");
  EXPECT_EQ(loops_that_call(subject.code(), "Main.slow"), 0U) << subject.text();
}

TEST(Optimise, FloatsAnInvariantThatAFunctionOfTwoArgumentsHides) {
  const Subject subject(
      std::string(kSlow) +
      "g x t = if x < 0 then x `div` 3 + x `mod` 7 else (x * slow t + x `mod` 17 + x `div` 5) `mod` 9\n"
      "f :: Int -> Int\nf n = sum (map (flip g n) [1 .. n]) + g 4 (n + 1)");
  EXPECT_GT(count_calls(subject.code(), "Main.slow"), 0) << subject.text();
  EXPECT_EQ(loops_that_call(subject.code(), "Main.slow"), 0) << subject.text();
}

TEST(Optimise, FloatsAConstantThatUnboxingShows) {
  const Subject subject(std::string(kSlow) +
                        "f :: Int -> Int\nf n = slow (if n < 0 then 2000000 else 1000000)");
  EXPECT_EQ(count_calls(subject.code(), "Main.slow"), 0) << subject.text();
}

TEST(Optimise, MakesNoThunkForTheLastCallOfALoop) {
  const Subject subject(
      std::string(kSlow) +
      "f :: Int -> Int\nf n = go n where go k = if k < 9 then slow n else if k == 50 then 0 else go (k - 7)");
  EXPECT_EQ(subject.allocations(), 0U) << subject.text();
}

TEST(Optimise, DoesNotRemakeAListThatASparkEvaluates) {
  const auto computes_and_keeps_nothing = [](const Expr* loop) {
    const auto is_step = [](const Expr* node) {
      return node->kind == Kind::Prim && node->primitive == Primitive::Add;
    };
    const auto is_cell = [](const Expr* node) { return node->kind == Kind::Con && node->args.size() == 2; };
    return loop->kind == Kind::LetRec && count_nodes(loop->bindings[0].value, is_step) > 0 &&
           count_nodes(loop->bindings[0].value, is_cell) == 0;
  };
  for (const char* list : {"[n * k `mod` 1001 | k <- [1 .. n]]", "[n * k | k <- [1 .. 100000]]"}) {
    const Subject subject(fmt::format("f :: Int -> [Int]\nf n = {} `using` rdeepseq", list));
    EXPECT_EQ(count_nodes(subject.code(), computes_and_keeps_nothing), 0) << subject.text();
  }
}

TEST(Optimise, KeepsPrintfAndReadSmall) {
  const auto program = compile("import Text.Printf\nmain = readLn >>= \\n -> printf \"%5d\" (n :: Int)");
  size_t nodes = 0;
  for (const Binding& global : program->globals)
    nodes += count_nodes(global.value, [](const Expr*) { return true; });
  EXPECT_LT(nodes, 10000) << "optimised for speed, they have twice as many";
}

constexpr const char* kStateLoop = R"(
newtype S a = S {run :: Int -> (a, Int)}
instance Functor S where fmap = liftM
instance Applicative S where { pure x = S (\s -> (x, s)); (<*>) = ap; a *> b = a >>= const b }
instance Monad S where m >>= k = S (\s -> case run m s of (x, t) -> run (k x) t)
loop :: Int -> S ()
{-# INLINE loop #-}
loop n = forM_ [1 .. n] (\x -> when (slow x > 9) (S (\s -> s `seq` ((), s + x))))
)";

TEST(Optimise, MakesALoopOfAStateActionThatRunsOnce) {
  const Subject subject(std::string(kSlow) + kStateLoop + "f :: Int -> Int\nf n = snd (run (loop n) 0)");
  EXPECT_EQ(subject.allocations(), 0U) << subject.text();
}

TEST(Optimise, SharesTheWorkOfAStateActionThatRunsTwice) {
  const Subject subject(std::string(kSlow) + kStateLoop +
                        "f n = let act = loop n in map (snd . run act) [1 .. n]");
  const auto takes_state_and_works = [](const Expr* node) {
    return node->kind == Kind::Lam && node->params.size() > 1 && count_calls(node, "Main.slow") > 0;
  };
  EXPECT_GT(subject.calls_of("Main.slow"), 0U);
  EXPECT_EQ(count_nodes(subject.code(), takes_state_and_works), 0U) << subject.text();
}

TEST(Optimise, DoesNotMoveWorkIntoAnActionThatIsRepeated) {
  const auto program = compile("import Control.Monad\n" + std::string(kSlow) +
                               "main = readLn >>= \\n -> let k = slow n in replicateM_ n (print k)");
  for (const Binding& global : program->globals) EXPECT_EQ(loops_that_call(global.value, "Main.slow"), 0U);
}

TEST(Optimise, DoesNotMoveWorkIntoAFunctionThatIsCalledTwice) {
  const Subject subject(std::string(kSlow) + "f n = let k = slow n in \\x -> x + k", "map (f n) [1 .. n]");
  EXPECT_EQ(subject.parameters().size(), 1U) << subject.text();
}

TEST(Optimise, MovesAStreamThatOnlyMainWalksIntoMain) {
  const auto program =
      compile("xs = 1 : map (+ 1) xs :: [Int]\nmain = interact (\\s -> show (xs !! length s, xs !! 9))");
  for (const Binding& global : program->globals) EXPECT_THAT(global.var->name, Not(HasSubstr("Main.xs")));
}

bool is_top_level(const std::string& name, const std::string& text) {
  return std::ranges::any_of(compile(text)->globals,
                             [&](const Binding& global) { return global.var->name == name; });
}

TEST(Optimise, LeavesThePiecesOfAHugeFunctionOutOfMain) {
  std::string text = "main = interact f\n";
  for (int i = 0; i < 300; ++i) text += fmt::format("f \"key{0}\" = \"{0}\"\n", i);
  EXPECT_TRUE(is_top_level("Main.f.piece", text));
}

class MovesAStreamIntoMain : public testing::TestWithParam<const char*> {};

TEST_P(MovesAStreamIntoMain, IfItMayBeReadAfterItsLoops) {
  EXPECT_FALSE(is_top_level("Main.xs", std::string("xs = iterate (+ 1) (1 :: Int)\n") + GetParam()));
}

INSTANTIATE_TEST_SUITE_P(
    Readers, MovesAStreamIntoMain,
    testing::Values("{-# NOINLINE xs #-}\nmain = print (xs !! 9)",
                    "f 0 = xs\nf n = xs !! n : f (n - 1)\nmain = readLn >>= print . sum . take 99 . f",
                    "main = mapM_ (print . (xs !!)) [1 .. 50] >> print (sum (take 99 xs))",
                    "f n = if n < 2 then xs !! n else f (n - 1) + f (n - 2)\nmain = print (f 9, xs !! 99)",
                    "f 0 = print (xs !! 9999999)\nf n = print (xs !! n) >> f (n - 1)\nmain = readLn >>= f"));

TEST(Optimise, KeepsAStreamThatOnlyASearchReadsAtTheTop) {
  EXPECT_TRUE(
      is_top_level("Main.xs",
                   "xs = iterate (+ 1) (1 :: Int)\n"
                   "f n = if n < 2 then xs !! n else f (n - 1) + f (n - 2)\nmain = readLn >>= print . f"));
}

TEST(Optimise, KeepsANoinlineTableAtTheTop) {
  EXPECT_TRUE(is_top_level("Main.t",
                           "import Data.Array\n{-# NOINLINE t #-}\nt = listArray (0, 9 :: Int) ['a' ..]\n"
                           "main = readLn >>= print . (t !)"));
}

TEST(Optimise, PrecomputesAShortConstant) {
  const Subject subject("moves = [(a, b) | a <- [1 .. 3], b <- [a .. 4 :: Int]]\nf n = lookup n moves");
  EXPECT_THAT(to_text(subject.program()), HasSubstr("Main.moves.data = : ((,) (W# 1#) (W# 1#))"));
}

TEST(Optimise, RemakesACheapListForEachConsumer) {
  const Subject subject("f :: Int -> Int\nf n = let ks = [1 .. n] in sum [a * b | a <- ks, b <- ks]");
  EXPECT_EQ(subject.allocations(), 0U) << subject.text();
}

TEST(Optimise, SharesAListThatSkipsItemsOrFields) {
  for (const char* list : {"[k | k <- [1 .. n], k `rem` 99 == 0]", "map fst (g n)"}) {
    const Subject subject(
        std::string("{-# NOINLINE g #-}\ng n = zip [1 .. n] (repeat [n ..])\nf :: Int -> Int\n") +
        "f n = let ks = " + list + " in sum [a * b | a <- ks, b <- ks]");
    EXPECT_THAT(subject.text(), HasSubstr(" : ")) << list;
  }
}

TEST(Optimise, CutsTheInputsOfItemsIntoChunks) {
  const Subject subject(
      "{-# NOINLINE g #-}\ng a b = a * b :: Int\n"
      "f n = [(a, g a b) | a <- [1 .. n], b <- [a .. n]] `using` parListChunk 9 rdeepseq");
  EXPECT_GT(count_nodes(subject.code(),
                        [](const Expr* node) {
                          return node->kind == Kind::Con && node->constructor->name == "Inputs";
                        }),
            0U)
      << subject.text();
}

TEST(Optimise, CutsAHugeDefinitionIntoPiecesOfBoundedSize) {
  std::string text = "main = readLn >>= \\n -> do\n";
  for (int i = 0; i < 400; ++i) text += fmt::format("  print (f (n + {}))\n", i);
  for (int i = 0; i < 2000; ++i) text += fmt::format("f {} = {} :: Int\n", i, i * i);
  const auto program = compile(text + "f n = n");
  for (const auto& [var, value] : program->globals) EXPECT_LT(code_size(value, 3000), 3000U) << var->name;
}

TEST(Optimise, GivesTheSameCodeEveryTime) {
  const std::string definition = "f n = sort [(x `mod` 7, show x) | x <- [1 .. n]]";
  EXPECT_EQ(to_text(Subject(definition).program()), to_text(Subject(definition).program()));
}

size_t total_size(const std::string& text) {
  const auto program = compile(text);
  size_t size = 0;
  for (const Binding& global : program->globals) size += code_size(global.value, SIZE_MAX);
  return size;
}

TEST(Optimise, StopsInliningRecursionThroughAType) {
  EXPECT_LT(
      total_size("data D = D (D -> Int -> Int)\nh d@(D g) n = if n == 0 then 0 else g d (n - 1) + g d 0\n"
                 "main = interact (show . h (D h) . length)"),
      20000U);
}

TEST(Optimise, StopsInliningAChainThatDoubles) {
  std::string text = "main = interact (show . f40 . length)\nf0 :: Int -> Int\nf0 x = x + 1\n";
  for (int i = 1; i <= 40; ++i) {
    text += fmt::format("{{-# INLINE f{0} #-}}\nf{0} x = if x > 99 then f{1} (x - 1) else f{1} (x + 1)\n", i,
                        i - 1);
  }
  EXPECT_LT(total_size(text), 40000U);
}

TEST(Optimise, GivesNoCoreInWhichAPointerPassesForANumber) {
  Program program;
  program.entry = program.new_var("entry");
  program.entry->is_global = true;
  Var* pointer = program.new_var("pointer");
  program.globals = {
      {program.entry, program.lam({pointer}, program.con(program.word_box, {program.ref(pointer)}))}};
  EXPECT_THAT([&] { optimise(program, {.enabled = false}); },
              testing::ThrowsMessage<Error>(HasSubstr("wrong rep")));
}

}  // namespace
}  // namespace lazuli::core
