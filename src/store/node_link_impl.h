// The inside of NodeLink, for node_link.cc and node_link_batch.cc.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "store/encoding.h"
#include "store/job_meter.h"
#include "store/membership.h"
#include "store/node_link.h"
#include "store/result_writer.h"
#include "store/row_reserve.h"
#include "store/shared_input.h"
#include "store/witness.h"

namespace lazuli::store {

class NodeLink::Impl {
 public:
  Impl(net::Transport& transport, std::vector<net::Address> replicas, std::string name, Listener& listener,
       std::filesystem::path witness_folder)
      : name_(std::move(name)),
        listener_(listener),
        rpc_(transport, executor_),
        caller_(rpc_, replicas),
        membership_(
            rpc_, std::move(replicas), [this] { return measure(); },
            [this](auto joined, auto left) { listener_.on_members(joined, left, executor_.now()); }),
        witness_(executor_, caller_, std::move(witness_folder)) {}
  ~Impl() { executor_.clear(); }

 private:
  friend class NodeLink;

  // Whether a root's counters show yet if it goes back to a snapshot.
  enum class Source : uint8_t { kListing, kListed, kChosen };
  struct Batch;
  struct Root {
    RootOrder order;
    Time started;
    Time reported;
    JobMeter meter;
    std::optional<ResultWriter> result;
    Stats stats;
    Progress progress;
    bool have_sparks_searched = false;  // In this run: see Note [Finds].
    bool saving = false;
    std::optional<std::string> last_trace;
    std::vector<Incoming> wanting_trace;
    std::string obstacle;
    Lease earlier;  // What the runs before it have left.
    Source source = Source::kChosen;
    std::weak_ptr<Batch> batch;  // Until it has left that, or has been saved with it.
    std::optional<Time> ended;   // If that was in a batch.
    Duration pause{};            // As in its last report.
    bool is_parting = false;     // The store waits for its reports.

    [[nodiscard]] Request new_request() const {
      Request request;
      request.set_root_epoch(order.epoch());
      return request;
    }
  };
  enum class News : uint8_t { kRunning, kAbandoned, kCrowded };
  using RootPointer = std::shared_ptr<Root>;
  // See Note [Batches].
  struct Batch {
    BatchOrder order;
    net::Peer dealer;
    RowReserve reserve;
    Future<bool> resting;
    size_t lanes = 0;
    std::vector<RootPointer> running;  // The oldest is first.
    size_t finishing = 0;              // Rows that keep their lanes while their chunks are stored.
    std::set<uint32_t> begun;          // Those of both kinds, and the unsaved.
    SaveRows unsaved;                  // But for those that are being saved.
    std::vector<RootPointer> unsaved_roots;
    size_t unsaved_bytes = 0;
    Stats last_row;
    Time saves_at = kNever;
    Time reports_at;
    bool may_ask = false;  // A row has ended since the dealer last answered.
    bool is_asking = false;
    bool is_saving = false;
    bool is_closed = false;

    [[nodiscard]] size_t busy_lanes() const { return running.size() + finishing; }
    [[nodiscard]] size_t idle_lanes() const { return lanes - std::min(lanes, busy_lanes()); }
    [[nodiscard]] Duration period() const { return std::chrono::milliseconds(order.period_ms()); }
    // Whether its outcomes fill one part in so many of a save.
    [[nodiscard]] bool fills(size_t parts) const;
    [[nodiscard]] Request new_report() const;
  };
  using BatchPointer = std::shared_ptr<Batch>;

  void on_request(const Incoming& incoming);
  void run(const net::Peer& replica, const RootOrder& order);
  RootPointer add_root(const RootOrder& order);
  static void take_stats(Root& root, const Stats& stats);
  void stop(const Hash& job, const Attempt& order);
  void answer_output(const Incoming& incoming);
  void answer_trace(const Incoming& incoming);
  void give_trace(Root& root, std::string trace);
  NodeState measure();
  [[nodiscard]] RootPointer find(const Hash& job) const;
  void meter(const Hash& job, Root& root);
  void abandon(const Hash& job, News news);
  [[nodiscard]] RootPointer running(const Hash& job) const;
  [[nodiscard]] Stats totals(const Root& root) const;
  void report(const Hash& job, Root& root, News news);
  void report_if_due(const Hash& job, Root& root);
  Task<> keep_reporting(Hash job, std::weak_ptr<Root> weak_root);
  void conclude(const Hash& job, Outcome::Kind kind, std::string_view error, const Stats& stats,
                std::string trace);
  Task<> deliver(Hash job, RootPointer root, Outcome outcome);
  Task<> store_outcome(const Hash& job, Root& root, Outcome outcome);
  Task<> find_gone_data(Request request, std::function<void(const std::vector<Hash>&)> done);
  Task<> leave_remains(Hash job, RootPointer root);
  Task<> store_remains(const Hash& job, const Root& root, Attempt remains);
  [[nodiscard]] bool is_awaited(const Hash& job) const;
  std::shared_ptr<void> begin_wait(const Hash& job);
  // Of the replica that has the fewest of them under way, so that a file comes over all their links.
  Task<Reply> read_chunk(Request request);
  Task<> fetch(Hash job, Request request, std::function<void(std::optional<std::vector<std::string>>)> done);

  // In node_link_batch.cc.
  Task<> run_batch(net::Peer dealer, BatchOrder order);
  Time serve(const BatchPointer& batch);
  void start_row(const BatchPointer& batch);
  void part_with_oldest(Batch& batch);
  void close(Batch& batch);
  void close_batch_of(const Root& root);
  void report(Batch& batch, bool tells_dealer);
  Task<> ask_for_rows(BatchPointer batch, size_t wanted);
  void end_in_batch(const RootPointer& root, Outcome outcome);
  Task<> finish_row(BatchPointer batch, RootPointer root, Outcome outcome);
  Task<> save_rows(BatchPointer batch);
  void forget_row(Batch& batch, const RootPointer& root);

  Task<> commit_snapshot(Hash job, RootPointer root, SnapshotSlot slot,
                         std::function<void(std::string)> done);
  Task<> ask_about_snapshots(Request request, Duration patience,
                             std::function<void(const Reply&, std::string)> done);
  Task<> if_snapshots_are_unused(Hash job, std::function<void()> act);

  const std::string name_;
  Listener& listener_;
  Executor executor_;
  Rpc rpc_;
  ReplicaCaller caller_;
  std::list<std::pair<size_t, ReplicaCaller>> chunk_callers_;  // With the calls that each has under way.
  Membership membership_;
  std::map<Hash, RootPointer> roots_;
  std::map<Hash, RootPointer> ended_;   // Until their remains are stored.
  std::multimap<Hash, Time> fetching_;  // By job, since when.
  std::vector<BatchPointer> batches_;
  SharedInput shared_input_{executor_};
  Witness witness_;
  Time measured_at_;
  Duration busy_at_measure_{};
  size_t threads_ = 1;
  size_t deliveries_ = 0;
  bool leaving_ = false;
};

}  // namespace lazuli::store
