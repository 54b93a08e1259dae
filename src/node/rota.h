// Says which job each of a node's evaluators runs next, by fair shares of the whole node. The evaluators tend
// to turn from one job to the next together, which suits a heap whose collections stop all who use it.
//
// Thread safety: run(), next_work(), on_work() and summon_all() are for any evaluator. The rest is the
// loop's.
//
//   add --> closed --open--> open --close--> closed, and soon vacated --> remove
//
// An evaluator announces the job that it visits, and then sees whether that is open. The loop closes the job,
// and then looks for visitors. So one of the two sees the other, and an idle evaluator writes to no shared
// cache line.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/spin_lock.h"
#include "base/time.h"
#include "heap/signal.h"
#include "sched/fair_share.h"
#include "worker/context.h"

namespace lazuli::node {

class Rota {
 public:
  using Key = sched::FairShare::JobKey;

  // Code that allocates nothing is interrupted this often.
  static constexpr Duration kTick = 2ms;

  using Work = worker::Work;

  // The evaluators other than the loop's. Called from any thread.
  class Crew {
   public:
    virtual ~Crew() = default;
    // Has an idle one call run(). Returns false if none is idle.
    virtual bool summon_one() = 0;
    virtual void summon_all() = 0;
  };

  // For how long other jobs ran while one had work, as a mean over the evaluators.
  struct Turns {
    Duration of_own_user{};
    Duration of_other_users{};
  };

  Rota(size_t evaluators, std::function<void()> wake_loop);

  // While no other evaluator runs. Null is none.
  void set_crew(Crew* crew) { crew_ = crew; }
  [[nodiscard]] size_t evaluators() const { return seats_.size(); }

  // A crash in one of its slices is blamed on `root_of`.
  void add(Key job, const std::string& user, const std::optional<Hash>& root_of = {});
  void open(Key job, Work& work);
  void close(Key job);
  [[nodiscard]] bool is_vacated(Key job) const;
  // Closes it, and waits until it is vacated.
  void remove(Key job);
  void set_breadth(Key job, double breadth);
  // Time that the loop has spent on a job outside run().
  void charge(Key job, Duration time);
  // Since the last call.
  Turns take_turns(Key job);
  // Interrupts the other evaluators now and then. Returns when to call it again.
  Time tick(Time now);
  // The same as next_work(). Until its next run(), the loop is woken for work that nobody else is free to do.
  Time rest_loop(Time now);

  // Runs a slice on the calling evaluator, and advances `now`. Returns whether any job had work for it.
  bool run(Time& now);
  Time next_work(Time now);
  // An idle evaluator would find work.
  void on_work();
  void summon_all();

 private:
  struct Post {
    Key key = 0;
    std::string user;
    std::optional<Hash> root_of;
    std::atomic<Work*> work = nullptr;
    // As in Turns, but summed.
    alignas(heap::kCacheLineBytes) std::atomic<int64_t> own_turns_ns = 0;
    std::atomic<int64_t> other_turns_ns = 0;
  };
  using Posts = std::vector<std::shared_ptr<Post>>;

  struct alignas(heap::kCacheLineBytes) Seat {
    std::atomic<const Post*> visiting = nullptr;
    std::atomic<bool> is_running = false;
    // The rest is the evaluator's own.
    Posts posts;
    uint64_t version = 0;
    std::vector<Key> ready;
    std::optional<Key> current;
    Duration unbilled{};  // Of the current job.
  };

  static Post* find(const Posts& posts, Key job);
  // Calls `action` with the job's work, if it is open.
  template <typename Action>
  static void visit(Seat& seat, const Post* post, const Action& action);
  static void note_turn(const Seat& seat, Key job, Duration time);
  Seat& own_seat();
  Key choose(Seat& seat);

  std::vector<Seat> seats_;
  std::function<void()> wake_loop_;
  Crew* crew_ = nullptr;
  Time next_tick_;
  std::atomic<uint64_t> version_ = 0;  // Of posts_.
  std::atomic<bool> is_ticking_ = false;
  alignas(heap::kCacheLineBytes) std::atomic<bool> is_loop_idle_ = false;
  alignas(heap::kCacheLineBytes) SpinLock lock_;  // For the shares, and for changes to posts_.
  sched::FairShare shares_;
  Posts posts_;
};

}  // namespace lazuli::node
