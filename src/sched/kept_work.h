// The results of one job's finished sparks, by name (see closure_name.h). It outlives the job's runs.
// A node has its own and some of others'. Records are only appended, up to a bound.
//
// All the kept work of a node shares one room, of which each may hold as much as is still free. One that is
// full stays so, since a record may refer to earlier ones, and must not follow a gap.
//
// It is the loop's. Only copy(), has_any_of() and size() may be called from other threads meanwhile.
//
// A record is the number of the spark's code, its name, and its result as in flat_value.h.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "sched/closure_name.h"

namespace lazuli::sched {

struct KeptRoom {
  size_t limit_bytes = SIZE_MAX;
  size_t used_bytes = 0;
};

class KeptWork {
 public:
  static constexpr size_t kMaxBytes = size_t{128} << 20;

  explicit KeptWork(std::shared_ptr<KeptRoom> room = std::make_shared<KeptRoom>()) : room_(std::move(room)) {}
  KeptWork(const KeptWork&) = delete;
  KeptWork& operator=(const KeptWork&) = delete;
  ~KeptWork() { room_->used_bytes -= held_bytes_; }

  // A result of this node's. Returns whether it is new.
  bool add(uint32_t code, const Name& name, std::string_view result) {
    const size_t start = records_.size();
    if (!insert(code, name, result)) return false;
    own_.push_back(size() - 1);
    bytes_added_ += records_.size() - start;
    return true;
  }
  // The records of those that have been added since the last call.
  std::string take_own() {
    std::string own;
    for (uint64_t number : std::exchange(own_, {})) own += records(number, 0);
    return own;
  }

  // Adds whole records from another node, while it has less than `most_bytes`. Throws Error.
  void merge(std::string_view records, size_t most_bytes) {
    for (ByteReader in(records); !in.done();) {
      const auto code = static_cast<uint32_t>(in.varint());
      const Name name{in.word(), in.word()};
      const std::string_view result = in.sized();
      if (records_.size() < most_bytes) insert(code, name, result);
    }
  }

  [[nodiscard]] bool has_any_of(uint32_t code) const {
    const std::scoped_lock guard(lock_);
    return codes_.contains(code);
  }
  [[nodiscard]] std::optional<std::string> copy(const Name& name) const {
    const std::scoped_lock guard(lock_);
    const std::optional<std::string_view> result = find(name);
    return result ? std::optional<std::string>(*result) : std::nullopt;
  }
  [[nodiscard]] std::optional<std::string_view> find(const Name& name) const {
    const auto found = offsets_.find(name);
    if (found == offsets_.end()) return std::nullopt;
    return ByteReader(records().substr(found->second)).sized();
  }

  [[nodiscard]] std::string_view records() const { return records_.view(); }
  // The record of this number, and those that begin within `bytes` of it. It moves the number past them.
  [[nodiscard]] std::string_view records(uint64_t& number, size_t bytes) const {
    const size_t start = starts_.at(number);
    number = std::ranges::upper_bound(starts_, start + bytes) - starts_.begin();
    return records().substr(start, (number == starts_.size() ? records_.size() : starts_[number]) - start);
  }
  // In records.
  [[nodiscard]] size_t size() const {
    const std::scoped_lock guard(lock_);
    return starts_.size();
  }
  [[nodiscard]] size_t bytes_added() const { return bytes_added_; }
  [[nodiscard]] size_t bytes_merged() const { return records_.size() - bytes_added_; }
  [[nodiscard]] bool is_full() const { return lacks_room_ || records_.size() >= kMaxBytes; }
  // What it could hold if it were alone.
  [[nodiscard]] size_t capacity_bytes() const { return std::min(kMaxBytes, room_->limit_bytes / 2); }

 private:
  // Its name, and its part of the tables.
  static constexpr size_t kBytesPerRecord = 64;

  bool take_room(size_t bytes) {
    lacks_room_ = held_bytes_ + 2 * bytes > room_->limit_bytes - room_->used_bytes;
    if (lacks_room_) return false;
    held_bytes_ += bytes;
    room_->used_bytes += bytes;
    return true;
  }

  bool insert(uint32_t code, const Name& name, std::string_view result) {
    if (is_full() || offsets_.contains(name) || !take_room(kBytesPerRecord + result.size())) return false;
    const std::scoped_lock guard(lock_);
    // Growing would copy it again and again. Pages that are never written cost nothing.
    if (records_.size() > kMaxBytes / 128) records_.reserve(kMaxBytes + kMaxBytes / 8);
    codes_.insert(code);
    starts_.push_back(records_.size());
    records_.varint(code);
    records_.word(name.low);
    records_.word(name.high);
    offsets_.emplace(name, records_.size());
    records_.sized(result);
    return true;
  }

  std::shared_ptr<KeptRoom> room_;
  size_t held_bytes_ = 0;
  bool lacks_room_ = false;
  mutable std::mutex lock_;
  ByteWriter records_;
  std::vector<uint32_t> starts_;
  std::vector<uint32_t> own_;  // Their numbers.
  size_t bytes_added_ = 0;
  absl::flat_hash_map<Name, uint32_t> offsets_;
  absl::flat_hash_set<uint32_t> codes_;
};

}  // namespace lazuli::sched
