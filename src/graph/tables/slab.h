// Records with ids that are never used again, so that a stale id finds nothing. A record does not move.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

namespace lazuli::graph {

using Id = uint64_t;  // Never 0, and below 2^63.

template <typename Record>
class Slab {
 public:
  Id add(Record record) {
    if (free_.empty()) {
      free_.push_back(records_.size());
      records_.emplace_back();
      generations_.push_back(0);
    }
    const uint32_t index = free_.back();
    free_.pop_back();
    records_[index] = std::move(record);
    ++generations_[index];
    ++size_;
    return id_of(index);
  }

  Record* find(Id id) {
    const size_t index = id & kIndexMask;
    const bool is_live = index < generations_.size() && id_of(index) == id && generations_[index] % 2 == 1;
    return is_live ? &records_[index] : nullptr;
  }
  Record& operator[](Id id) { return records_[id & kIndexMask]; }

  void erase(Id id) {
    records_[id & kIndexMask] = {};
    if (++generations_[id & kIndexMask] < kLastGeneration) free_.push_back(id & kIndexMask);
    --size_;
  }

  [[nodiscard]] std::vector<Id> ids() const {
    std::vector<Id> ids;
    ids.reserve(size_);
    for (size_t index = 0; index < generations_.size(); ++index) {
      if (generations_[index] % 2 == 1) ids.push_back(id_of(index));
    }
    return ids;
  }
  [[nodiscard]] size_t size() const { return size_; }

 private:
  static constexpr int kIndexBits = 32;
  static constexpr uint64_t kIndexMask = UINT32_MAX;
  static constexpr uint32_t kLastGeneration = uint32_t{1} << 30;

  [[nodiscard]] Id id_of(size_t index) const { return Id{generations_[index]} << kIndexBits | index; }

  std::deque<Record> records_;
  std::vector<uint32_t> generations_;  // Odd while the record is live.
  std::vector<uint32_t> free_;
  size_t size_ = 0;
};

}  // namespace lazuli::graph
