// Cuts a heap into bales: see Note [Bales]. For one pause, under Exclusive.
//
// Note [Baling]
// A major collection shows every object that something outside the heap points to, however weakly: a stack, a
// spark, a name. Those *stay*, and so do blackholes, Remotes, Cells and Failures, with what they point to. So
// no table and no task can tell that anything has moved, but by finding a Remote in a field.
//
// One walk then goes depth first from all that stays. It copies each object into the open bale, and leaves
// its Spot in its place. A pointer to it from any other bale, or from what stays, is led to an entry. Nothing
// reaches the originals after that, and a second collection frees them.
//
// It takes all that it can, hot or cold. What is in use comes back at about what it cost to write, so that is
// within a constant factor of the best choice, and the next round is as far off as can be.
//
// Note [Forks]
// Every look-up in a tree passes through its top, which would come back after each round, in many pieces. So
// when it makes parcels, an object stays if two of its fields each lead to a parcel's worth. A tree has fewer
// such *forks* than parcels, and a look-up then opens one parcel. They get at most a quarter of the limit.
//
// Note [Slices]
// A long array and its small elements can be more than any bale holds, and an entry for each element would
// free nothing. So it is cut into *slices*: shorter arrays, each in a bale with its elements. The array's own
// entry has a tag without a body, whose exits are the slices. Entering it opens them all, and joins them.
//
// Note [Shared weight]
// What is light goes along with whatever points to it, since an entry would free nothing. Small things that
// share a large one must not each seem heavy. So what was counted for one that is left out of a parcel counts
// for no other, and is an exit for them too. Nor do Bytes count that go alone.
//
// Note [Leaves]
// Two structures of the same boxed numbers have no small cut, and an entry takes more than such a *leaf*. So
// each of the first few bales that point to one gets a copy of its own.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/spin_lock.h"
#include "machine/machine.h"
#include "machine/spill/bales.h"
#include "machine/spill/parcels.h"

namespace lazuli::machine {

class Baler {
 public:
  // Makes the first collection. If run() is to follow, nothing may change the heap in between.
  explicit Baler(Machine& machine);
  // Half of it cannot be undone. `may_leave` is asked of each field of a Remote: whether its readers test it.
  void run(const BalingPlan& plan, bool (*may_leave)(Header remote, size_t field) = nullptr) noexcept;

 private:
  // The objects that stay, of one chunk of addresses.
  struct Marks {
    uint64_t* first = nullptr;
    std::array<uint64_t, heap::kChunkWords / 64> bits{};
  };

  void mark(Value object);
  void for_each_mark(const auto& visit);
  void keep(Value object);
  // These two lead the fields of something that stays to what has become of their objects.
  void settle_fields(Value holder, bool is_small);
  void settle(Value& field, bool is_small);
  void settle_all();
  // Whether what could move with it comes to so many words.
  bool weighs(Value value, size_t words);
  // `weight_of` gives 0 for an object that is to be passed by.
  bool weighs(Value value, size_t words, const auto& weight_of);
  size_t movable_words(Value value);
  // Whether fewer words are its own: see Note [Shared weight].
  bool is_light(Value value, size_t words);
  bool is_fork(Value value);
  [[nodiscard]] bool can_move(Value value) const;
  [[nodiscard]] bool goes_alone(Header header) const;
  [[nodiscard]] bool is_long_array(Header header) const;
  // The word that says where it has gone: its entry or receipt, or twice its Spot plus 1. Null if it is here.
  uint64_t* trail_of(Value value);
  Value enter(uint64_t& trail);
  void take(Value root, bool is_known_light);
  // These two are for Note [Slices].
  void take_in_slices(Value array);
  // Removes the elements that it has taken, with those of fewer than `small_words`. Gives the slice's entry.
  Value take_slice(std::span<const Value>& elements, size_t small_words);
  size_t copy(Value value);  // Gives its offset.
  // What the field at this offset of the open parcel has for a value that it does not take now.
  uint64_t point_to(size_t at, Value value);
  uint64_t exit_to(Value value);
  [[nodiscard]] uint64_t trail_to(size_t offset) const;
  void restore_leaves();
  void close_parcel();
  void end_bale(Value tag);
  void close();

  heap::Heap& heap_;
  Bales& bales_;
  BalingPlan plan_;
  size_t most_words_;  // Of an object, and of a bale before its last one.
  bool has_stopped_ = false;
  size_t moved_bytes_ = 0;
  size_t added_bytes_ = 0;
  size_t kept_bytes_ = 0;

  SpinLock marks_lock_;
  std::vector<std::unique_ptr<Marks>> marks_;
  absl::flat_hash_map<uint64_t, Marks*> marks_by_chunk_;
  Marks* last_marks_ = nullptr;
  // Fields that wait for settle(), and whether they are known to lead to little.
  std::vector<std::pair<std::span<Value>, bool>> unsettled_;
  absl::flat_hash_map<uint64_t, uint64_t> trails_of_bytes_;  // An Integer may still need the original.
  uint64_t first_number_ = 0;
  std::vector<Value> tags_;  // From that number on.

  // The open bale.
  uint64_t number_ = 0;
  ParcelWriter parcels_;  // Those that are closed.
  std::vector<Value> entries_;
  std::vector<Value> leads_;  // Its exits, from which it is filled. They are settled once it has a tag.

  // The open parcel.
  heap::Region body_;
  std::vector<char> packed_;
  size_t words_ = 0;
  std::vector<uint32_t> pending_;           // Offsets of fields that still hold their Values.
  std::vector<Value> leaves_;               // Those that later bales may copy again.
  absl::flat_hash_set<uint64_t> left_out_;  // See Note [Shared weight].
  std::vector<Value> exits_;
  absl::flat_hash_map<uint64_t, uint32_t> exit_numbers_;
};

}  // namespace lazuli::machine
