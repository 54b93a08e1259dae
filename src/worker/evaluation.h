// One run's heap and tasks on one node, whose code is mapped. It joins the machine, the global heap and the
// scheduler to each other and to the network.
//
// Thread safety: the calls of Work come from every evaluator, and all others from the loop. Protocol
// logic, but for that of regions, runs while the evaluators are stopped (see pauses.h), so it needs
// no locks.
#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "graph/global_heap.h"
#include "machine/machine.h"
#include "sched/local/top_sparks.h"
#include "sched/memory/memory_guard.h"
#include "sched/remote/crowding.h"
#include "sched/remote/stealing.h"
#include "sched/scheduler.h"
#include "sched/shards/shard_courier.h"
#include "worker/context.h"
#include "worker/ending.h"
#include "worker/input_cache.h"
#include "worker/job_log.h"
#include "worker/pauses.h"
#include "worker/timeline.h"

namespace lazuli::worker {

class Evaluation : public Work,
                   private machine::Host,
                   private graph::Host,
                   private sched::Scheduler::Listener,
                   private sched::Bundles::Host,
                   private sched::ShardLinks,
                   private sched::Stealing::Host {
 public:
  // Throws Error if the blocks are not a whole program, or if there is no room for a heap.
  Evaluation(const Context& context, uint64_t key_range, const wire::Spec& spec, const net::Peer& root,
             Timeline& timeline, Time now);

  // `first_victim` is the next node to steal from.
  void set_roster(const sched::Roster& roster, const std::optional<net::Peer>& first_victim);
  void start_root(Header entry);
  // While it is held, the root does not run.
  void hold_root(bool is_held);
  std::string take_output();
  // What other jobs leave it of the node's memory.
  void set_room(size_t bytes);
  // These four are for Note [Appeals]. After the first two, serve() brings used_bytes() up to date.
  void measure_for_another(Time now);
  void measure_if_stale(Time now);
  [[nodiscard]] uint64_t appeals() const { return guard_.appeals(); }
  void on_room_measured();
  // While it is set, has_spare() is kept up to date. It is set once the cluster has other nodes.
  void set_looks_for_spare(bool looks);
  [[nodiscard]] bool has_spare() const { return has_spare_; }
  std::optional<uint64_t> take_kept_tree() { return scheduler_.sowing().take_news(); }
  // Takes no more work from other nodes.
  void drain();
  bool is_idle();
  // No evaluator will run it again.
  void close();

  // Throws Error on a malformed message.
  void on_message(net::Message message, Time now);
  void on_peer_lost(const net::Peer& peer, Time now);

  // Serves other nodes, and runs timers. Advances `now`, and returns when to call it again. It must follow
  // the two calls above at once.
  Time serve(Time& now);

  Time next_work(Time now) override;
  void run(Time& now) override;
  void release() override;
  void on_passed_over(Time from, Time to) override { timeline_.add(Activity::kWaitingForTurn, from, to); }

  [[nodiscard]] const std::optional<Ending>& ending() const { return ending_; }
  [[nodiscard]] size_t used_bytes() const { return std::max(used_bytes_, restored_bytes_); }
  // Of tasks, for want of memory.
  [[nodiscard]] uint64_t evictions() const { return guard_.evictions(); }
  machine::Board& board() { return machine_.board(); }
  InputCache& input() { return input_; }
  // As in wire::Order.
  void set_is_fetching_files(bool is_fetching);
  // These three are for tests, in which evaluators take turns.
  [[nodiscard]] Duration paused() const { return pauses_.total(); }
  sched::Scheduler& scheduler() { return scheduler_; }
  machine::Machine& machine() { return machine_; }
  graph::GlobalHeap& global_heap() { return global_heap_; }
  void count(wire::Tally& tally);

 private:
  friend class SnapshotSeam;

  // What the evaluators have told the loop since it last attended to them.
  enum News : uint8_t {
    kRan = 1,
    kRanUrgently = 2,  // Another node may be waiting for what was evaluated.
    kChanged = 4,      // An evaluator has run out of work, or of urgent work.
    kAttention = 8,
    kOutput = 16,
  };

  struct Contact {
    int watches = 0;
  };

  Value constant(Value thunk) override { return global_heap_.constant(thunk); }
  void log(std::string_view text) override { log_.append(text); }
  std::optional<std::string_view> input_chunk(uint64_t index) override;

  void send(const net::Peer& to, std::string bytes, net::Priority priority) override;
  void watch(const net::Peer& peer) override;
  void unwatch(const net::Peer& peer) override;
  [[nodiscard]] net::LinkEstimate estimate(const net::Peer& peer) const override;
  [[nodiscard]] Time now() const override { return context_.clock.read(now_); }
  void evaluate(Value value, bool demanded) override { scheduler_.serve(value, demanded); }
  void respark(Value thunk) override { scheduler_.add_returned(thunk, now_); }
  void park(machine::TaskId task) override { scheduler_.park(task); }
  void prepare(Value thunk, const std::shared_ptr<machine::Goals>& goals) override {
    machine_.set_goals(scheduler_.tasks().start(thunk, sched::Rank::awaited(), sched::Urgency::kAwaited).id,
                       goals);
  }
  void end_wait(machine::TaskId task) override { scheduler_.tasks().end_wait(task); }
  std::optional<machine::TaskId> attempt_of(machine::TaskId task) override {
    return scheduler_.tasks().attempt_of(task);
  }
  void give_up_stuck(machine::TaskId attempt) override { scheduler_.tasks().give_up_stuck(attempt); }
  void rest_if_overdue(machine::TaskId task) override { scheduler_.tasks().rest_if_overdue(task); }

  bool on_blocked(Value remote, bool demanded, uint64_t task, size_t readers) override;
  void on_woken(uint64_t token) override;
  std::optional<net::Peer> place_for(Value thunk, Value sibling, const net::Peer* sender) override {
    const std::optional<net::Peer> home = global_heap_.place_for(thunk, sibling, sender);
    // The host of a copy keeps its part of a tree, which would cost it more to send than to walk.
    const bool is_staying = !stealing_.is_home() && !scheduler_.ballast().is_in_rounds(thunk.header().low());
    return home && (is_staying || stealing_.takes_work(*home)) ? home : std::nullopt;
  }
  bool is_input(Value remote, Header spark) override { return global_heap_.is_input(remote, spark); }
  void on_sparked(Header header) override { global_heap_.on_sparked(header); }
  void on_listed(Value spark, Header header) override { global_heap_.on_listed(spark, header); }
  bool suits_share(Value thunk, Value sibling) override { return global_heap_.suits_share(thunk, sibling); }
  bool keeps_trees() override { return global_heap_.keeps_trees(); }
  void push(const net::Peer& to, const sched::Batch& batch) override { stealing_.push(to, batch, now_); }
  void on_spark_ended(Value result) override { bundles_.on_result(result); }
  void on_root_ended(const machine::Outcome& outcome) override;
  void on_root_sparked(std::span<const machine::Spark> made, const sched::Rank& /*root*/,
                       Time /*now*/) override {
    top_sparks_.add(made);
  }
  void on_attention() override { report(kAttention); }
  void on_work() override { context_.crew.on_work(); }

  void send_steal(const net::Peer& to, std::string bytes) override;
  [[nodiscard]] bool has_dealings() const override { return watches_ > 0; }
  void send_about_shards(const net::Peer& to, std::string bytes, net::Priority priority) override;
  void wake_loop() override { context_.node.wake(); }

  void end(Ending ending);

  // evaluation_slices.cc
  void convert(Time& now);
  void report(uint8_t news);
  // Returns the news.
  uint8_t run_tasks(Time& now);

  // evaluation_loop.cc
  // When the evaluators should next be stopped.
  [[nodiscard]] Time due(Time now) const;
  void on_shard_message(net::Message message, Time now);
  void on_bulk(const net::Message& message, Time now);
  bool stream(Time& now);
  Time push_entries(Time& now);
  void attend(Time& now);
  void pause_for(Time& now, absl::FunctionRef<void()> work);
  void follow_evaluators(uint8_t news, Time& now);
  void note_waiting(Time now);
  // Ends the run if `work` runs out of memory, and counts the time that it took.
  template <typename Work>
  void perform(Activity activity, Time& now, const Work& work);

  const Context& context_;
  Timeline& timeline_;
  size_t limit_bytes_;
  bool is_limit_own_;  // The job has asked for it.
  std::atomic<size_t> room_bytes_;
  size_t nodes_ = 1;
  Time now_;
  Time next_graph_step_;
  Time attended_at_;
  Time next_timer_;  // Of stealing and of bundles.
  std::optional<Ending> ending_;
  size_t used_bytes_ = 0;
  // What a snapshot has brought, until a major collection counts it, and how many there had been.
  size_t restored_bytes_ = 0;
  uint64_t collections_at_restore_ = 0;
  bool looks_for_spare_ = false;
  bool has_spare_ = false;
  bool has_waiters_ = false;
  bool is_streaming_ = false;  // Other nodes wait for that, so the loop runs none of the tasks meanwhile.
  // Where the last task to block did so, while evaluators have nothing to do but wait for data.
  std::optional<uint32_t> stalled_at_;
  Duration waited_{};
  std::map<uint32_t, Duration> waits_;
  std::atomic<bool> may_run_ = true;
  std::atomic<uint8_t> news_ = 0;
  std::mutex mutex_;            // For the next one.
  std::exception_ptr trouble_;  // Why an evaluator could not go on.
  std::map<net::Peer, Contact> contacts_;
  size_t watches_ = 0;  // Of all those.
  sched::CodeNumbers code_;
  InputCache input_;
  bool is_fetching_files_ = false;
  JobLog log_;
  machine::Machine machine_;
  sched::Scheduler scheduler_;
  graph::GlobalHeap global_heap_;
  sched::Bundles bundles_{machine_, global_heap_, code_, *this};
  sched::Stealing stealing_;
  sched::MemoryGuard guard_;
  sched::CoreMeter core_meter_{context_.clock};
  sched::Crowding crowding_;
  sched::Pace pace_;
  sched::TopSparks top_sparks_;
  sched::ShardCourier courier_{machine_,
                               scheduler_,
                               global_heap_,
                               *this,
                               context_.clock,
                               context_.node.self(),
                               context_.settings.has_peers};
  bool is_root_;
  Pauses pauses_{machine_.heap(), context_.clock};
};

}  // namespace lazuli::worker
