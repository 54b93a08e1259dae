// One job's private heap on one node: nurseries, survivor spaces and an old space. docs/runtime.md has the
// design.
//
// Its evaluators share it, each under an Access and with a nursery of its own. Objects move only while a
// thread is at a safe point or has no Access, so C++ code may allocate freely and hold Values until then. To
// keep a Value longer, use a Handle, or be a Roots.
//
// What survives a minor collection twice, or is pointed to by an old object, goes to the old space, which has
// chunks of 256 KiB. Old objects of 128 KiB or more have pages of their own, and never move. A major
// collection copies what lives in sparse chunks, and only marks what lives in those that were 70% full.
//
// Every space starts in small pages and moves to huge ones once it is busy, so a small job stays small. Freed
// chunks are used again. A job keeps as many as it will fill before its next major collection, or has lately
// needed, and gives everything back when it ends.
//
// A page fault during a collection would hold up every thread. So a growing heap has a stock of new pages,
// which threads touch while nobody waits for them: when they are idle, or have nothing to trace. If that is
// not enough, a few do so before they go back to their tasks.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.h"
#include "code/object.h"
#include "heap/collection.h"
#include "heap/collector.h"
#include "heap/eden.h"
#include "heap/handles.h"
#include "heap/pacing.h"
#include "heap/region.h"
#include "heap/roots.h"
#include "heap/spaces.h"
#include "heap/world.h"

namespace lazuli::heap {

struct Options {
  size_t nursery_bytes = 0;               // 0 sizes it to the cache, and grows it while much survives.
  size_t limit_bytes = size_t{64} << 30;  // The owner enforces it.
  size_t evaluators = 1;
  bool is_timed = true;  // Otherwise its times are reckoned from bytes, so that a simulation repeats.

  [[nodiscard]] size_t threads() const { return is_timed ? evaluators : 1; }
};

struct Statistics {
  uint64_t allocated_bytes = 0;
  uint64_t promoted_bytes = 0;
  uint64_t eden_promoted_bytes = 0;  // Of those.
  uint64_t copied_bytes = 0;
  uint64_t minor_collections = 0;
  uint64_t major_collections = 0;
  size_t live_bytes = 0;  // After the last major collection.
  size_t peak_live_bytes = 0;
  Duration last_major_time{};
  Duration collection_time{};
};

class Heap {
 public:
  // The calling evaluator may use objects. It nests, and with one evaluator it may be left out. Under it,
  // never wait for a lock whose holder may reach a safe point.
  class Access {
   public:
    explicit Access(Heap& heap) : world_(heap.world_) { world_.enter(self_); }
    Access(const Access&) = delete;
    Access& operator=(const Access&) = delete;
    ~Access() { world_.leave(self_); }

   private:
    friend class Heap;

    World& world_;
    size_t self_ = this_evaluator();
  };

  // Access, while no other evaluator runs. It nests. Taking it under a mere Access is a safe point.
  class Exclusive {
   public:
    explicit Exclusive(Heap& heap) : access_(heap) {
      while (!access_.world_.try_stop(access_.self_)) access_.world_.park(access_.self_);
    }
    ~Exclusive() { access_.world_.resume(access_.self_); }

   private:
    Access access_;
  };

  explicit Heap(const Options& options);
  Heap(const Heap&) = delete;
  Heap& operator=(const Heap&) = delete;

  // The caller fills every field before the next collection, with plain stores. Never collects. Throws
  // OutOfMemory for an object that the limit cannot hold.
  Value allocate(Header header, bool is_lasting = false);
  // A fast allocate() for a constructor, a function or a thunk. Its pointers start as immediates, and must be
  // set by write(). `is_lasting` says that it will outlive the nursery.
  [[gnu::always_inline]] Value allocate_small(Header header, bool is_lasting) {
    Allocator& own = allocator();
    const size_t words = std::max<size_t>(1 + header.pointers() + header.raws(), 2);
    uint64_t* object = is_lasting || own.top > spaces_.limit(own) ? allocate_old(words)
                                                                  : std::exchange(own.top, own.top + words);
    object[0] = header.bits;
    object[1] = Value{}.bits;  // Every space has room beyond its last object.
    object[2] = Value{}.bits;
#pragma clang loop vectorize(disable) unroll(disable)
    for (size_t i = 2; i < header.pointers(); ++i) object[1 + i] = Value{}.bits;
    return {reinterpret_cast<uint64_t>(object) | header.tag()};
  }
  Value make_word(int64_t word);
  // Old room for several small objects, or for one of any size. The caller fills it, its pointers by write().
  uint64_t* allocate_words(size_t words) { return allocate_old(words); }
  // Likewise, a chunk in which the caller lays out so many words of objects that will live. It may leave
  // holes, and must leave the last kSmallWords.
  uint64_t* allocate_lasting_chunk(size_t words) {
    note_lasting(words * kWordBytes);
    spaces_.old.count(words * kWordBytes);
    return spaces_.old.allocate_dense_chunk();
  }
  Value make_bytes(std::string_view bytes);

  // So many bytes that the caller has just made old will live, so they bring the next major collection no
  // nearer. Call it before or soon after.
  void note_lasting(size_t bytes) { pacing_.note_lasting(bytes); }
  // Until further notice the old space will grow to so much, and mostly live. Under Exclusive.
  void expect_growth(size_t bytes) { pacing_.expect_growth(bytes); }
  [[nodiscard]] size_t lasting_bytes() const { return pacing_.lasting_bytes(); }  // Since the last major one.

  // Stores into an object that may be older than the last collection.
  void write(Value& slot, Value value) {
    slot = value;
    if (is_young(value) && !spaces_.young.contains(&slot)) remember(&slot);
  }

  // Only young objects move in a minor collection.
  [[nodiscard]] bool is_young(Value value) const {
    return !value.is_immediate() && spaces_.young.contains(value.object());
  }

  [[nodiscard]] bool needs_collection() const {
    return top() > limit() || request_.load(std::memory_order_relaxed) != 0;
  }
  // Whether the caller should come to a safe point soon.
  [[nodiscard]] bool should_stop() const { return request_ != 0 || world_.is_awaited(this_evaluator()); }
  // Lets another evaluator's stop pass, and any collection that has been requested.
  void safe_point() {
    if (should_stop()) stop_here();
  }
  // A minor collection at the next safe point, unless `major` is set or the old space has grown enough. It
  // needs no Access.
  void request_collection(bool major) { request_ |= major ? kMajorRequest : kMinorRequest; }
  void collect(bool major = false) {
    request_collection(major);
    stop_here();
  }
  // A major collection that shows each live object, and copies as little as it can. Fields cannot be followed
  // until it is over. Under Exclusive.
  void survey(const Witness& surveyor);
  // A major collection that shows, from any thread, each value that some Roots holds, strongly or weakly, and
  // each live blackhole, Remote, Failure and Cell. Under Exclusive.
  void collect_showing(const Witness& witness);

  // How the heap brings a running evaluator to a safe point. Called from any thread.
  void set_interrupter(std::function<void(size_t evaluator)> interrupter) {
    world_.set_interrupter(std::move(interrupter));
  }
  // Called during a large collection, or while the heap grows, to wake idle evaluators.
  void set_recruiter(std::function<void()> recruiter) { collection_.set_recruiter(std::move(recruiter)); }
  [[nodiscard]] bool wants_help() const { return collection_.wants_help(); }
  // Takes part in the collection that is under way, if any. It needs no Access.
  void help() {
    if (wants_help()) const Access access(*this);
  }
  // An idle evaluator should touch its pages.
  Stock& stock() { return spaces_.old.stock(); }

  struct Substitution {
    Value object;  // Evaluated, and of two words at least.
    Value substitute;
  };
  // A major collection, after which every field and weak reference that pointed to one of the objects points
  // to its substitute. Roots keep the object, since what is on a stack must stay evaluated. Under
  // Exclusive.
  void substitute(std::span<const Substitution> substitutions);

  void add_roots(Roots* roots);
  void remove_roots(Roots* roots);

  [[nodiscard]] size_t evaluators() const { return options_.evaluators; }
  [[nodiscard]] size_t old_bytes() const { return spaces_.old.bytes(); }  // Live or not.
  // What the last collection copied from that evaluator's roots, but for the work that others took over.
  [[nodiscard]] size_t copied_words(size_t evaluator) const {
    return spaces_.allocators[evaluator].copied_words;
  }
  // All that allocate() and its eden have ever made old for the calling evaluator.
  [[nodiscard]] uint64_t own_born_old_bytes() const { return allocator().born_old_bytes; }
  [[nodiscard]] size_t limit_bytes() const { return options_.limit_bytes; }
  [[nodiscard]] const Statistics& statistics() const { return statistics_; }
  // Under Exclusive. Empty until a major collection has found a megabyte.
  [[nodiscard]] const Contents& peak_contents() const { return collection_.peak_contents(); }
  [[nodiscard]] Duration age() const {
    return options_.is_timed ? now() - made_at_ : Duration(4 * statistics_.allocated_bytes);
  }

  // For the evaluator, whose code allocates in the nursery directly.
  [[nodiscard]] uint64_t* top() const { return allocator().top; }
  [[nodiscard]] uint64_t* limit() const { return spaces_.limit(allocator()); }
  [[nodiscard]] uint64_t* nursery() const { return allocator().nursery; }
  [[nodiscard]] uint64_t* nurseries() const { return spaces_.nurseries(); }  // Where all of them start.
  void set_top(uint64_t* top) { allocator().top = top; }
  // See Note [Edens]. In one, all that is allocated must fit its room, and no safe point may be passed.
  bool try_eden();
  [[nodiscard]] bool is_in_eden() const { return edens_[this_evaluator()].is_open(); }
  // `trace` gives the collector all that points into it, and drains it.
  void evacuate_eden(size_t cost_words, absl::FunctionRef<void(Collector&)> trace) noexcept;
  void remember(Value* slot) { allocator().remembered[spaces_.side].push_back(slot); }

 private:
  friend class Handle;

  static constexpr size_t kMaxUncountedWords = 512;
  static constexpr uint8_t kMinorRequest = 1;
  static constexpr uint8_t kMajorRequest = 2;

  Allocator& allocator() { return spaces_.allocators[this_evaluator()]; }
  [[nodiscard]] const Allocator& allocator() const { return spaces_.allocators[this_evaluator()]; }
  [[gnu::always_inline]] uint64_t* allocate_old(size_t words) {
    Allocator& own = allocator();
    if ((own.uncounted_words += words) > kMaxUncountedWords) count_old();
    return spaces_.old.allocate(own.old, words);
  }
  void count_old();
  void stop_here();
  // Half a collection cannot be undone, and the other evaluators would wait for its end.
  void run_collection(const Collection::Plan& plan, Time start) noexcept;

  Options options_;
  Spaces spaces_;
  Signal parked_{Signal::Waiter::Helper};
  Collection collection_;
  std::deque<Eden> edens_;
  bool are_several_busy_ = false;  // At the last collection.
  World world_;
  alignas(kCacheLineBytes) std::atomic<uint8_t> request_ = 0;
  alignas(kCacheLineBytes) std::atomic<size_t> born_old_bytes_ = 0;
  Pacing pacing_;
  Time made_at_ = now();
  Time resumed_at_ = made_at_;
  Handles handles_;
  std::mutex roots_mutex_;
  std::vector<Roots*> roots_;
  Statistics statistics_;
};

// A strong reference. A minor collection pays only for handles of young objects. It must not outlive its
// heap.
class Handle {
 public:
  Handle() = default;
  Handle(Heap& heap, Value value) : heap_(&heap), slot_(heap.handles_.add()) { set(value); }
  Handle(Handle&& other) noexcept : heap_(std::exchange(other.heap_, nullptr)), slot_(other.slot_) {}
  Handle& operator=(Handle&& other) noexcept {
    std::swap(heap_, other.heap_);
    std::swap(slot_, other.slot_);
    return *this;
  }
  ~Handle() {
    if (heap_ != nullptr) heap_->handles_.remove(slot_);
  }

  explicit operator bool() const { return heap_ != nullptr; }
  [[nodiscard]] Value get() const { return follow(*slot_); }
  void set(Value value) {
    if (heap_->is_young(value) && !heap_->is_young(*slot_)) heap_->handles_.note_young(slot_);
    *slot_ = value;
  }

 private:
  Heap* heap_ = nullptr;
  Value* slot_ = nullptr;
};

}  // namespace lazuli::heap
