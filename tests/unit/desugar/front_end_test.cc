// What the programs in tests/programs cannot show: the shape of Core, the limits, and damaged input.
#include "desugar/front_end.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "base/deep_stack.h"
#include "base/error.h"
#include "base/file.h"
#include "core/check.h"
#include "core/print.h"
#include "syntax/limits.h"

namespace lazuli::desugar {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

const std::map<std::string, std::string>& library() {
  static const auto kModules = [] {
    const fs::path root = LAZULI_SOURCE_DIR "/lib";
    std::map<std::string, std::string> modules;
    for (const fs::path& path : fs::recursive_directory_iterator(root)) {
      if (path.extension() != ".hs") continue;
      modules[absl::StrReplaceAll(path.lexically_relative(root).replace_extension().string(), {{"/", "."}})] =
          read_file(path);
    }
    return modules;
  }();
  return kModules;
}

Request request_for(std::string text) {
  return {.main = {"Test.hs", std::move(text)}, .library = {library().begin(), library().end()}};
}

std::unique_ptr<core::Program> checked_core(const std::string& text) {
  std::unique_ptr<core::Program> program = translate(request_for(text));
  run_on_deep_stack([&] { core::check(*program); });
  return program;
}

std::string core_text(const std::string& text) { return core::to_text(*checked_core(text)); }

bool has_dictionaries(const std::string& text) {
  return std::ranges::any_of(checked_core(text)->globals,
                             [](const core::Binding& global) { return global.var->is_dictionary; });
}

std::string language_test(const std::string& name) {
  return read_file(LAZULI_SOURCE_DIR "/tests/programs/language/" + name + ".hs");
}

// `pattern` for each number below `count`, with {0} as that number and {1} as the next.
std::string repeat(size_t count, std::string_view pattern) {
  std::string text;
  for (size_t i = 0; i < count; ++i) text += fmt::format(fmt::runtime(pattern), i, i + 1);
  return text;
}

void expect_refusal(const Request& request, const std::string& cause) {
  EXPECT_THAT([&] { translate(request); }, ThrowsMessage<Error>(HasSubstr(cause)));
}

TEST(FrontEnd, TheWholeLibraryChecks) { EXPECT_NO_THROW(check_library(request_for(""))); }

TEST(FrontEnd, ChecksAModuleWithoutMain) {
  EXPECT_NO_THROW(check(request_for("module M where\nf = not\n")));
  EXPECT_THROW(check(request_for("module M where\nf = not 'a'\n")), Error);
}

TEST(FrontEnd, AUsersModuleDoesNotReplaceTheLibrarysOwnImport) {
  Request request = request_for("import Lazuli.Prim\nmain = print mine\n");
  request.find_module = [](const std::string& name) -> std::optional<Source> {
    if (name != "Lazuli.Prim") return std::nullopt;
    return Source{"Prim.hs", "module Lazuli.Prim where\nmine = True\n"};
  };
  EXPECT_NO_THROW(translate(request));
}

TEST(FrontEnd, OnlyPolymorphicRecursionLeavesDictionaries) {
  for (const char* name : {"classes", "higher_kinds", "inference", "deriving"}) {
    EXPECT_FALSE(has_dictionaries(language_test(name))) << name;
  }
  EXPECT_TRUE(has_dictionaries(language_test("polymorphic_recursion")));
}

TEST(FrontEnd, DeepTypesWithoutRecursionLeaveNoDictionaries) {
  EXPECT_FALSE(has_dictionaries("main = print " + std::string(40, '[') + "'a'" + std::string(40, ']')));
}

TEST(FrontEnd, ALiteralInOverloadedCodeBecomesAConstant) {
  EXPECT_THAT(core_text("f :: Num a => b -> a\nf _ = 7\nmain = f () `seq` print (f () :: Int)\n"),
              testing::ContainsRegex(R"(Main\.f@Int = \\subject_[0-9]+ -> W# 7#)"));
}

TEST(FrontEnd, EmitsOnlyWhatMainReaches) {
  EXPECT_THAT(core_text("unused = 'a'\nmain = return ()\n"), Not(HasSubstr("unused")));
}

TEST(FrontEnd, TheSameTextGivesTheSameCore) {
  const std::string text = language_test("higher_kinds");
  EXPECT_EQ(core_text(text), core_text(text));
}

TEST(FrontEnd, MovingAFunctionDownTheFileChangesOnlyTheLineInItsMessages) {
  const std::string text = "f (Just x) = x\nmain = print (f (Just 'a'))\n";
  EXPECT_EQ(absl::StrReplaceAll(core_text(text), {{"Test.hs:1:", "Test.hs:4:"}}),
            core_text("\n\n-- A comment.\n" + text));
}

TEST(FrontEnd, TakesLongListsFunctionsAndBlocks) {
  constexpr size_t kCount = 10000;
  for (const std::string& text : {
           "main = print [" + repeat(kCount, "{0}, ") + "0]",
           "main = print (" + repeat(kCount, "{0} + ") + "0)",
           "main = print (f 1)\n" + repeat(kCount, "f {0} = {1}\n"),
           "main = print (f 1)\nf x\n" + repeat(kCount, " | x == {0} = {1}\n"),
           "main = do\n" + repeat(kCount, " print {0}\n"),
           "main = print x0\n" + repeat(kCount, "x{0} = x{1}\n") + fmt::format("x{} = ()", kCount),
           "main = print K0\ndata T = " + repeat(kCount, "K{0} | ") + "Last deriving (Eq, Ord, Show, Enum)",
       }) {
    EXPECT_NO_THROW(checked_core(text)) << text.substr(0, 40);
  }
}

TEST(FrontEnd, RefusesNestingPastTheLimit) {
  const auto nested = [](size_t depth) { return std::string(depth, '(') + "()" + std::string(depth, ')'); };
  EXPECT_NO_THROW(checked_core("main = print " + nested(syntax::kMaxNesting - 1)));
  for (const char* place : {"x = ", "x :: ", "f "}) {
    expect_refusal(request_for(place + nested(1000000)), "nested too deeply");
  }
  expect_refusal(request_for("f " + repeat(100000, "x{0}@") + "y = 1"), "nested too deeply");
}

TEST(FrontEnd, RefusesAListPastTheLimit) {
  expect_refusal(request_for("x = [" + repeat(syntax::kMaxSequence, "0,") + "0]"), "too long");
}

TEST(FrontEnd, RefusesTypesThatDoubleInSize) {
  const std::string synonyms = "main = return ()\ntype T0 = Int\n" + repeat(60, "type T{1} = (T{0}, T{0})\n");
  expect_refusal(request_for(synonyms + "x :: T60\nx = undefined"), "too large");
  expect_refusal(request_for(synonyms + "data D = D T60 deriving Eq"), "too large");
}

TEST(FrontEnd, RefusesTooManyModules) {
  Request request = request_for("import M\nmain = return ()\n");
  request.find_module = [](const std::string& name) -> std::optional<Source> {
    if (name == "Prelude") return std::nullopt;
    return Source{name + ".hs", fmt::format("module {0} where\nimport {0}x\n", name)};
  };
  expect_refusal(request, "1000 modules");
}

TEST(FrontEnd, DamagedProgramsGiveValidCoreOrAnErrorWithAPosition) {
  std::mt19937 random(1);
  size_t refused = 0;
  for (const char* name :
       {"layout", "lexical", "patterns", "records", "classes", "extensions", "operators"}) {
    const std::string text = language_test(name);
    for (int round = 0; round < 30; ++round) {
      const size_t place = random() % text.size();
      const size_t removed = random() % 4;
      const std::string inserted = text.substr(random() % text.size(), round % 4);
      const std::string damaged = std::string(text).replace(place, removed, inserted);
      try {
        checked_core(damaged);
      } catch (const Error& error) {
        ++refused;
        EXPECT_THAT(error.what(), testing::ContainsRegex("^Test.hs:[0-9]+:[0-9]+: error: ")) << damaged;
      }
    }
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace lazuli::desugar
