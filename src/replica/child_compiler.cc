#include "replica/child_compiler.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <asio/post.hpp>

#include "base/memory.h"
#include "base/processors.h"
#include "code/compile.h"
#include "store/limits.h"

namespace lazuli::replica {
namespace {

constexpr uint64_t kMaxCacheBytes = uint64_t{2} << 30;
constexpr Duration kTrimInterval = 1s;
constexpr size_t kMaxChildren = 8;

// For all children together. The rest is the replica's own.
size_t memory_for_children() { return SystemMemory().limit_bytes() / 4 * 3; }

size_t child_count() {
  const size_t room =
      std::min(Processors().usable() / 2, memory_for_children() / code::CompileLimits().memory_bytes);
  return std::clamp<size_t>(room, store::kCompilationsForEachUser + 1, kMaxChildren);
}

std::set<std::string, std::less<>> library_modules() {
  const std::vector<std::string> names = absl::StrSplit(LAZULI_LIBRARY_MODULES, ' ');
  return {names.begin(), names.end()};
}

code::CompileRequest request_for(const store::Program& program) {
  code::CompileRequest request;
  request.main = {program.sources(0).file_name(), program.sources(0).text()};
  for (int i = 1; i < program.sources_size(); ++i) {
    const store::Source& source = program.sources(i);
    request.modules.emplace(source.module(), code::SourceFile{source.file_name(), source.text()});
  }
  for (const store::Kernel& kernel : program.kernels()) request.kernels[kernel.name()] = kernel.module();
  request.seed = program.seed();
  return request;
}

// The executable keeps its blocks' hashes and symbols. Their bytes go apart, for nodes to ask for.
store::Bundle bundle_of(code::Executable executable) {
  store::Bundle bundle;
  for (code::NamedBlock& block : executable.blocks) bundle.add_blocks(std::exchange(block.bytes, {}));
  bundle.set_executable(executable.serialise());
  bundle.set_uses_input(executable.uses_input);
  return bundle;
}

}  // namespace

ChildCompiler::ChildCompiler(const std::filesystem::path& cache_folder, std::function<void()> wake)
    : version_(code::version_of(code::compiler_path())),
      library_(library_modules()),
      child_bytes_(std::min(code::CompileLimits().memory_bytes, memory_for_children() / child_count())),
      cache_(cache_folder, kMaxCacheBytes),
      wake_(std::move(wake)),
      pool_(child_count()) {}

ChildCompiler::~ChildCompiler() {
  for (auto& [key, cancelled] : cancelled_) cancelled = true;
  pool_.stop();
  pool_.join();
}

void ChildCompiler::compile(const Hash& key, store::Program program, Goal goal,
                            std::function<void(Result)> done) {
  const std::atomic<bool>& cancelled = cancelled_[key];
  asio::post(pool_, [this, key, program = std::move(program), goal, &cancelled, done = std::move(done)] {
    Result result = run(key, program, goal, cancelled);
    const std::scoped_lock lock(mutex_);
    finished_.emplace_back([this, key, done, result = std::move(result)]() mutable {
      cancelled_.erase(key);
      done(std::move(result));
    });
    wake_();
  });
}

void ChildCompiler::cancel(const Hash& key) { cancelled_.at(key) = true; }

store::Compiler::Result ChildCompiler::run(const Hash& key, const store::Program& program, Goal goal,
                                           const std::atomic<bool>& cancelled) {
  if (std::optional<store::Bundle> kept = cache_.find(key)) return {std::move(*kept)};
  code::CompileRequest request = request_for(program);
  request.check_only = goal == Goal::kCheckModule;
  const Time start = now();
  code::CompileResult compiled = code::compile(request, {.memory_bytes = child_bytes_, .cancel = &cancelled});

  Result result{.seconds = seconds(now() - start)};
  if (!compiled.ok()) {
    result.bundle.set_error(compiled.error);
    result.bundle.set_transient(compiled.status == code::CompileResult::Status::Unavailable);
  } else if (goal == Goal::kExecutable) {
    result.bundle = bundle_of(std::move(compiled.executable));
    cache_.keep(key, result.bundle);
  }
  return result;
}

void ChildCompiler::keep(const Hash& key, const store::Bundle& bundle) {
  asio::post(pool_, [this, key, bundle] { cache_.keep(key, bundle); });
}

void ChildCompiler::poll(Time now) {
  if (now >= next_trim_) {
    next_trim_ = now + kTrimInterval;
    if (cache_.may_be_too_large()) asio::post(pool_, [this] { cache_.trim(); });
  }
  std::unique_lock lock(mutex_);
  const auto finished = std::exchange(finished_, {});
  lock.unlock();
  for (const auto& report : finished) report();
}

}  // namespace lazuli::replica
