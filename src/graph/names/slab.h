// Records with ids that are never used again, so that a stale id finds nothing. A record does not move,
// unless its Storage says so.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

namespace lazuli::graph {

using Id = uint64_t;  // Never 0, and below 2^63.

template <typename Record, typename Storage = std::deque<Record>>
class Slab {
 public:
  Id add(Record record) {
    if (free_.empty()) {
      free_.push_back(generations_.size());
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

  [[nodiscard]] bool has(Id id) const {
    const size_t index = index_of(id);
    return index < generations_.size() && id_of(index) == id && generations_[index] % 2 == 1;
  }
  Record* find(Id id) { return has(id) ? &records_[index_of(id)] : nullptr; }
  Record& operator[](Id id) { return records_[index_of(id)]; }

  void erase(Id id) {
    records_[index_of(id)] = {};
    if (++generations_[index_of(id)] < kLastGeneration) free_.push_back(index_of(id));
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

  Storage& storage() { return records_; }
  [[nodiscard]] const Storage& storage() const { return records_; }
  static size_t index_of(Id id) { return id & kIndexMask; }  // In that.

 private:
  static constexpr int kIndexBits = 32;
  static constexpr uint64_t kIndexMask = UINT32_MAX;
  static constexpr uint32_t kLastGeneration = uint32_t{1} << 30;

  [[nodiscard]] Id id_of(size_t index) const { return Id{generations_[index]} << kIndexBits | index; }

  Storage records_;
  std::vector<uint32_t> generations_;  // Odd while the record is live.
  std::vector<uint32_t> free_;
  size_t size_ = 0;
};

}  // namespace lazuli::graph
