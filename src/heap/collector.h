// One thread's share of a collection. It goes depth first, so a list or a tree ends up in the order in which
// it is walked. It also removes indirections and evaluates selector thunks whose record is ready.
//
// An object that survives the nursery goes to a survivor space, and the next time to the old space. One that
// an old object points to goes there at once.
//
// Note [Suspended work]
// A minor collection cannot tell that an old thunk is dead. If its value is a stream, every cell made since
// is promoted, and so is the stream's last thunk, so this never stops. The thunks that a running task has put
// off, such as the later branches of a lazy tree, are of that kind, and they are few. So what its stack
// reaches through young objects alone stays young, however often it survives, up to a small share of a
// nursery. If it does not fit, that was wasted copying, so for a while only closures stay, or if they do not
// fit either, nothing.
//
// Not thread-safe: each thread has its own. Two that reach one object both copy it, and a compare-and-swap of
// its header picks the winner. For a selector or a big object, the header is first swapped for kBusy.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "code/object.h"
#include "heap/contents.h"
#include "heap/spaces.h"
#include "heap/tally.h"

namespace lazuli::heap {

class Collection;
class Collector;

using PartStep = std::function<void(Collector&, size_t evaluator)>;
// See Heap::collect_showing().
using Witness = std::function<void(Value)>;

enum class Ageing : uint8_t {
  AtOnce,
  Usual,
  Slow,  // For what a running task holds. See Note [Suspended work].
};

class alignas(kCacheLineBytes) Collector {
 public:
  Collector(Collection& collection, Spaces& spaces, size_t evaluator);

  [[nodiscard]] bool is_major() const { return major_; }
  [[nodiscard]] bool is_young(Value value) const {
    return !value.is_immediate() && spaces_.young.contains(value.object());
  }

  // Keeps a value, and updates the root. What it reaches is kept before the next call of trace_dependents.
  // `ageing` has no effect if it has been kept already.
  void trace(Value& root, Ageing ageing = Ageing::Usual) {
    if (may_be_condemned(root)) trace_condemned(root, ageing);
    if (witness_ != nullptr) (*witness_)(root);
  }
  // For an eden. The slot may be old, and its value is kept by drain().
  void trace_slot(Value* slot) { *pending_++ = slot; }
  void drain();
  // Whether a value has been kept so far; if so, updates the reference, skipping indirections. A minor
  // collection keeps every old object.
  bool survives(Value& reference) const;
  // Grows by the size of all that is kept in the old space. It waits for the other threads. Not for parts.
  size_t kept_bytes();

  // Takes a step for each evaluator's part, as in Roots, and waits until all that it has traced is kept. Not
  // for parts.
  void for_each_part(const PartStep& step);

  // Counts memory outside the heap that was searched for roots, such as a stack, in the cost of collecting.
  void note_scanned(size_t bytes) { tally_.root_words += bytes / kWordBytes; }

  // The owners of the blackholes that a major collection has kept so far, with repeats.
  std::vector<uint32_t>& reached_tasks() { return reached_tasks_; }

 private:
  friend class Collection;
  friend class Eden;

  static constexpr size_t kLanes = 8;

  template <bool kMajor, bool kShared>
  class Loop;

  // See Note [Lanes].
  struct Lane {
    Value** floor = nullptr;
    Value** pending = nullptr;
    uint64_t* top = nullptr;
    uint64_t* end = nullptr;
    Value* put_off = nullptr;  // The last slot whose long object was prefetched.
  };
  struct Seen {
    Value value;
    Header header;
  };

  // Before any work for the collection under way.
  void join();
  // Or before an evacuation, which copies to `room`.
  void join_evacuation(Words room);
  void begin_pending();
  Tally take_tally() { return std::exchange(tally_, {}); }
  [[nodiscard]] bool is_shared() const;
  void renew_lingering();
  void trace_allocations(Allocator& allocator);
  void push(std::span<Value* const> slots);

  [[nodiscard]] bool may_be_condemned(Value value) const {
    return !value.is_immediate() && (value.bits - young_from_ < 2 * Spaces::kPartBytes ||
                                     (major_ && tables_.contains(value.object())));
  }
  [[nodiscard]] bool is_condemned(Value value) const;
  void trace_condemned(Value& root, Ageing ageing);
  // Goes on until the fuel is spent or an odd address is next.
  void keep_pending();
  void survey_pending();
  template <bool kMajor, bool kShared>
  void run_loop();
  Value keep(Value value, Ageing ageing);
  Value copy(Value value, Header header, Ageing ageing);
  void mark(Value value, Header header);
  void note_reached(Header header, Value object);
  Value evaluate_selector(Value selector, Header header, int depth);
  static Seen peek(Value value);
  bool claim(Value value, Header header);
  void push_fields(uint64_t* object, size_t pointers);
  void push_condemned(Value* first, size_t count);
  void remember(Value* slot);
  void share();
  void begin_sample(size_t live_bytes);
  void sample_pending();

  Collection& collection_;
  Spaces& spaces_;
  const size_t evaluator_;
  const Arena::Tables tables_;
  OldSpace::Buffer& old_;
  uint64_t number_ = 0;  // Of the collection that it has joined.
  bool major_ = false;
  const Witness* witness_ = nullptr;
  const Witness* surveyor_ = nullptr;
  bool is_evacuating_ = false;
  uintptr_t young_from_ = 0;
  uint64_t* new_from_ = nullptr;  // The part in which objects are made.
  uint64_t* survivor_top_ = nullptr;
  uint64_t* survivor_end_ = nullptr;
  // What may still stay young for a second time.
  ptrdiff_t lingering_words_ = 0;
  uint32_t lingering_kinds_ = 0;
  uint64_t next_lingering_trial_ = 0;  // The number of a collection.
  // A stack of slots that wait to be copied from. An odd address stands for a piece of an array, and
  // one also lies below the bottom.
  Value** floor_ = nullptr;
  Value** bottom_ = nullptr;
  Value** pending_ = nullptr;
  Value** peak_ = nullptr;
  std::array<Lane, kLanes> lanes_;
  size_t fuel_ = 0;  // Slots until the next chance to share.
  Value* last_bottom_ = nullptr;
  size_t chances_ = 0;
  uint64_t reported_words_ = 0;
  bool has_woken_helper_ = false;
  std::vector<uint32_t> reached_tasks_;
  ContentsSample sample_;
  alignas(kCacheLineBytes) Tally tally_;  // Of all collections.
};

}  // namespace lazuli::heap
