// All the memory that a node shares with one of its workers. The worker can write anything anywhere in it.
#pragma once

#include <atomic>
#include <csignal>
#include <cstdint>
#include <span>

#include "base/descriptor.h"
#include "base/time.h"
#include "worker/grant.h"
#include "worker/letters.h"

namespace lazuli::worker {

// Gets the attention of a worker's loop, in the cheapest way for what that is doing. Thread-safe.
//
//                      begin_slice, sleep                     ring
//     awake ---------------------------------> in a slice ------------> rung
//       ^                                      or asleep                  |
//       '------------------------------ begin_round ----------------------'
class LoopBell {
 public:
  // It interrupts a slice.
  static constexpr int kSignal = SIGURG;

  // Returns whether the loop is in a slice, which the caller must then interrupt.
  [[nodiscard]] bool ring();

  // The rest is the loop's. These two return false if it has been rung in this round.
  void begin_round() { state_.exchange(kAwake); }
  bool begin_slice() { return change(kAwake, kInSlice); }
  bool end_slice() { return change(kInSlice, kAwake); }
  [[nodiscard]] bool is_rung() const { return state_ == kRung; }
  // Returns false if a signal ended it. It may then be called again.
  bool sleep(Time deadline);

 private:
  enum State : uint32_t { kAwake, kInSlice, kAsleep, kRung };  // NOLINT(performance-enum-size): a futex

  bool change(uint32_t from, uint32_t to) { return state_.compare_exchange_strong(from, to); }

  std::atomic<uint32_t> state_;
};

class SharedMemory {
 public:
  // All zeros is a new one. The bytes of the two rings follow it.
  struct Head {
    alignas(heap::kCacheLineBytes) Grant grant;
    alignas(heap::kCacheLineBytes) LoopBell loop_bell;
    // The worker has rung the node's bell since the node last looked.
    alignas(heap::kCacheLineBytes) std::atomic<uint32_t> has_rung_node;
    // Where each last ran: see node/escort.h.
    std::atomic<int> loop_processor;
    std::atomic<int> node_processor;
    Ring::Positions to_worker;
    Ring::Positions to_node;
  };

  // A ring passes no more than its size in each round of the loop. With many threads a round can take 10 ms,
  // since a pause waits for all. With few, a small ring stays in the cache. No job's limit counts the
  // rings, so a small node has small ones too.
  static constexpr size_t bytes_for(size_t threads, size_t node_bytes) {
    return size_t{threads < 8 || node_bytes < size_t{2} << 30 ? 4U : 32U} << 20;
  }
  // Its size is sealed, so no access to it can fault. These two throw Error.
  static Descriptor make_file(size_t wanted_bytes);
  explicit SharedMemory(const Descriptor& file);
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory();

  [[nodiscard]] Head& head() const { return *reinterpret_cast<Head*>(bytes_.data()); }
  [[nodiscard]] Ring to_worker() const {
    return {head().to_worker, bytes_.subspan(sizeof(Head), ring_bytes())};
  }
  [[nodiscard]] Ring to_node() const { return {head().to_node, bytes_.last(ring_bytes())}; }

 private:
  [[nodiscard]] size_t ring_bytes() const { return (bytes_.size() - sizeof(Head)) / 2; }

  std::span<char> bytes_;
};

}  // namespace lazuli::worker
