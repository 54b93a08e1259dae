// The compiler as its callers see it: a child process.
#include "code/compile.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "base/error.h"
#include "base/file.h"
#include "code/loader.h"
#include "compiler/pipeline.h"
#include "machine/standalone.h"

namespace lazuli::compiler {
namespace {

using code::CompileRequest;
using code::CompileResult;
using Status = CompileResult::Status;
using testing::HasSubstr;

CompileRequest program(std::string text) { return {{"Main.hs", std::move(text)}}; }

std::string output_of(const CompileRequest& request) {
  const CompileResult result = code::compile(request);
  if (!result.ok()) return result.error;
  std::string text;
  const auto output = [&](std::string_view bytes) { text += bytes; };
  machine::evaluate(code::Loader::instance().load(result.executable), {}, {stdin, output});
  return text;
}

std::string repeat(size_t count, std::string_view pattern) {
  std::string text;
  for (size_t i = 0; i < count; ++i) text += fmt::format(fmt::runtime(pattern), i);
  return text;
}

TEST(Compile, RunsAProgramOfTwoModulesWithAndWithoutTheOptimiser) {
  CompileRequest request = program("import Search.Space\nmain = print (sum (space 100))");
  request.modules["Search.Space"] = {"Space.hs", "module Search.Space where\nspace n = [1 .. n :: Int]"};
  EXPECT_EQ(output_of(request), "5050\n");
  request.optimise = false;
  EXPECT_EQ(output_of(request), "5050\n");
}

TEST(Compile, PrecompiledCodeIsWhatLlvmWouldMake) {
  const CompileRequest request =
      program("import System.Environment\nmain = getArgs >>= print . sum . map read");
  EXPECT_TRUE(code::compile(request).executable == to_executable(request, {.threads = 3}));
}

TEST(Compile, RenamingChangesNoBlock) {
  const auto entry = [](std::string_view name) {
    return code::compile(program(fmt::format(
                             "{0} :: Int -> Int\n{0} n = if n < 2 then n else {0} (n - 1) + {0} (n - 2)\n"
                             "main = print ({0} 20)",
                             name)))
        .executable.entry;
  };
  EXPECT_NE(entry("fib"), code::EntryName{});
  EXPECT_EQ(entry("fib"), entry("rabbits"));
}

TEST(Compile, RefusesAWrongProgramWithItsPosition) {
  const CompileResult result = code::compile(program("main = print (not 'x')"));
  EXPECT_EQ(result.status, Status::Refused);
  EXPECT_THAT(result.error, HasSubstr("Main.hs:1:"));
}

TEST(Compile, ChecksAModuleWithoutMain) {
  CompileRequest request = program("module Twice where\ntwice f = f . f");
  request.check_only = true;
  const CompileResult result = code::compile(request);
  EXPECT_TRUE(result.ok());
  EXPECT_TRUE(result.executable.blocks.empty());
  request.main.text += "\nbad = twice 'x'";
  EXPECT_EQ(code::compile(request).status, Status::Refused);
}

TEST(Compile, StopsAtItsLimits) {
  const CompileRequest request = program("main = print 1");
  const CompileResult slow = code::compile(request, {.time = 0s});
  EXPECT_EQ(slow.status, Status::OverLimit);
  EXPECT_THAT(slow.error, HasSubstr("seconds"));
  const CompileResult large = code::compile(request, {.memory_bytes = 4096});
  EXPECT_EQ(large.status, Status::OverLimit);
  EXPECT_THAT(large.error, HasSubstr("MiB"));
  const std::atomic<bool> cancel = true;
  EXPECT_EQ(code::compile(request, {.cancel = &cancel}).status, Status::Unavailable);
}

TEST(Compile, AMissingOrSilentCompilerIsUnavailable) {
  for (const char* path : {"/nonexistent/lazuli-compile", "/bin/false"}) {
    setenv("LAZULI_COMPILER", path, 1);
    EXPECT_EQ(code::compile(program("main = print 1")).status, Status::Unavailable) << path;
  }
  unsetenv("LAZULI_COMPILER");
}

// Whatever it could store there, a program that had taken it over could store for other users.
TEST(Compile, AConfinedCompilerLeavesNothingInACache) {
  CompileRequest request = program("main = print (length (show (product [1 .. 77 :: Integer])))");
  request.cache_folder = fmt::format("{}cache-{}", testing::TempDir(), getpid());
  std::filesystem::create_directory(request.cache_folder);
  for (const bool is_trusted : {false, true}) {
    request.is_trusted = is_trusted;
    EXPECT_EQ(output_of(request), "114\n");
    EXPECT_EQ(std::filesystem::is_empty(request.cache_folder), !is_trusted);
  }
  std::filesystem::remove_all(request.cache_folder);
}

CompileResult compile_with(std::string_view compiler, const std::string& text,
                           const code::CompileLimits& limits = {}) {
  const std::filesystem::path path = fmt::format("{}compiler-{}", testing::TempDir(), getpid());
  replace_file(path, compiler, 0700);
  setenv("LAZULI_COMPILER", path.c_str(), 1);
  CompileResult result = code::compile(program(text), limits);
  unsetenv("LAZULI_COMPILER");
  std::filesystem::remove(path);
  return result;
}

TEST(Compile, AnAnswerCountsTowardsTheLimitOnMemory) {
  const char* talker = "#!/bin/sh\ncat >/dev/null\nexec head -c 200000000 /dev/zero\n";
  EXPECT_EQ(compile_with(talker, "main = print 1", {.memory_bytes = 64 << 20}).status, Status::OverLimit);
}

TEST(Compile, ACompilerThatWasCutShortIsUnavailable) {
  EXPECT_EQ(compile_with(read_file(code::compiler_path(), 2'000'000), "main = print 2").status,
            Status::Unavailable);
}

TEST(Compile, ACrashOnOneProgramIsThatProgramsFault) {
  const std::string answer = code::compile(program("main = print 1")).serialise();
  const std::string fussy = "#!/bin/sh\ngrep -qa fatal && kill -SEGV $$\nexec tail -n +4 \"$0\"\n" + answer;
  EXPECT_EQ(compile_with(fussy, "main = print 2 -- fatal").status, Status::Crashed);
}

TEST(Compile, TheAnswerOfAnotherReleaseIsRefused) {
  const std::string answer = code::compile(program("main = print 1")).serialise();
  EXPECT_TRUE(CompileResult::parse(answer).ok());
  // The versions of the protocol and of blocks, and the release's first digit.
  for (const size_t place : {0, 1, 3}) {
    std::string other = answer;
    ++other[place];
    EXPECT_THAT([&] { CompileResult::parse(other); },
                testing::ThrowsMessage<Error>(HasSubstr("another version")));
  }
}

TEST(Compile, TakesAThousandLiteralStrings) {
  EXPECT_EQ(
      output_of(program(fmt::format("main = print (length (concat ws))\n{{-# NOINLINE ws #-}}\nws = [{}\"\"]",
                                    repeat(1000, "\"w{:04}\",")))),
      "5000\n");
}

TEST(Compile, TakesAFunctionOfAThousandClauses) {
  EXPECT_EQ(output_of(program("main = print (sum (map f [1 .. 2000]))\nf :: Int -> Int\n" +
                              repeat(1000, "f {0} = length (show {0})\n") + "f _ = 0")),
            "2889\n");
}

}  // namespace
}  // namespace lazuli::compiler
