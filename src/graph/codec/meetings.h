// Remembers how often a walk has met each object, in two bits for each 16 bytes of the heap. It goes by where
// objects lie, so it is a hint that collections wipe. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <memory>

#include "code/object.h"

namespace lazuli::graph {

class Meetings {
 public:
  enum class Met : uint8_t { Never, Once, Twice, AsPiece };

  // One object's bits.
  class Place {
   public:
    Place(uint64_t& word, unsigned shift) : word_(word), shift_(shift) {}
    [[nodiscard]] Met get() const { return static_cast<Met>(word_ >> shift_ & 3); }
    void set(Met met) { word_ = (word_ & ~(uint64_t{3} << shift_)) | static_cast<uint64_t>(met) << shift_; }

   private:
    uint64_t& word_;
    unsigned shift_;
  };

  [[gnu::always_inline]] Place of(Value object) {
    const uint64_t number = object.bits / kPageBytes;
    Recent& recent = recent_[number % recent_.size()];
    if (recent.number != number) [[unlikely]]
      recent = {number, page(number)};
    return {(*recent.page)[object.bits % kPageBytes / kWordCovers],
            static_cast<unsigned>(object.bits % kWordCovers / kLeastObjectBytes * 2)};
  }

  // Wipes each page for whose first object `has_moved` holds.
  template <typename HasMoved>
  void wipe(const HasMoved& has_moved) {
    absl::erase_if(pages_, [&](const auto& page) { return has_moved(Value{page.first * kPageBytes}); });
    recent_ = {};
  }

 private:
  static constexpr uint64_t kLeastObjectBytes = 16;
  static constexpr uint64_t kWordCovers = 32 * kLeastObjectBytes;
  static constexpr uint64_t kPageBytes = uint64_t{256} << 10;

  using Page = std::array<uint64_t, kPageBytes / kWordCovers>;
  struct Recent {
    uint64_t number = 0;
    Page* page = nullptr;
  };

  [[gnu::noinline]] Page* page(uint64_t number) {
    std::unique_ptr<Page>& found = pages_[number];
    if (!found) found = std::make_unique<Page>();
    return found.get();
  }

  absl::flat_hash_map<uint64_t, std::unique_ptr<Page>> pages_;
  std::array<Recent, 1024> recent_;
};

}  // namespace lazuli::graph
