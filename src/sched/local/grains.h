// How long sparks have run, by their code and their depth. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/spin_lock.h"
#include "base/time.h"

namespace lazuli::sched {

class Grains {
 public:
  // The code is an address in this process.
  struct Key {
    uint32_t code = 0;
    uint64_t depth_words = 0;

    auto operator<=>(const Key&) const = default;
    // Use its high bits.
    [[nodiscard]] uint64_t hash() const { return (code + depth_words) * 0x9e3779b97f4a7c15; }
  };

  // Some sparks of one kind.
  struct Timing {
    Key key;
    Duration total{};
    uint64_t count = 0;
  };

  // They ended on this node.
  void record_own(const Timing& timing) {
    record(timing.key, timing.total / static_cast<int64_t>(timing.count), timing.count);
    const std::scoped_lock guard(lock_);
    if (news_.count == 0 || timing.key.depth_words < news_.key.depth_words) news_ = {timing.key};
    if (news_.key != timing.key) return;
    news_.total += timing.total;
    news_.count += timing.count;
  }
  // The shallowest kind that has ended on this node since the last call.
  Timing take_news() {
    const std::scoped_lock guard(lock_);
    return std::exchange(news_, {});
  }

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

  // In order.
  [[nodiscard]] std::vector<std::pair<Key, Duration>> means() const {
    const std::scoped_lock guard(lock_);
    std::vector<std::pair<Key, Duration>> all;
    for (const auto& [key, mean] : means_) {
      if (key.second != kAnyDepth) all.emplace_back(Key{key.first, key.second}, mean);
    }
    std::ranges::sort(all);
    return all;
  }

  // A spark has run for so long without making another, and has then ended or made one.
  void record_stretch(uint32_t code, Duration time) {
    const std::scoped_lock guard(lock_);
    Duration& longest = stretches_[code];
    longest = std::max(longest, time);
  }
  [[nodiscard]] Duration longest_stretch(uint32_t code) const {
    const std::scoped_lock guard(lock_);
    const auto found = stretches_.find(code);
    return found == stretches_.end() ? Duration{} : found->second;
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
  absl::flat_hash_map<uint32_t, Duration> stretches_;
  Timing news_;
};

// One evaluator's window on the Grains, so that a short spark takes no lock. Not thread-safe.
class OwnTimings {
 public:
  std::optional<Duration> expect(Grains::Key key, const Grains& grains) {
    Kind& kind = kind_of(key);
    if (!std::exchange(kind.is_fresh, true)) kind.mean = grains.mean(key);
    if (kind.mean || kind.ended.count == 0) return kind.mean;
    return kind.ended.total / static_cast<int64_t>(kind.ended.count);
  }
  void record(Grains::Key key, Duration time) {
    Grains::Timing& ended = kind_of(key).ended;
    ended.total += time;
    ++ended.count;
  }
  // Call it now and then.
  void report(Grains& grains) {
    for (Kind& kind : kinds_) {
      if (kind.ended.count > 0) grains.record_own(kind.ended);
      kind = {};
    }
  }

 private:
  struct Kind {
    Grains::Timing ended;  // Since the last report.
    std::optional<Duration> mean;
    bool is_fresh = false;
  };

  // A kind that displaces another loses that one's timings.
  Kind& kind_of(Grains::Key key) {
    Kind& kind = kinds_[key.hash() >> (64 - kKindBits)];
    if (kind.ended.key != key) kind = {{key}};
    return kind;
  }

  static constexpr int kKindBits = 4;

  std::array<Kind, 1 << kKindBits> kinds_;
};

}  // namespace lazuli::sched
