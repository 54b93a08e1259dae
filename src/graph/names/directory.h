// Which local object each address stands for, and back. Few of the objects that cross a link have one: see
// Note [Landmarks]. Addresses are given out in the order of packing, so entries are kept in pages of
// neighbours.
//
// Entries are weak, unless pinned or cached. An Entry that is not pinned is valid until the next collection.
// Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "graph/names/address.h"
#include "graph/names/marks.h"
#include "graph/names/object_index.h"
#include "heap/heap.h"
#include "machine/failure.h"
#include "machine/joint.h"

namespace lazuli::graph {

using Entry = uint32_t;
inline constexpr Entry kNoEntry = 0;

enum class Flag : uint8_t {
  Bound,
  Copy,      // Bound to an evaluated object, whose own address this is. A thunk's address is not its value's.
  Pinned,    // Another node holds it.
  Cached,    // Loans have used it lately.
  Stale,     // Cached, but not used in this period.
  Shared,    // This node has sent its contents, or mentioned it unevaluated.
  Settled,   // A thunk that is to be evaluated here.
  Repeated,  // A thunk that other nodes have too. See Note [Copies of thunks].
  Spent,     // A thunk whose value has been here, or a selector that has been run. See spend_thunks().
  Selector,  // Bound to one, now or before.
  Joint,     // Made for a joint, and not for a thunk that has become one. See Note [Joints].
  Partial,   // A result that was written back in part.
  Private,   // Mentioned once, in what is probably one reader's alone.
  Doomed,    // A census may be about to drop the holds that it leads to. See Note [Doomed garbage].
  Visited,   // In the packet being made.
  Count,
};

class Directory {
 public:
  explicit Directory(heap::Heap& heap);

  // Never finds a failure: one object stands for all the different values that failed for want of the same
  // one.
  [[nodiscard]] Entry find(Value object) const {
    if (object.is_immediate() || (can_mark(object) && !has_mark(object.header(), Mark::Named)))
      return kNoEntry;
    const Entry entry = index_.find(object);
    if (!is_bound(entry) || value(entry) != object || !is_name_of(entry, object)) return kNoEntry;
    return machine::is_failure(object) ? kNoEntry : entry;
  }
  [[nodiscard]] Entry find(Address address) const {
    const Entry entry = page_number(address) * kPageEntries + address.slot % kPageEntries;
    return is_bound(entry) ? entry : kNoEntry;
  }
  // Like find(), and makes an entry for an exit of a region.
  Entry look_up(Address address);
  using Exits = std::function<std::optional<Value>(Address)>;
  void set_exits(Exits exits) { exits_ = std::move(exits); }
  // Gives a new address to an object that has none.
  Entry add(Value object) {
    const Entry entry = bind({kSelf, next_slot_++}, object);
    if (machine::is_joint(object)) set(entry, Flag::Joint);
    return entry;
  }
  [[nodiscard]] uint64_t next_slot() const { return next_slot_; }
  // Before any is given out. The lower ones keep their meaning from the run that a snapshot was taken of.
  void start_slots_at(uint64_t slot) {
    LAZULI_CHECK_JOB(next_slot_ == 0);
    next_slot_ = slot;
  }
  // The object's entry, with a new address if it has none.
  Entry name(Value object) {
    const Entry entry = find(object);
    return entry != kNoEntry ? entry : add(object);
  }
  // Flags stay if the address was bound already.
  Entry bind(Address address, Value object) {
    uint32_t number = page_number(address);
    if (number == 0) number = add_page(address);
    const Entry entry = number * kPageEntries + address.slot % kPageEntries;
    Page& found = page(entry);
    // The recipe of a lent selector may have become its field by now. See spend_if_selected().
    const bool is_stand_in = has(entry, Flag::Selector) && !object.is_evaluated() &&
                             object.kind() != Kind::Remote && object != value(entry);
    if (is_stand_in) set(entry, Flag::Spent);
    found.mask(Flag::Bound) |= bit(entry);
    if (object.is_evaluated()) found.mask(Flag::Copy) |= bit(entry);
    if (!object.is_evaluated() && object.kind() == Kind::Selector) set(entry, Flag::Selector);
    found.values[entry % kPageEntries] = object;
    if (!object.is_immediate() && !is_stand_in) index_.set(object, entry);
    if (!object.is_immediate() && can_mark(object)) set_mark(object, Mark::Named);
    if (heap_.is_young(object)) young_.push_back(entry);
    return entry;
  }
  // The entry must not be pinned.
  void unbind(Entry entry) { keep_only(page(entry), ~bit(entry)); }

  [[nodiscard]] Value value(Entry entry) const { return follow(page(entry).values[entry % kPageEntries]); }
  [[nodiscard]] Address address(Entry entry) const {
    return {page(entry).first.origin, page(entry).first.slot + entry % kPageEntries};
  }
  [[nodiscard]] bool has(Entry entry, Flag flag) const { return (page(entry).mask(flag) & bit(entry)) != 0; }
  void set(Entry entry, Flag flag) { page(entry).mask(flag) |= bit(entry); }
  void assign(Entry entry, Flag flag, bool is_set) { is_set ? set(entry, flag) : clear(entry, flag); }
  void clear_all(Flag flag);
  void clear(Entry entry, Flag flag) { page(entry).mask(flag) &= ~bit(entry); }
  // Returns whether the entry had been visited since the last call of end_visits.
  bool visit(Entry entry) {
    uint64_t& visited = page(entry).mask(Flag::Visited);
    if (visited == 0) visited_pages_.push_back(entry / kPageEntries);
    return (std::exchange(visited, visited | bit(entry)) & bit(entry)) != 0;
  }
  // Returns how many there were.
  size_t end_visits();

  // A reader has been sent the value, has asked for it, or sent it here. It may have dropped it since.
  [[nodiscard]] bool is_reader(Entry entry, PeerId peer) const {
    for (const Reader& reader : page(entry).readers) {
      if (reader.peer == peer) return (reader.read & bit(entry)) != 0;
    }
    return false;
  }
  void add_reader(Entry entry, PeerId peer) { reader(page(entry), peer).read |= bit(entry); }
  // Whether it is an input of so many loans that a borrower probably has it, from one lender or another.
  [[nodiscard]] bool is_widespread(Entry entry) const {
    // A wrong guess costs a round trip, but lets a relay send the rest of an input that packets cut.
    const size_t least = has_cut_inputs_ ? 3 : 16;
    return has(entry, Flag::Shared) && (has(entry, Flag::Cached) || (page(entry).readers.size() >= least &&
                                                                     readers(entry).size() >= least));
  }
  void note_cut_input() { has_cut_inputs_ = true; }
  [[nodiscard]] std::vector<PeerId> readers(Entry entry) const;

  // An entry is pinned while any peer holds it. Returns false if this one did already.
  bool hold(Entry entry, PeerId peer);
  [[nodiscard]] bool is_held_by(Entry entry, PeerId peer) const;
  [[nodiscard]] bool is_doomed(Entry entry) const { return entry != kNoEntry && has(entry, Flag::Doomed); }
  [[nodiscard]] bool is_hidden_from(Entry entry, PeerId peer) const {
    return is_doomed(entry) && !is_held_by(entry, peer);
  }
  template <typename Visit>
  void for_each_holder(Entry entry, const Visit& visit) const {
    for (const Reader& reader : page(entry).readers) {
      if ((reader.held & bit(entry)) != 0) visit(reader.peer);
    }
  }
  void release(Entry entry, PeerId peer);
  [[nodiscard]] std::vector<std::pair<PeerId, Entry>> holds() const;
  [[nodiscard]] bool has_holds() const;
  void cache(Entry entry);
  // Drops what has not been cached again since the last call.
  void age_cache();
  void drop_cache();
  // Whether something that was cached has been cached again since the last call.
  bool take_cache_hit() { return std::exchange(has_cache_hit_, false); }
  // Before values are evicted. A thunk's value may also lie where the thunk reads it. So the placeholder that
  // takes its place there must never go by the thunk's address, or a copy of the thunk would need itself.
  void spend_thunks();
  // Unbinds the copies that nobody holds, so that later packets bring their own.
  void forget_copies();
  // Likewise the objects of any origin that are `chosen`, as if they had been collected.
  void forget_values(const std::function<bool(Entry)>& is_chosen);
  // What an entry points to cannot be spilled. So between these two calls, the chosen ones that are pinned
  // point to boxes. If an object has left by the second, its address only leads to it from then on.
  std::vector<Entry> box_values(const std::function<bool(Entry)>& is_chosen);
  void unbox_values(const std::vector<Entry>& boxed);
  [[nodiscard]] std::vector<Entry> entries() const;
  [[nodiscard]] size_t page_count() const { return numbers_.size(); }
  [[nodiscard]] size_t bytes() const { return page_count() * sizeof(Page) + index_.bytes(); }
  [[nodiscard]] size_t capacity() const { return page_count() * kPageEntries; }

  // The steps of a collection, in order. A placeholder that only recipes reach stays bound, so that it can
  // be an anchor; anything else must survive without them.
  void trace_pinned(heap::Collector& collector) { trace(collector, Flag::Pinned); }
  void trace_cached(heap::Collector& collector) { trace(collector, Flag::Cached); }
  void sweep(const heap::Collector& collector, const std::function<void(Address, Value)>& on_unbound = {});
  void sweep_placeholders(const heap::Collector& collector);

 private:
  static constexpr uint32_t kPageEntries = 64;

  struct Reader {
    PeerId peer = kNoPeer;
    uint64_t read = 0;
    uint64_t held = 0;
  };

  struct Recent {
    uint64_t key = UINT64_MAX;
    uint32_t number = 0;
  };

  struct Page {
    Address first;
    std::array<uint64_t, static_cast<size_t>(Flag::Count)> masks{};
    absl::InlinedVector<Reader, 2> readers;  // The latest is first.
    std::array<Value, kPageEntries> values;

    uint64_t& mask(Flag flag) { return masks[static_cast<size_t>(flag)]; }
  };

  static uint64_t bit(Entry entry) { return uint64_t{1} << entry % kPageEntries; }
  static uint64_t key(Address address) {
    return uint64_t{address.origin} << (Address::kSlotBits - 6) | address.slot / kPageEntries;
  }
  static void keep_only(Page& page, uint64_t mask) {
    for (uint64_t& flags : page.masks) flags &= mask;
  }

  [[nodiscard]] Page& page(Entry entry) const { return *pages_[entry / kPageEntries]; }
  [[nodiscard]] bool is_bound(Entry entry) const {
    return pages_[entry / kPageEntries] != nullptr && has(entry, Flag::Bound);
  }
  // A thunk's address is not its value's, nor a joint's, even if that has come to lie where the thunk did.
  [[nodiscard]] bool is_name_of(Entry entry, Value object) const {
    if (has(entry, Flag::Copy)) return true;
    return !object.is_evaluated() && !has(entry, Flag::Spent) &&
           (!machine::is_joint(object) || has(entry, Flag::Joint));
  }
  static Reader& reader(Page& page, PeerId peer) {
    if (page.readers.empty() || page.readers.front().peer != peer) bring_forward(page, peer);
    return page.readers.front();
  }
  static void bring_forward(Page& page, PeerId peer);
  // Gives 0 if there is none.
  [[nodiscard]] uint32_t page_number(Address address) const {
    const Recent& found = recent(address);
    return found.key == key(address) ? found.number : find_page(address);
  }
  Recent& recent(Address address) const {
    return recent_[(address.slot / kPageEntries + address.origin * size_t{97}) % recent_.size()];
  }
  [[nodiscard]] uint32_t find_page(Address address) const;
  uint32_t add_page(Address address);
  template <typename Visit>
  void for_each(Flag flag, const Visit& visit) const;
  void trace(heap::Collector& collector, Flag flag);
  void spend_if_selected(Entry entry, Value before);
  bool update(Entry entry, const heap::Collector& collector);
  void free_empty_pages();

  heap::Heap& heap_;
  Exits exits_;
  std::vector<std::unique_ptr<Page>> pages_;  // Page 0 is never used.
  std::vector<uint32_t> free_numbers_;
  absl::flat_hash_map<uint64_t, uint32_t> numbers_;
  mutable std::array<Recent, 512> recent_;
  // By where an object is. A hint, to be checked: only a major collection removes what has moved or died.
  ObjectIndex index_;
  size_t fresh_index_bytes_ = 0;
  bool is_reindexing_ = false;

  std::vector<Entry> young_;
  std::vector<Entry> doubtful_;
  std::vector<uint32_t> visited_pages_;
  std::vector<uint32_t> emptied_pages_;
  uint64_t next_slot_ = 0;
  bool has_cache_hit_ = false;
  bool has_cut_inputs_ = false;
};

}  // namespace lazuli::graph
