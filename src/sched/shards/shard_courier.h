// Takes the rounds of one run's tables to the shards' owners, and their pieces from owner to owner.
// docs/runtime.md has the design. The calls of table::Courier come from any evaluator, and the rest from the
// loop.
//
//     the table's maker          an owner                       another owner
//       |-- Assign: plan, sources -->|                                |
//       |                            |---------- Letter ------------->|
//       |<-------- results ----------|<--------- Letter --------------|
//       |-- Assign: targets -------->|  each takes its pieces
//       |<-------- results ----------|
//       |-- Close ------------------>|
//
// Loans and results are the global heap's, and are repaired as any are. All else may be lost, and every wait
// here has a deadline.
//
// Note [Meetings of tables]
// - A node's death: unless the job goes back, the sources of the exchange under way post again what that node
//   had received or sent. The maker lends each lost shard's recipe to a new owner, which loads the spare.
// - The death of a partner; a move; a restore: a shard of `levels` posts all that it has seen as spares, with
//   its next level. Other tables are covered by their next round or two.
// - A second death before then, of a node that had lost its spares: the job goes back to a snapshot. If it
//   has none, earlier rounds are repeated, which can take longer than the search had.
// - A broken link: the sources post everything again. Nodes drop what they have already.
// - A node that joins, or drains: shards go to their new owners at the next round.
// - A full node: spares go to its disk at three quarters of the limit, and mail at the limit. They are
//   dropped if that has no room, and the oldest spares whenever it is over half full. Then blocks leave the
//   heap like any data, and a search reads its old states where they lie on the disk. A run that drops its
//   sparks has no owners but its root.
// - A damaged disk: mail or a spare that fails its checksum is missing. A block is lost, and is repaired.
// - A snapshot: blocks and rounds are saved like any data and loans. Mail and spares are not. After a
//   restore, the root has the sources of an unfinished exchange post again.
// - A spark, `runST`, `minimise`: any task may make a table, and several at once. The maker evaluates a round
//   of 32 shards itself while it is a spark under 0.5 s old, or sparks worth 50 ms wait on its node and
//   `main` does not wait for it. Shards have their maker's rank, and come before all sparks if `main` waits
//   for it. The maker holds its mail back until the owners are known. Each exchange has a number of its own,
//   which is in no result.
// - A selector, a region: the box is left as a reference by both.
// - A failure: later shards of the round become garbage, as sparks do. Mail that nobody takes is dropped when
//   its room is needed.
//
// The bounds are:
//
// - Letters that a node has not yet filed from one sender: 2 MB.
// - Letters that wait to be sent: 1/16 of the job's limit on the node, up to 1 GB. Then sources wait.
// - A wait for mail, without progress: 1 s and 5 ms for each sender, and then until every sender has answered
// or is lost.
// - A queue or an answer that stands still, though no node is lost: 60 s.
// - A wait for a spare to arrive; for one to come back; for the nodes, before a job's first round: 1 s, and
//   more behind many letters; 10 s; 0.2 s.
// - Mail; spares, in memory: a quarter of the job's limit on the node; an eighth. Twice that if the disk has
//   no room. Both count against the limit.
// - Pages of old mail that are kept for the next round: up to four times the largest round's, and an eighth
//   of the limit. They do not count, and a full node gives them back.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "graph/global_heap.h"
#include "sched/scheduler.h"
#include "sched/shards/incoming_letters.h"
#include "sched/shards/known_plans.h"
#include "sched/shards/letters.h"
#include "sched/shards/lull.h"
#include "sched/shards/shard_owners.h"
#include "sched/shards/shard_plan.h"
#include "sched/shards/shard_spares.h"
#include "sched/shards/shard_tasks.h"
#include "table/courier.h"

namespace lazuli::sched {

class ShardCourier : private table::Courier {
 public:
  struct Counters {
    uint64_t rounds = 0;
    uint64_t shards_lent = 0;
    uint64_t shards_sent_on = 0;
    uint64_t rounds_repeated = 0;
  };

  ShardCourier(machine::Machine& machine, Scheduler& scheduler, graph::GlobalHeap& heap, ShardLinks& links,
               Clock& clock, const net::Peer& self, bool has_peers);
  ~ShardCourier() override;

  void set_roster(const Roster& roster);
  // Whether a round waits for the job to spread.
  [[nodiscard]] bool wants_roster() const { return wants_roster_; }
  void on_peer_lost(const net::Peer& peer, Time now);

  static bool is_message(std::string_view bytes) { return bytes.starts_with(kShardMessageMark); }
  // Whether on_message() needs the evaluators stopped.
  static bool needs_pause(std::string_view bytes);
  // Throws Error on malformed bytes.
  void on_message(const net::Peer& from, std::string bytes, Time now);

  // These two are for any evaluator. The second needs heap::Heap::Access, and throws Error.
  [[nodiscard]] size_t unfiled_letters() const { return incoming_.unfiled(); }
  void file_letter();

  // Sends letters, while the evaluators run. Returns when to call it again.
  Time send_letters(Time now);
  // When step() should next be called, with the evaluators stopped.
  [[nodiscard]] Time due() const { return has_news_ || spares_.has_news() ? Time{} : next_step_; }
  void step(Time now);
  // For how long after the last pause the next can wait.
  [[nodiscard]] Duration calm(Time now) const;

  // See Note [Lulls].
  Lull& lull() { return lull_; }
  void end_lull() {
    if (lull_.is_reached()) has_news_ = true;
    lull_.end();
  }

  [[nodiscard]] const Counters& counters() const { return counters_; }
  [[nodiscard]] uint64_t spares_recalled() const { return spares_.recalled(); }
  [[nodiscard]] uint64_t pasts_posted() const { return spares_.pasts_posted(); }
  [[nodiscard]] uint64_t spares_lost() const { return spares_.lost(); }
  [[nodiscard]] uint64_t sources_shared() const { return tasks_.shared(); }
  [[nodiscard]] uint64_t inquiries() const { return incoming_.inquiries(); }
  [[nodiscard]] uint64_t bytes_sent() const { return letters_.bytes_sent(); }

 private:
  struct Round {
    heap::Handle thunks;
    uint64_t exchange = 0;
    heap::Handle wait;
    table::Role role{};
    Duration spark_age{};
    bool is_demanded = false;
    Rank rank;
  };
  // A shard on its way from its recipe to its owner, or a request to post again.
  struct Stray {
    heap::Handle thunk;
    heap::Handle wait;
    table::Claim claim;
    table::Asker asker{};
    Rank rank;
  };
  // The last time that an exchange's sources were made to post again.
  struct Mending {
    heap::Handle round;  // Until it has ended well.
    Time rests_until;    // After that.
  };
  // For pieces, for a spare to arrive, or with neither for room to post.
  struct Wait {
    heap::Handle remote;
    std::optional<table::Claim> claim;
    std::optional<ShardSpares::Posted> spare;
    Duration patience{};  // It ends once nothing has come of it for so long.
    Value outcome;        // An immediate.
    size_t arrived = 0;
    Time deadline = kNever;
    uint64_t inquiry = 0;  // It has begun after the last progress.
  };

  Value place(Value thunks, uint64_t exchange, table::Role role) override;
  bool has_placed(uint64_t exchange) override;
  Value post(const table::Piece& whole, bool is_last) override;
  Value await(const table::Claim& claim) override;
  table::Fate fate(const table::Claim& claim, table::Asker asker) override;
  Value reroute(Value thunk, const table::Claim& claim, table::Asker asker) override;
  Value join(Value round, uint64_t exchange) override;
  bool wants_spare(uint64_t exchange, table::Zone zone) override;
  Value keep(uint64_t exchange, table::Spares::Name name, std::span<const table::Run> runs) override;
  void add_lease(Value lease, uint64_t exchange) override;
  Value recall(uint64_t exchange, uint64_t slot, const table::Claim& claim) override;
  void close(uint64_t exchange) override;

  Rank rank_of_caller();
  heap::Handle make_wait();
  Value wait_for(Wait wait);
  void tell_loop();
  [[nodiscard]] bool may_spread() const { return has_peers_ && !scheduler_.drops_sparks(); }
  void distribute(OpenExchange& exchange, const table::Piece& whole);
  void note_delivery(OpenExchange* exchange, const net::Peer& from, size_t entries);
  void after_posting();
  Value wait_for_room(Value outcome);
  // These two give null unless it is open here.
  std::shared_ptr<OpenExchange> find(uint64_t exchange);
  std::shared_ptr<const ShardPlan> find_plan(uint64_t exchange);

  void start(std::span<const Value> thunks, table::Role role, const Rank& rank, uint64_t exchange,
             const std::shared_ptr<const ShardPlan>& plan, Time now);
  std::shared_ptr<const ShardPlan> new_plan(const Round& round, const OpenExchange* earlier);
  std::vector<net::Peer> owners_of(const Round& round, const ShardPlan* plan);
  ByteWriter begin_assign(const net::Peer& to, table::Role role, const Rank& rank, uint64_t exchange,
                          const std::shared_ptr<const ShardPlan>& plan);
  void begin(const Round& round, Time now);
  table::Fate fate_of_target(const table::Claim& claim, const OpenExchange* exchange);
  net::Peer destination_of(const Stray& stray, const OpenExchange* exchange);
  void send_on(const Stray& stray);
  void on_assign(const net::Peer& from, ByteReader& in, Time now);
  void on_share(const net::Peer& from, ByteReader& in);
  void end(uint64_t exchange, Time now);
  void forget(uint64_t exchange);
  bool is_over(Wait& wait, Time now);
  bool is_in_vain(Wait& wait, const table::Claim& claim, Time now);
  void look_at_waits(Time now);
  void end_waits(Time now);

  machine::Machine& machine_;
  Scheduler& scheduler_;
  graph::GlobalHeap& heap_;
  ShardLinks& links_;
  Clock& clock_;
  const net::Peer self_;
  std::atomic<bool> has_peers_;
  Letters letters_{links_, self_, machine_.heap().limit_bytes()};
  IncomingLetters incoming_{links_};
  ShardSpares spares_{machine_, heap_, links_, letters_, self_};
  std::atomic<bool> has_news_ = false;
  std::atomic<bool> has_requests_ = false;    // Other nodes may be idle until step() has seen to them.
  std::atomic<Time> posted_at_{};             // Of mail or a spare.
  std::atomic<bool> waits_for_room_ = false;  // Some source may.

  std::mutex mutex_;  // For all up to the loop's, which needs it only while evaluators run.
  std::map<uint64_t, std::shared_ptr<OpenExchange>> exchanges_;
  std::vector<std::shared_ptr<OpenExchange>> drained_;  // Their last source here has just ended.
  std::vector<Round> rounds_;
  std::vector<Stray> strays_;
  std::map<uint64_t, Mending> mendings_;
  std::vector<Wait> waits_;
  std::vector<uint64_t> closed_;
  Duration waiting_work_{};  // In this node's sparks.
  Time waiting_work_seen_at_{};

  // The loop's.
  ShardOwners owners_{self_, links_, machine_.evaluators(), machine_.heap().limit_bytes()};
  KnownPlans known_plans_;
  std::vector<net::Peer> last_targets_;  // Their owners.
  bool wants_roster_ = false;
  Lull lull_;
  ShardTasks tasks_{machine_, scheduler_.tasks(), heap_, links_, self_};
  Time next_step_ = kNever;
  Time next_letters_ = kNever;
  Counters counters_;
};

}  // namespace lazuli::sched
