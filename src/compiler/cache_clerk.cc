// A request is a name and a value, which is empty to find one. An answer is a value, which is empty for none.
#include "compiler/cache_clerk.h"

#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "code/block.h"

namespace lazuli::compiler {
namespace {

void write_value(std::FILE* out, std::string_view value) {
  const uint64_t bytes = value.size();
  std::fwrite(&bytes, sizeof bytes, 1, out);
  if (bytes > 0) std::fwrite(value.data(), 1, bytes, out);
  std::fflush(out);
}

std::optional<std::string> read_value(std::FILE* in) {
  uint64_t bytes = 0;
  if (std::fread(&bytes, sizeof bytes, 1, in) != 1 || bytes > code::kMaxBlockBytes) return std::nullopt;
  std::string value(bytes, '\0');
  return std::fread(value.data(), 1, bytes, in) == bytes ? std::optional(value) : std::nullopt;
}

[[noreturn]] void serve(const codegen::Cache& cache, std::FILE* requests, std::FILE* answers) noexcept {
  for (Hash name; std::fread(&name, sizeof name, 1, requests) == 1;) {
    const std::optional<std::string> value = read_value(requests);
    if (!value) break;
    if (value->empty()) {
      write_value(answers, cache.find(name).value_or(""));
    } else {
      cache.store(name, *value);
    }
  }
  _exit(0);
}

}  // namespace

CacheClerk::CacheClerk(const codegen::Cache& cache) : Cache({}, {}) {
  std::signal(SIGPIPE, SIG_IGN);
  const auto open_pipe = [](File& from, File& to) {
    std::array<int, 2> ends{};
    if (pipe(ends.data()) != 0) return false;
    from.reset(fdopen(ends[0], "r"));
    to.reset(fdopen(ends[1], "w"));
    return from && to;
  };
  File its_requests(nullptr, &std::fclose);
  File its_answers(nullptr, &std::fclose);
  if (open_pipe(its_requests, requests_) && open_pipe(answers_, its_answers)) pid_ = fork();
  if (pid_ != 0) return;
  requests_.reset();
  answers_.reset();
  // Whoever waits for the compiler's answer must not wait for this process.
  close(STDIN_FILENO);
  close(STDOUT_FILENO);
  serve(cache, its_requests.get(), its_answers.get());
}

CacheClerk::~CacheClerk() {
  requests_.reset();
  if (pid_ > 0) waitpid(pid_, nullptr, 0);
}

std::optional<std::string> CacheClerk::find(const Hash& name) const {
  if (pid_ < 0) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  std::fwrite(&name, sizeof name, 1, requests_.get());
  write_value(requests_.get(), {});
  std::optional<std::string> value = read_value(answers_.get());
  return value && !value->empty() ? std::move(value) : std::nullopt;
}

void CacheClerk::store(const Hash& name, std::string_view value) const {
  if (pid_ < 0 || value.empty()) return;
  const std::scoped_lock lock(mutex_);
  std::fwrite(&name, sizeof name, 1, requests_.get());
  write_value(requests_.get(), value);
}

}  // namespace lazuli::compiler
