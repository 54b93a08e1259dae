// One job's waiting sparks on one node: a queue for each evaluator, and stealing between them.
//
// Thread-safe under heap access, but for the calls marked as the loop's. An evaluator adds only to its own
// queue. A thief tries a queue's latch once, and turns to another queue if it is taken, so thieves never
// wait.
//
// Note [Stealing between evaluators]
// A thief takes the earliest spark that is ripe (see Note [Ranks]), so the evaluators work together where one
// processor would be, and little is wasted if the search stops early. A spark is ripe once it has waited for
// a while: its creator has spent that long on its siblings, so it is probably worth a steal. If none is ripe,
// an idle thief takes the shallowest, which is probably the largest. Short sparks go in batches. A batch is
// its thief's alone, until one of its sparks turns out not to be short.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <deque>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "base/spin_lock.h"
#include "heap/heap.h"
#include "machine/spark_pool.h"
#include "sched/local/spark_queue.h"

namespace lazuli::sched {

class Sparks : private heap::Roots {
 public:
  using Group = SparkQueue::Group;
  using Filter = absl::FunctionRef<bool(const Group&)>;

  struct Taken {
    Value thunk;
    Rank rank;
    Grains::Key key;
  };

  // What an evaluator would start.
  struct Wish {
    const Rank* before = nullptr;  // That of the work that it has, if any.
    Filter accept;
    // How many of a group's sparks to take at once.
    absl::FunctionRef<size_t(const Group&)> batch;
    Time now;
    // If set, it also looks at other queues for earlier sparks that have waited so long.
    std::optional<Duration> ripe_after;
  };

  Sparks(heap::Heap& heap, size_t evaluators);
  Sparks(const Sparks&) = delete;
  Sparks& operator=(const Sparks&) = delete;
  ~Sparks() override;

  // The sparks that a task has just made. `serial` counts all that it has made.
  void add_made(std::span<const machine::Spark> made, const Rank& parent, uint64_t serial,
                const SparkQueue::Origin& origin, const OpenLists& lists = {});
  void add(const Rank& rank, Value thunk, const SparkQueue::Origin& origin);
  // The next of the calling evaluator's batch.
  std::optional<Taken> take_batched();
  // Puts the rest of that batch in its queue. Returns whether there was any.
  bool share_batch() { return share_batch(own()); }
  // The earliest in its queue.
  std::optional<Taken> take_own();
  std::optional<Taken> take(const Wish& wish);

  // These need no heap access. They count some sparks that have been entered.
  [[nodiscard]] bool empty() const { return stocked_ == 0; }
  [[nodiscard]] size_t size_of(size_t evaluator) const {
    return stores_[evaluator].size.load(std::memory_order_relaxed);
  }
  [[nodiscard]] size_t size() const;
  // About the memory of one queue.
  [[nodiscard]] size_t bytes_of(size_t evaluator) const {
    return stores_[evaluator].bytes.load(std::memory_order_relaxed);
  }

  // The rest are the loop's, and as in SparkQueue.
  const Group* earliest(Filter accept = [](const Group&) { return true; });
  const Group* shallowest(Filter accept);
  void take(const Group& group, size_t count, std::vector<SparkQueue::Spark>& out);
  template <typename Visit>
  void visit_new(const Visit& visit) {
    for (Store& store : stores_) Latched(*this, store)->visit_new(visit);
  }
  template <typename Visit>
  void for_each(const Visit& visit) const {
    for (const Store& store : stores_) {
      store.queue.for_each(visit);
      for (const SparkQueue::Spark& spark : store.batch) visit(store.batch_rank, std::span(&spark, 1));
    }
  }
  template <typename Visit>
  void for_each_group(const Visit& visit) {
    for (Store& store : stores_) Latched(*this, store)->for_each_group(visit);
  }
  [[nodiscard]] uint64_t wasted() const;
  [[nodiscard]] size_t bytes() const;

 private:
  struct alignas(heap::kCacheLineBytes) Store {
    explicit Store(size_t evaluator) : queue(evaluator), random(evaluator + 1) {}

    // Thieves watch these three, so the queue keeps clear of them.
    SpinLock latch;
    std::atomic<bool> is_open = false;  // It has sparks, and nobody has its latch.
    std::atomic<Time> stocked_at{};     // No spark has waited for longer.

    alignas(heap::kCacheLineBytes) std::atomic<size_t> size = 0;
    std::atomic<size_t> bytes = 0;
    SparkQueue queue;

    // The rest is its evaluator's alone.
    alignas(heap::kCacheLineBytes) std::minstd_rand random;
    size_t last_victim = 0;
    std::vector<SparkQueue::Spark> batch;  // The next is last.
    Rank batch_rank;
    SparkQueue::Origin batch_origin;
    std::vector<SparkQueue::Spark> scratch;
  };

  // Holds a store's latch, and publishes its size afterwards.
  class Latched {
   public:
    Latched(Sparks& sparks, Store& store);
    // It fails if the store is empty or in use.
    Latched(Sparks& sparks, Store& store, std::try_to_lock_t tag);
    Latched(const Latched&) = delete;
    Latched& operator=(const Latched&) = delete;
    ~Latched();

    explicit operator bool() const { return store_ != nullptr; }
    SparkQueue* operator->() const { return &store_->queue; }

   private:
    Sparks& sparks_;
    Store* store_;
  };

  Store& own() { return stores_[heap::this_evaluator()]; }
  bool share_batch(Store& store);
  Taken take_first(const Latched& queue, const Group& group);
  std::optional<Taken> steal_earlier(const Wish& wish, std::optional<Rank> before);
  std::optional<Taken> steal_any(const Wish& wish);
  std::optional<Taken> steal(size_t victim, const Wish& wish,
                             absl::FunctionRef<const Group*(const Latched&)> find);
  void sweep_part(const heap::Collector& collector, size_t evaluator) override;

  heap::Heap& heap_;
  std::deque<Store> stores_;
  // How many queues are not empty. Idle evaluators spin on it.
  alignas(heap::kCacheLineBytes) std::atomic<size_t> stocked_ = 0;
  // Where earlier sparks were last found.
  alignas(heap::kCacheLineBytes) std::atomic<size_t> front_ = 0;
};

}  // namespace lazuli::sched
