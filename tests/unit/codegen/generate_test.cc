// Runs hand-written Core as native code, once normally and once with a collection at almost every safe point.
#include "codegen/generate.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <set>

#include "base/deep_stack.h"
#include "base/file.h"
#include "code/loader.h"
#include "core/optimise.h"
#include "machine/machine.h"
#include "unit/codegen/compile_text.h"

namespace lazuli::codegen {
namespace {

using testing::HasSubstr;

struct Execution {
  std::string result;  // The Int, or the failure's message.
  size_t yields = 0;
  size_t peak_bytes = 0;
  uint64_t sparks = 0;
};

Execution execute(const code::Executable& executable, const machine::Options& options,
                  size_t max_yields = SIZE_MAX) {
  NoInput host;
  machine::Machine machine(options, host);
  const machine::TaskId task =
      machine.spawn(machine.heap().allocate(code::Loader::instance().load(executable)));
  Execution execution;
  while (execution.result.empty() && execution.yields++ < max_yields) {
    const auto [kind, value] = machine.run(task);
    execution.peak_bytes =
        std::max(execution.peak_bytes, machine.stack_bytes() + machine.heap().statistics().live_bytes);
    if (kind == machine::Outcome::Kind::Failed) execution.result = machine::message_of(value);
    if (kind != machine::Outcome::Kind::Finished) continue;
    execution.result =
        std::to_string(value.is_immediate() ? value.payload() : static_cast<int64_t>(value.raw(0)));
  }
  execution.sparks = machine.sparks().created();
  return execution;
}

std::string run(std::string_view body, std::string_view globals = "") {
  const code::Executable executable = compile(fmt::format("{} (def main (\\ (u) {}))", globals, body));
  const std::string result = execute(executable, {}).result;
  EXPECT_EQ(execute(executable, {.heap = {.nursery_bytes = 64}}).result, result);
  return result;
}

std::string repeat(size_t count, std::string_view pattern) {
  std::string text;
  for (size_t i = 0; i < count; ++i) text += fmt::format(fmt::runtime(pattern), i);
  return text;
}

std::set<Hash> hashes(const code::Executable& executable) {
  std::set<Hash> result;
  for (const code::NamedBlock& block : executable.blocks) result.insert(block.hash);
  return result;
}

TEST(Generate, SumsALazyList) { EXPECT_EQ(run("(sum (map (add (I 1)) (upto 1 10000)))"), "50015000"); }

TEST(Generate, RecursesAMillionDeep) {
  EXPECT_EQ(run("(total (upto 1 1000000))",
                "(def total (\\ (xs) (case xs l ((Nil) (I 0)) ((Cons y ys) (add y (total ys))))))"),
            "500000500000");
}

TEST(Generate, FailsARecursionThatAllocatesNothingAtTheLimit) {
  const code::Executable executable = compile(R"(
    (def deep (\ (n#) (case (Add n# 1) m# (_ (case (deep m#) r (_ (add r r)))))))
    (def main (\ (u) (deep 0))))");
  EXPECT_THAT(execute(executable, {.heap = {.limit_bytes = 4 << 20}, .safe_points_per_run = 1000}).result,
              HasSubstr("limit of 4 MiB, for one recursion"));
}

TEST(Generate, PassesSafePointsOnTheWayBackFromARecursion) {
  const code::Executable executable = compile(R"(
    (def deep (\ (n#) (case n# z# (0 E1) (_ (case (Sub n# 1) m# (_ (case (deep m#) r ((E1) E2) (_ E1))))))))
    (def main (\ (u) (case (deep 100000) r (_ (I 7))))))");
  EXPECT_GE(execute(executable, {.safe_points_per_run = 1000}).yields, 200);
}

TEST(Generate, BoxesWordsOnBothSidesOfTheImmediateLimit) {
  EXPECT_EQ(run("(add (I 36028797018963967) (I 1))"), "36028797018963968");
  EXPECT_EQ(run("(add (I 36028797018963968) (I -1))"), "36028797018963967");
  EXPECT_EQ(run("(add (add (I -36028797018963968) (I -1)) (I -1))"), "-36028797018963970");
}

TEST(Generate, AppliesAnUnknownFunctionInEverySplit) {
  for (const size_t arity : {1, 2, 5, 6, 7, 13}) {
    std::string body = "(I 1)";
    std::string expected = "1";
    for (size_t i = 0; i < arity; ++i) {
      body = fmt::format("(digit {} x{})", body, i);
      expected += std::to_string(i % 10);
    }
    const std::string function = fmt::format("(def f (\\ ({}) {}))", repeat(arity, " x{}"), body);
    for (size_t step = 1; step <= arity; ++step) {
      std::string call = "f";
      for (size_t first = 0; first < arity; first += step) {
        call = "(id " + call;
        for (size_t i = first; i < std::min(arity, first + step); ++i) call += fmt::format(" (I {})", i % 10);
        call += ")";
      }
      EXPECT_EQ(run(call, function), expected) << call;
    }
  }
}

TEST(Generate, PassesMoreArgumentsAndResultsThanThereAreRegisters) {
  EXPECT_EQ(run(R"((case (f (I 1) 2 (I 3) 4 (I 5) 6 (I 7) 8 (I 9) 2.5 (id (I 4))) t ((# a b# c d## e)
                     (case (DoubleToInt d##) n# (_ (digit (digit (digit (digit a (I b#)) c) (I n#)) e))))))",
                R"((def f (\ (a b# c d# e f# g h# i j## k) (# k h# (add a c) j## i))))"),
            "48429");
}

TEST(Generate, TellsEveryConstructorApart) {
  const std::string_view functions = R"(
    (def s (\ (x) (case x v ((S0 n#) (I n#)) ((S1) (I 1)) ((S2) (I 2)) ((S3 a) (I 3)) ((S4 a) (I 4))
                            ((S5 a) (I 5)) ((S6 a) a) (_ (I 7)))))
    (def e (\ (x) (case x v ((E0) (I 0)) ((E1) (I 1)) ((E2) (I 2)) ((E3) (I 3)) ((E4) (I 4)) ((E5) (I 5)))))
    (def index (\ (x) (case (ConstructorIndex x) n# (_ (I n#)))))
    (def all (Cons (S0 9) (Cons S1 (Cons S2 (Cons (S3 Nil) (Cons (S4 Nil) (Cons (S5 Nil) (Cons (S6 (I 6))
             (Cons (S7 Nil) Nil))))))))))";
  EXPECT_EQ(run("(fold digit (I 0) (map s all))", functions), "91234567");
  EXPECT_EQ(run("(fold digit (I 1) (map index all))", functions), "101234567");
  EXPECT_EQ(run("(s (S0 100000000000000000))", functions), "100000000000000000");
  EXPECT_EQ(run("(fold digit (I 0) (map e (Cons E5 (Cons E0 (Cons E3 Nil)))))", functions), "503");
}

TEST(Generate, KeepsFieldsOfEveryRep) {
  EXPECT_EQ(run(R"((case (id (Mixed 1 (id (I 2)) 1.5 (I 4))) m ((Mixed a# b c## d)
                     (case (DoubleMul c## 2.0) e## (_ (case (DoubleToInt e##) f# (_
                       (digit (digit (digit (I a#) b) (I f#)) d))))))))"),
            "1234");
}

TEST(Generate, BuildsCyclesInTheHeapAndInConstantData) {
  const std::string_view third =
      "(def third (\\ (l) (case l a ((Cons x m) (case m b ((Cons y n) (case n c ((Cons z o) z))))))))";
  EXPECT_EQ(run("(letrec ((a (Cons (id (I 1)) b)) (b (Cons u a))) (third a))", third), "1");
  EXPECT_EQ(run("(third a)", fmt::format("{} (def a (Cons (I 1) b)) (def b (Cons (I 2) a))", third)), "1");
  EXPECT_EQ(run("(third a)", fmt::format("{} (def a (Cons (I 1) (map (add (I 2)) a)))", third)), "5");
}

TEST(Generate, RunsLocalFunctionsAsJoinsLiftedOrClosures) {
  const std::string_view pair = R"((even (\ (n#) (case n# m# (0 a) (_ (case (Sub n# 1) k# (_ (odd k#)))))))
                                   (odd (\ (n#) (case n# m# (0 (add b c)) (_ (case (Sub n# 1) k# (_ (even k#))))))))";
  for (const char* use : {"(odd 1000)", "(case (odd 1000) r (_ r))", "(id (odd 1000))"}) {
    EXPECT_EQ(run(fmt::format("(let a (id (I 1)) (let b (id (I 2)) (let c (id (I 3)) (letrec ({}) {}))))",
                              pair, use)),
              "5");
  }
}

TEST(Generate, ClosesOverMoreVariablesThanAnObjectHolds) {
  constexpr size_t kCount = 600;
  const std::string list = repeat(kCount, "(Cons x{} ") + "Nil" + std::string(kCount, ')');
  EXPECT_EQ(run(repeat(kCount, "(let x{0} (id (I {0})) ") + fmt::format("(id (\\ (y) (sum {})) u)", list) +
                std::string(kCount, ')')),
            "179700");
}

TEST(Generate, KeepsALongLiteralListAsConstantData) {
  constexpr size_t kCount = 10000;
  EXPECT_EQ(
      run("(sum xs)", "(def xs " + repeat(kCount, "(Cons (I {}) ") + "Nil" + std::string(kCount + 1, ')')),
      "49995000");
}

// The second read finds an indirection to a young list, and the second pass one to an old list.
TEST(Generate, ReadsAnOldLazyArrayAgainAndAgain) {
  const std::string_view functions = R"(
    (def fill (\ (a i#) (case i# z# (0 a) (_ (case (Sub i# 1) j# (_
      (case (ArrayWrite a j# (map (add (I j#)) (upto 1 1))) b (_ (fill b j#)))))))))
    (def at (\ (a i) (case i v ((I i#) (case (ArrayIndex a i#) t ((# x) (sum x)))))))
    (def twice (\ (a i) (add (at a i) (at a i))))
    (def pass (\ (a n) (sum (map (twice a) (upto 0 19999))))))";
  EXPECT_EQ(run("(case (fill (ArrayNew 20000 u) 20000) a (_ (sum (map (pass a) (upto 1 3)))))", functions),
            std::to_string(3 * 20000 * 20001));
}

TEST(Generate, WritesYoungValuesIntoArraysOfAnyAge) {
  const std::string_view functions = R"(
    (def fill (\ (a i#) (case i# z# (0 a) (_ (case (Sub i# 1) j# (_
      (case (ArrayWrite a j# (add (I j#) (I 1))) b (_ (fill b j#)))))))))
    (def at (\ (a i) (case i v ((I i#) (case (ArrayIndex a i#) t ((# x) x)))))))";
  for (const size_t length : {0, 1, 256, 257, 20000}) {
    EXPECT_EQ(run(fmt::format("(case (fill (ArrayNew {0} u) {0}) a (_ (case (ArrayLength a) n# (_ "
                              "(case (Sub n# 1) m# (_ (sum (map (at a) (upto 0 m#)))))))))",
                              length),
                  functions),
              std::to_string(length * (length + 1) / 2));
  }
}

// Below the library, each access is checked against its object's own length.
TEST(Generate, FailsEveryAccessOutsideItsObject) {
  const std::pair<std::string_view, int64_t> accesses[] = {
      {"ArrayIndex a {}", 3},   {"ArrayRead a {}", 3},      {"ArrayWrite a {} u", 3},
      {"BytesIndex b {}", 15},  {"BytesWrite b {} 1", 15},  {"BytesIndex16 b {}", 7},
      {"BytesIndex32 b {}", 3}, {"BytesWrite16 b {} 1", 7}, {"BytesWrite32 b {} 1", 3},
      {"BytesIndex64 b {}", 1}, {"BytesWrite64 b {} 1", 1}};
  for (const auto& [access, count] : accesses) {
    const bool gives_tuple = access.starts_with("ArrayIndex") || access.starts_with("ArrayRead");
    for (const int64_t index : {count - 1, count, int64_t{-1}, int64_t{1} << 61}) {
      const auto program =
          read_core(fmt::format("(def main (\\ (u) (case (ArrayNew 3 u) a (_ (case (BytesNew 15) b (_ (case "
                                "({}) {} ({} (I 1)))))))))",
                                fmt::format(fmt::runtime(access), index),
                                access.starts_with("BytesIndex") ? "r#" : "r", gives_tuple ? "(# x)" : "_"));
      core::optimise(*program, {.enabled = false});
      code::Executable executable;
      run_on_deep_stack([&] { executable = generate(*program, {}); });
      EXPECT_EQ(execute(executable, {}).result, index == count - 1 ? "1" : "an index is out of range")
          << access << " at " << index;
    }
  }
}

TEST(Generate, ReportsFailuresAndLoops) {
  EXPECT_EQ(run(R"((add (I 1) (case (Raise "oops") x)))"), "oops");
  EXPECT_EQ(run("(letrec ((x (add x (I 1)))) x)"), "<<loop>>");
  EXPECT_EQ(run("a", "(def a b) (def b a)"), "<<loop>>");
}

TEST(Generate, PassesASafePointInEveryKindOfEndlessLoop) {
  for (const char* program : {
           "(def main (\\ (u) (letrec ((go (\\ (n#) (case (Add n# 1) m# (_ (go m#)))))) (go 0))))",
           "(def main (\\ (u) (ping u))) (def ping (\\ (x) (pong x))) (def pong (\\ (x) (ping x)))",
           "(def main (\\ (u) (let self (\\ (f) (f f)) (self self))))",
           "(def main (\\ (u) (case (main u) x (_ x))))",
       }) {
    EXPECT_EQ(execute(compile(program), {.safe_points_per_run = 100}, 5).result, "") << program;
  }
}

TEST(Generate, RunsInConstantSpace) {
  constexpr size_t kSmallBytes = size_t{1} << 20;
  for (const char* program : {
           // A chain of thunks that each end by entering the next.
           R"((def main (\ (u) (down 3000000)))
              (def down (\ (n#) (case n# z# (0 (I 7)) (_ (case (Sub n# 1) m# (_ (id (down m#)))))))))",
           // A selector that waits must not keep the other half of its pair.
           R"((def main (\ (u) (let p (id (Pair (upto 1 3000000) (I 7))) (let b (case p q ((Pair x y) y))
                (case p r ((Pair a c) (case (sum a) s (_ (digit (I 0) b))))))))))",
       }) {
    const Execution execution = execute(compile(program), {.heap = {.nursery_bytes = 16384}});
    EXPECT_EQ(execution.result, "7");
    EXPECT_LT(execution.peak_bytes, kSmallBytes) << program;
  }
}

TEST(Generate, SparksOnlyThunks) {
  const code::Executable executable = compile(
      "(def main (\\ (u) (let t (id (I 3)) (case (Spark t) a# (_ (case (Spark u) b# (_ (Lazy t))))))))");
  const Execution execution = execute(executable, {});
  EXPECT_EQ(execution.result, "3");
  EXPECT_EQ(execution.sparks, 1);
}

TEST(Generate, NotesWhetherTheInputCanBeRead) {
  EXPECT_FALSE(compile("(def main (\\ (u) u)) (def unused (InputChunk 0))").uses_input);
  EXPECT_TRUE(compile("(def main (\\ (u) (InputChunk 0)))").uses_input);
}

TEST(Generate, BlocksDependOnNeitherNamesNorOrderNorThreads) {
  EXPECT_EQ(
      hashes(compile("(def f (\\ (x) (sum (map id x)))) (def main (\\ (u) (f (upto 1 3))))", {.threads = 1})),
      hashes(
          compile("(def main (\\ (v) (g (upto 1 3)))) (def g (\\ (y) (sum (map id y))))", {.threads = 7})));
}

TEST(Generate, AnEditChangesOnlyTheFunctionAndItsUsers) {
  const auto with = [](int constant) {
    return compile(fmt::format("(def f (\\ (x) (add x (I {})))) (def main (\\ (u) (sum (map f (upto 1 3)))))",
                               constant));
  };
  const std::set<Hash> before = hashes(with(1));
  std::vector<std::string> changed;
  for (const code::NamedBlock& block : with(2).blocks) {
    if (!before.contains(block.hash)) changed.push_back(block.symbols.at(0).name);
  }
  EXPECT_THAT(changed, testing::ElementsAre("f", "main", "start"));
}

TEST(Generate, ACacheGivesTheSameBlocksEvenWhenDamaged) {
  const std::filesystem::path folder = fmt::format("{}lazuli-cache-{}", testing::TempDir(), getpid());
  const std::string_view program = "(def main (\\ (u) (sum (upto 1 3))))";
  const code::Executable expected = compile(program);
  EXPECT_EQ(compile(program, {.cache_folder = folder}), expected);
  EXPECT_FALSE(std::filesystem::is_empty(folder));
  EXPECT_EQ(compile(program, {.cache_folder = folder}), expected);
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    std::string bytes = read_file(file);
    bytes[bytes.size() * 3 / 4] ^= 1;
    replace_file(file, bytes);
  }
  EXPECT_EQ(compile(program, {.cache_folder = folder}), expected);
  std::filesystem::remove_all(folder);
}

TEST(Generate, ListsValidLlvmIr) {
  const auto program = read_core(fmt::format("{} (def main (\\ (u) (sum (map id (upto 1 3)))))", kLibrary));
  EXPECT_THAT(list(*program, Listing::Llvm, ""), HasSubstr("musttail call ghccc"));
}

}  // namespace
}  // namespace lazuli::codegen
