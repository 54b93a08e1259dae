// The steps of a collection, and the threads that take them. run() is called with the evaluators stopped.
//
// A collection is shared if other evaluators are parked when it starts, or once it has proved large enough to
// wake some. Until then its leader needs no atomic instruction.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <span>

#include "base/time.h"
#include "heap/collector.h"
#include "heap/crew.h"
#include "heap/roots.h"
#include "heap/spaces.h"

namespace lazuli::heap {

class Collection : private Crew::Work {
 public:
  struct Plan {
    bool is_major = false;
    OldSpace::InPlace in_place = OldSpace::InPlace::Large;
    bool has_helpers = false;
    bool promotes_early = false;  // All but a few of the survivors.
    // If set, one thread does all, and shows it each object that is kept.
    const Witness* surveyor = nullptr;
    const Witness* witness = nullptr;
  };
  struct Result {
    Tally tally;
    size_t hole_bytes = 0;
    uint64_t busiest_words = 0;  // Kept by one thread.
    uint64_t eden_words = 0;     // Allocated there since the last collection. The heap fills these two in.
    uint64_t busiest_eden_words = 0;
    Duration tracing{};  // The part that threads can share.
  };

  Collection(Spaces& spaces, Signal& signal);

  Result run(const Plan& plan, std::span<Roots* const> roots);

  void set_recruiter(std::function<void()> recruiter) { recruiter_ = std::move(recruiter); }
  [[nodiscard]] bool wants_help() const { return wants_help_.load(std::memory_order_relaxed); }
  Crew& crew() { return crew_; }
  // At about the time when most was live.
  [[nodiscard]] const Contents& peak_contents() const { return peak_contents_; }

  // For the collectors.

  [[nodiscard]] uint64_t number() const { return number_; }
  [[nodiscard]] bool is_major() const { return plan_.is_major; }
  [[nodiscard]] const Witness* surveyor() const { return plan_.surveyor; }
  [[nodiscard]] const Witness* witness() const { return plan_.witness; }
  // Not after many roots were searched: a stack is searched again for as long as it holds anything young.
  [[nodiscard]] bool may_linger() const { return may_linger_; }
  [[nodiscard]] bool promotes_early() const { return plan_.promotes_early; }
  [[nodiscard]] bool is_shared() const { return is_shared_; }
  // Asked at intervals by a collector that has work to spare.
  bool may_share();
  // The leader waits until all that has been traced is kept, and gets the totals so far.
  Tally settle();
  void for_each_part(const PartStep& step);

 private:
  enum class Step : uint8_t { Trace, Dependents, Sweep, Measure };

  [[nodiscard]] bool is_solitary() const { return plan_.surveyor != nullptr; }
  void condemn();
  void note_contents(size_t live_bytes);
  void finish_tracing();
  void run_parts(Step step);
  void do_part(size_t self, size_t part) override;
  void trace_part(Collector& collector, size_t part);
  void take_slots(size_t self, std::span<Value* const> slots) override;
  void do_slots(size_t self) override { collectors_[self].drain(); }

  Spaces& spaces_;
  std::deque<Collector> collectors_;
  std::function<void()> recruiter_;
  std::span<Roots* const> roots_;
  Plan plan_;
  uint64_t number_ = 0;
  size_t leader_ = 0;
  Step step_ = Step::Trace;
  const PartStep* dependents_step_ = nullptr;
  bool may_linger_ = true;
  bool is_shared_ = false;
  Crew crew_;
  alignas(kCacheLineBytes) std::atomic<bool> wants_help_ = false;
  alignas(kCacheLineBytes) size_t chances_ = 0;  // That the leader has had to share.
  Duration tracing_{};
  Tally before_;
  Contents peak_contents_;
  size_t peak_contents_bytes_ = 0;
};

}  // namespace lazuli::heap
