// The input that a sweep's rows have lately read on one node, so that the store need not send it for each.
// One thread.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "base/hash.h"
#include "store/rpc/executor.h"

namespace lazuli::store {

class SharedInput {
 public:
  // The epoch, the sweep and the chunk's index. In another epoch, an id may have named other input.
  using Key = std::tuple<uint64_t, Hash, uint64_t>;

  explicit SharedInput(Executor& executor) : executor_(executor) {}

  [[nodiscard]] std::optional<std::string> find(const Key& key) const {
    const auto found = chunks_.find(key);
    return found == chunks_.end() ? std::nullopt : std::optional(found->second);
  }

  // Rows read from the start, so when it is full the chunks that it has are the best to keep.
  void keep(const Key& key, const std::string& chunk) {
    if (bytes_ + chunk.size() > kMostBytes || !chunks_.try_emplace(key, chunk).second) return;
    bytes_ += chunk.size();
    executor_.after(kLife, [this, key] { bytes_ -= chunks_.extract(key).mapped().size(); });
  }

 private:
  // It does not count against the node's memory.
  static constexpr size_t kMostBytes = size_t{32} << 20;
  static constexpr Duration kLife = 10s;

  Executor& executor_;
  std::map<Key, std::string> chunks_;
  size_t bytes_ = 0;
};

}  // namespace lazuli::store
