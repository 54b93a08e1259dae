// The compile service: runs `lazuli-compile`, a few children at a time, and keeps what it makes.
//
// Thread safety: called on the process's thread. A pool of threads waits for the children and uses the cache.
#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "replica/bundle_cache.h"
#include "store/services/compiler.h"

namespace lazuli::replica {

class ChildCompiler : public store::Compiler {
 public:
  // `wake` is called, on any thread, when poll has something to do. Throws Error if there is no compiler.
  ChildCompiler(const std::filesystem::path& cache_folder, std::function<void()> wake);
  // Ends the children.
  ~ChildCompiler() override;

  [[nodiscard]] Hash version() const override { return version_; }
  [[nodiscard]] bool in_library(std::string_view module) const override { return library_.contains(module); }
  void compile(const Hash& key, store::Program program, Goal goal, std::function<void(Result)> done) override;
  void cancel(const Hash& key) override;
  void keep(const Hash& key, const store::Bundle& bundle) override;
  void poll(Time now) override;

 private:
  Result run(const Hash& key, const store::Program& program, Goal goal, const std::atomic<bool>& cancelled);

  const Hash version_;
  const std::set<std::string, std::less<>> library_;
  const size_t child_bytes_;  // Of memory.
  BundleCache cache_;
  const std::function<void()> wake_;
  std::map<Hash, std::atomic<bool>> cancelled_;  // For each compilation in hand.
  Time next_trim_;

  std::mutex mutex_;
  std::vector<std::function<void()>> finished_;
  asio::thread_pool pool_;  // CodeService bounds its queue.
};

}  // namespace lazuli::replica
