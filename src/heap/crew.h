// How the threads of one collection share its work. The leader is the evaluator that has stopped the rest,
// and any that is parked may help. Thread-safe.
//
// Work comes in two forms. A round has one part for each evaluator, which that evaluator takes if it is
// there, and the leader if not. An offer is a batch of slots that a busy thread holds out, and takes back if
// nobody else has. Nobody waits for a thread that has taken neither, so one without a core delays nothing.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "code/object.h"
#include "heap/signal.h"

namespace lazuli::heap {

class Crew {
 public:
  static constexpr size_t kMaxOfferSlots = 2048;

  class Work {
   public:
    virtual ~Work() = default;
    virtual void do_part(size_t self, size_t part) = 0;
    // Copies them for do_slots().
    virtual void take_slots(size_t self, std::span<Value* const> slots) = 0;
    virtual void do_slots(size_t self) = 0;
  };

  // Helpers wait on `signal` for has_work().
  Crew(size_t evaluators, Work& work, Signal& signal);

  [[nodiscard]] bool has_work(size_t self) const { return offered_ != 0 || parts_[self].round != round_; }
  // Does one piece of work, if there still is one.
  void help(size_t self);

  // For the leader. Both return when all the work is done, offers included.
  void run_round(size_t self);
  void finish(size_t self);

  [[nodiscard]] bool has_open_offer(size_t self) const {
    return offers_[self % kMaxOffers].is_in_use.load(std::memory_order_relaxed);
  }
  // Fails if the last one is still open.
  bool offer(size_t self, std::span<Value* const> slots);
  // For a thread that is working: whether no other is, nor can begin before its next offer.
  [[nodiscard]] bool is_alone() const { return unfinished_ == 1; }
  void wake_a_helper() { signal_.notify(1); }

 private:
  static constexpr size_t kMaxOffers = 64;

  struct alignas(kCacheLineBytes) Part {
    std::atomic<uint64_t> round = 0;  // The last in which it was taken.
  };
  struct alignas(kCacheLineBytes) Offer {
    std::atomic<bool> is_in_use = false;
    std::vector<Value*> slots;
  };

  bool try_part(size_t self, size_t part);
  bool try_offer(size_t self);
  void note_done();
  void await_all(size_t self);

  Work& work_;
  Signal& signal_;
  std::vector<Part> parts_;
  std::vector<Offer> offers_;
  alignas(kCacheLineBytes) std::atomic<uint64_t> round_ = 0;
  std::atomic<uint64_t> offered_ = 0;  // A bit for each open offer.
  // Parts and offers, and the leader's own work between them.
  alignas(kCacheLineBytes) std::atomic<size_t> unfinished_ = 1;
  Signal done_{Signal::Waiter::Leader};
};

}  // namespace lazuli::heap
