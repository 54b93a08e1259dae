// The cache of machine code, for a compiler that can open no files. A child process, which is forked before
// the compiler is confined and never looks at the program, keeps the folder for it. Thread-safe.
#pragma once

#include <sys/types.h>

#include <cstdio>
#include <memory>
#include <mutex>

#include "codegen/cache.h"

namespace lazuli::compiler {

class CacheClerk : public codegen::Cache {
 public:
  // The process must have one thread. If the system refuses another process, nothing is cached.
  explicit CacheClerk(const codegen::Cache& cache);
  CacheClerk(const CacheClerk&) = delete;
  CacheClerk& operator=(const CacheClerk&) = delete;
  // Waits until all has been stored.
  ~CacheClerk() override;

  [[nodiscard]] std::optional<std::string> find(const Hash& name) const override;
  void store(const Hash& name, std::string_view value) const override;

 private:
  using File = std::unique_ptr<std::FILE, decltype(&std::fclose)>;

  pid_t pid_ = -1;
  mutable std::mutex mutex_;
  File requests_{nullptr, &std::fclose};
  File answers_{nullptr, &std::fclose};
};

}  // namespace lazuli::compiler
