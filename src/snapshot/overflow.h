// Puts a written heap straight into bales, for a host that has no room for it. For one thread.
//
// Note [Overflow]
// The Baler needs all of a heap in memory. This needs one frame at a time, and reads each twice. First it
// *surveys* them all, to learn which objects are pointed to from other frames, and which must stay by the
// rules of Note [Baling]. Then it *takes* each frame that has few ways in. Its small objects become one bale,
// in their order, and a large Bytes becomes a receipt. A long array is cut into slices, each of which joins
// the bale of its elements or else is one by itself. The result is a heap that the Baler could have left.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>
#include <vector>

#include "blob/stream.h"
#include "machine/machine.h"
#include "snapshot/heap_format.h"
#include "snapshot/lot_dealer.h"
#include "snapshot/slicing.h"

namespace lazuli::snapshot {

// Values are as they were written. Every call throws Error or std::out_of_range if they are malformed.
class Overflow {
 public:
  // An object in the heap whose fields are still as they were written.
  struct Unlinked {
    std::span<uint64_t> words;
    uint64_t place = 0;
    bool is_tag = false;  // Of a new bale. Then only its exits are.
  };

  Overflow(machine::Machine& machine, std::span<const SlabSize> sizes, std::span<const FramePlan> frames,
           blob::Input& in, LotDealer& dealer);

  // For what something outside the heap points to.
  void hold(uint64_t value);
  // It reads no opaque frame, and drops those that go to other keepers.
  void survey();

  // These three follow those. The frames of a large object must come in order.
  [[nodiscard]] bool wants(const FramePlan& frame) const;
  void take(size_t number);
  // After the last frame.
  void take_arrays();
  // The name that the dealer has for one of the part's own lots.
  [[nodiscard]] uint64_t name_of_lot(size_t index) const { return frames_.size() + index; }
  // For an annex, which loads none of their receipts.
  void take_lots();

  // What stands for a value of a frame that it has taken. Any threads may call it.
  [[nodiscard]] Value find(uint64_t value) const { return standing_.at(place_in(value)); }
  [[nodiscard]] std::span<const Unlinked> unlinked() const { return unlinked_; }

 private:
  // A bit for each word of the small objects, and one for the large object.
  struct Slab {
    std::vector<bool> is_entered;  // From outside its bale.
    std::vector<bool> stays;
    size_t slice_words = 0;  // That would join the bale of the tract which begins here.
  };

  struct Cut {
    size_t frame = 0;
    Slice slice;
    Value entry;  // Once it is in a bale.
  };

  // One that is being made.
  struct Bale {
    uint64_t number = 0;
    uint64_t name = 0;  // For the dealer.
    std::vector<uint64_t> body;
    std::vector<uint64_t> tag = std::vector<uint64_t>(2);  // The exits follow its header and its receipt.
    absl::flat_hash_map<uint64_t, size_t> exits;
    std::vector<Value> entries;

    uint64_t exit_to(uint64_t value);
  };

  // Without its tag.
  [[nodiscard]] static uint64_t place_in(uint64_t value) { return value & ~Value::kTagMask; }
  void mark(std::vector<bool> Slab::* marks, uint64_t value);
  [[nodiscard]] bool has(std::vector<bool> Slab::* marks, uint64_t value) const;
  // In words, if it is one of that frame's small objects.
  [[nodiscard]] std::optional<size_t> offset_in(const FramePlan& frame, uint64_t value) const;
  void for_each_small(const FramePlan& frame, Words words, const auto& visit) const;
  void survey_small(const FramePlan& frame, Words words);
  void survey_large(size_t number, Words words);
  void deal();
  [[nodiscard]] uint64_t name_of_cut(size_t cut) const { return name_of_lot(lot_weights_.size() + cut); }
  void take_small(size_t number, Words words);
  // `home` is the frame whose objects the bale begins with, or null.
  void take_slice(Cut& cut, Bale& bale, const FramePlan* home);
  Value add_entry(uint64_t number, size_t offset_words);
  void close(Bale& bale);
  void take_large(size_t number);
  Value add_unlinked(Words object, uint64_t place);

  heap::Heap& heap_;
  machine::Bales& bales_;
  std::span<const SlabSize> sizes_;
  std::span<const FramePlan> frames_;
  blob::Input& in_;
  LotDealer& dealer_;
  std::map<uint64_t, size_t> lot_weights_;  // By their numbers at the writer.
  std::vector<Slab> slabs_;
  std::vector<Cut> cuts_;
  std::map<size_t, std::vector<size_t>> cuts_of_arrays_;  // By slab.
  std::map<size_t, std::vector<size_t>> cuts_of_tracts_;
  absl::flat_hash_map<uint64_t, Value> standing_;  // By place: an entry, a receipt, or the object itself.
  std::vector<Unlinked> unlinked_;
  blob::Scratch<uint64_t> large_;  // So far.
};

}  // namespace lazuli::snapshot
