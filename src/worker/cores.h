// Lets as many of a worker's evaluators run as its node has granted it cores, and tells the node how many
// have work.
//
// Thread safety: each evaluator calls run(), next_work() and rest() for itself, and any may call those of
// Crew. The rest is the loop's.
//
//            finds work, and no core               a core is free
//     idle ---------------------------> waiting <-----------------> holding
//      ^ |                                        the grant is cut    ^ |
//      | '------------------- finds work, and a core -----------------' |
//      '----------------------------- rest() ---------------------------'
//
// An evaluator announces that it waits, and then looks for a core. Whoever frees one then looks for those
// that wait. So one of the two sees the other.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/time.h"
#include "heap/world.h"
#include "worker/context.h"
#include "worker/grant.h"

namespace lazuli::worker {

class Cores : public Crew {
 public:
  // Code that allocates nothing is interrupted this often.
  static constexpr Duration kTick = 2ms;

  // Called from any thread.
  class Host {
   public:
    virtual ~Host() = default;
    // Has an idle evaluator other than the loop call run(). Returns false if there is none.
    virtual bool summon_one() = 0;
    virtual void summon_all() = 0;
    // At least those that wait for a core.
    virtual void summon_waiting() = 0;
    virtual void wake_loop() = 0;
    virtual void wake_node() = 0;
  };

  Cores(size_t evaluators, Grant& grant, Host& host) : seats_(evaluators), grant_(grant), host_(host) {}

  void on_work() override;
  void summon_all() override;
  void open(Work& work) override { work_ = &work; }
  void close() override;

  // Runs a slice, and advances `now`. Returns whether there was work, and a core for it.
  bool run(Time& now);
  Time next_work(Time now);
  // The evaluator is about to sleep.
  void rest();
  // These two are about the calling evaluator.
  [[nodiscard]] bool has_core() const { return seats_[heap::this_evaluator()].state == State::kHolding; }
  [[nodiscard]] bool is_waiting() const { return seats_[heap::this_evaluator()].state == State::kWaiting; }
  // Whether other jobs wait for the cores that this one has.
  [[nodiscard]] bool is_contended() const { return grant_.least_wanted > 0; }
  // Whether one more evaluator with work would only wait.
  [[nodiscard]] bool is_short() const { return waiting_ > 0 && holding_ >= grant_.cores; }

  // Acts on a new grant, and interrupts the other evaluators now and then. Returns when to call it again.
  Time tick(Time now);
  // The same as next_work(). Until its next run(), the loop is woken for work that nobody else is free to do.
  Time rest_loop(Time now);

 private:
  enum class State : uint8_t { kIdle, kWaiting, kHolding };

  struct alignas(heap::kCacheLineBytes) Seat {
    std::atomic<bool> is_running = false;
    // The rest is the evaluator's own.
    State state = State::kIdle;
    Time waiting_since;
  };

  bool claim_core(Seat& seat, Work& work, Time now);
  bool take_free_core();
  bool give_up_surplus_core();
  void want(int more);
  bool interrupt_those_running();

  std::vector<Seat> seats_;
  Grant& grant_;
  Host& host_;
  std::atomic<Work*> work_ = nullptr;
  Time next_tick_;
  std::atomic<bool> is_ticking_ = false;
  alignas(heap::kCacheLineBytes) std::atomic<bool> is_loop_idle_ = false;
  alignas(heap::kCacheLineBytes) std::atomic<uint32_t> holding_ = 0;
  std::atomic<uint32_t> waiting_ = 0;
};

}  // namespace lazuli::worker
