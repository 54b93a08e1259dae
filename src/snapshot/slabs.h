// Which objects of a heap are to be written, and where each will be. It is kept beside the heap.
//
// Any threads may call cover(), find() and mark() together.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <bit>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <utility>

#include "snapshot/heap_format.h"

namespace lazuli::snapshot {

class Slab {
 public:
  [[nodiscard]] size_t number() const { return number_; }
  [[nodiscard]] bool covers(const uint64_t* object) const { return object - index_of(object) == start_; }
  [[nodiscard]] bool has(const uint64_t* object) const { return marks_up_to(object) >> 63 != 0; }

  // Returns false if it was marked already.
  bool mark(const uint64_t* object, size_t words) {
    size_t at = index_of(object);
    const size_t end = at + words;
    const auto add = [&] {
      return marks_[at / 64].fetch_or(UINT64_MAX >> (64 - std::min<size_t>(end - at, 64)) << at % 64,
                                      kRelaxed);
    };
    if ((add() >> at % 64 & 1) != 0) return false;
    while ((at = (at | 63) + 1) < std::min(end, kGranuleWords)) add();
    if (end > kGranuleWords) overhanging_ = {object, words};
    return true;
  }

  // Marks that one thread has made in one word, and has yet to show the others, since that is dear. Meanwhile
  // another may visit the same objects, which does no harm.
  class Pending {
   public:
    Pending() = default;
    Pending(const Pending&) = delete;
    Pending& operator=(const Pending&) = delete;
    ~Pending() { show(); }

    // Returns false if this has it already.
    bool mark(Slab& slab, const uint64_t* object, size_t words) {
      const size_t at = index_of(object);
      if (at % 64 + words > 64) return slab.mark(object, words);
      if (word_ != &slab.marks_[at / 64]) {
        show();
        word_ = &slab.marks_[at / 64];
      }
      return (std::exchange(marks_, marks_ | UINT64_MAX >> (64 - words) << at % 64) >> at % 64 & 1) == 0;
    }

   private:
    void show() {
      if (word_ != nullptr) word_->fetch_or(std::exchange(marks_, 0), kRelaxed);
    }

    std::atomic<uint64_t>* word_ = nullptr;
    uint64_t marks_ = 0;
  };

  // Once all are marked, and before the rest.
  void count();
  [[nodiscard]] size_t words() const { return words_; }
  [[nodiscard]] size_t words_before(const uint64_t* object) const {
    return marks_before_[index_of(object) / 64] + std::popcount(marks_up_to(object)) - 1;
  }
  // Empty unless its last object is larger than a granule.
  [[nodiscard]] std::span<const uint64_t> large() const {
    return overhanging_.first(overhanging_.size() > kGranuleWords ? overhanging_.size() : 0);
  }
  // `visit` returns the object's words.
  template <typename Visit>
  void for_each_small(const Visit& visit) const {
    const size_t end = large().empty() ? kGranuleWords : index_of(large().data());
    for (size_t at = 0; at < end;) {
      const uint64_t marks = marks_[at / 64].load(kRelaxed) >> at % 64;
      if ((marks & 1) != 0)
        at += visit(start_ + at);
      else
        at = marks == 0 ? (at | 63) + 1 : at + std::countr_zero(marks);
    }
  }

 private:
  friend class Tract;

  static constexpr auto kRelaxed = std::memory_order_relaxed;

  static size_t index_of(const uint64_t* object) {
    return reinterpret_cast<uintptr_t>(object) / sizeof(uint64_t) % kGranuleWords;
  }
  // The object's own is the highest bit.
  [[nodiscard]] uint64_t marks_up_to(const uint64_t* object) const {
    return marks_[index_of(object) / 64].load(kRelaxed) << (63 - index_of(object) % 64);
  }

  const uint64_t* start_ = nullptr;
  size_t number_ = 0;
  size_t words_ = 0;
  std::span<const uint64_t> overhanging_;
  // A bit for each live word of the granule, and how many come before each 64.
  std::array<uint16_t, kGranuleWords / 64> marks_before_{};
  std::array<std::atomic<uint64_t>, kGranuleWords / 64> marks_{};
};

class Tract {
 public:
  // A tract's *address* is that of its memory, divided by its size.
  static uint64_t address_of(const uint64_t* object) {
    return reinterpret_cast<uintptr_t>(object) >> heap::kChunkShift;
  }
  static Words memory_at(uint64_t address) {
    return {Value{address << heap::kChunkShift}.object(), heap::kChunkWords};
  }

  Tract(uint64_t address, size_t number);

  [[nodiscard]] size_t number() const { return slabs_[0].number() / kTractSlabs; }
  [[nodiscard]] Words memory() const { return {slabs_[0].start_, heap::kChunkWords}; }
  [[nodiscard]] std::span<const Slab> slabs() const { return slabs_; }
  Slab& slab_of(const uint64_t* object) {
    return slabs_[(reinterpret_cast<uintptr_t>(object) >> kGranuleShift) % kTractSlabs];
  }

  // As in Slab.
  void count();
  [[nodiscard]] size_t words() const { return words_; }

  [[nodiscard]] std::string save_marks() const;
  // It must have none, and the objects must still be there.
  void restore_marks(std::string_view saved);

 private:
  size_t words_ = 0;
  std::array<Slab, kTractSlabs> slabs_;
};

class Slabs {
 public:
  // `addresses` has that of the tract with each number, or 0. New ones are added. `prepare` gets each tract
  // before any other thread can see it.
  Slabs(std::vector<uint64_t>& addresses, std::function<void(Tract&)> prepare);

  // Null if nothing of that tract has been covered.
  [[nodiscard]] Slab* find(const uint64_t* object) const {
    const Middle* middle = top_[digit(object, 2)];
    const Bottom* bottom = middle == nullptr ? nullptr : (*middle)[digit(object, 1)].load();
    Tract* tract = bottom == nullptr ? nullptr : (*bottom)[digit(object, 0)].load();
    return tract == nullptr ? nullptr : &tract->slab_of(object);
  }
  [[nodiscard]] bool has(const uint64_t* object) const {
    const Slab* slab = find(object);
    return slab != nullptr && slab->has(object);
  }
  Slab& cover(const uint64_t* object) {
    Slab* slab = find(object);
    return slab != nullptr ? *slab : add(object).slab_of(object);
  }
  [[nodiscard]] size_t numbers() const { return addresses_.size() * kTractSlabs; }
  // Null unless the tract with that number has been covered.
  [[nodiscard]] const Tract* numbered(size_t number) const { return numbered_[number]; }
  // In the order in which they were covered.
  std::deque<Tract>& all() { return tracts_; }

 private:
  // Three digits span all 47 bits of an address.
  static constexpr int kDigitBits = 10;
  template <typename Below>
  using Level = std::array<std::atomic<Below*>, size_t{1} << kDigitBits>;
  using Bottom = Level<Tract>;
  using Middle = Level<Bottom>;

  static size_t digit(const uint64_t* object, int place) {
    return (Tract::address_of(object) >> place * kDigitBits) % (size_t{1} << kDigitBits);
  }
  Tract& add(const uint64_t* object);
  size_t number_for(uint64_t address);

  Level<Middle> top_{};
  alignas(64) std::mutex mutex_;
  std::vector<uint64_t>& addresses_;
  std::function<void(Tract&)> prepare_;
  absl::flat_hash_map<uint64_t, size_t> numbers_;
  size_t least_vacancy_ = 0;
  std::deque<Middle> middles_;
  std::deque<Bottom> bottoms_;
  std::deque<Tract> tracts_;
  std::vector<const Tract*> numbered_;
};

}  // namespace lazuli::snapshot
