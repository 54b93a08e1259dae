// How long sparks have run, by their code and their depth. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>
#include <optional>
#include <utility>

#include "base/spin_lock.h"
#include "base/time.h"

namespace lazuli::sched {

class Grains {
 public:
  // The code is an address in this process.
  struct Key {
    uint32_t code = 0;
    uint64_t depth_words = 0;

    bool operator==(const Key&) const = default;
  };

  // `count` sparks took `mean` each.
  void record(Key key, Duration mean, uint64_t count = 1) {
    const std::scoped_lock guard(lock_);
    if (means_.size() >= kMaxKeys) means_.clear();
    update({key.code, key.depth_words}, mean, count);
    update({key.code, kAnyDepth}, mean, count);
  }

  [[nodiscard]] std::optional<Duration> mean(Key key) const {
    const std::scoped_lock guard(lock_);
    const auto found = means_.find({key.code, key.depth_words});
    return found == means_.end() ? std::nullopt : std::optional(found->second);
  }
  [[nodiscard]] std::optional<Duration> mean_at_any_depth(uint32_t code) const {
    return mean({code, kAnyDepth});
  }

 private:
  static constexpr size_t kMaxKeys = 1 << 14;
  static constexpr uint64_t kAnyDepth = UINT64_MAX;
  // The mean so far counts as this many sparks.
  static constexpr int64_t kMemory = 3;

  void update(std::pair<uint32_t, uint64_t> key, Duration mean, uint64_t count) {
    const auto weight = static_cast<int64_t>(std::min<uint64_t>(count, kMemory));
    Duration& known = means_.try_emplace(key, mean).first->second;
    known = (known * kMemory + mean * weight) / (kMemory + weight);
  }

  mutable SpinLock lock_;
  absl::flat_hash_map<std::pair<uint32_t, uint64_t>, Duration> means_;
};

}  // namespace lazuli::sched
