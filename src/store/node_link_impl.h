// The inside of NodeLink, for node_link.cc and node_link_batch.cc.
#pragma once

#include <map>

#include "store/encoding.h"
#include "store/job_meter.h"
#include "store/membership.h"
#include "store/node_link.h"
#include "store/result_writer.h"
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
  // See Note [Batches].
  struct Batch {
    // Gives the outcome of the row that runs, or nothing if the batch must end without it.
    Future<std::optional<Outcome>> ending;
    bool is_closed = false;  // No further row will join it.
  };
  struct Root {
    RootOrder order;
    Time started;
    Time reported;
    JobMeter meter;
    std::optional<ResultWriter> result;
    Stats stats;
    Progress progress;
    bool saving = false;
    std::optional<std::string> last_trace;
    std::vector<Incoming> wanting_trace;
    std::string obstacle;
    Lease earlier;  // What the runs before it have left.
    Source source = Source::kChosen;
    std::shared_ptr<Batch> batch;  // Until it has left that, or has been saved with it.
    bool is_follower = false;
    std::optional<Time> ended;  // If that was in a batch.

    [[nodiscard]] Request new_request() const {
      Request request;
      request.set_root_epoch(order.epoch());
      return request;
    }
  };
  enum class News : uint8_t { kRunning, kAbandoned, kCrowded };
  using RootPointer = std::shared_ptr<Root>;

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
  Task<> fetch(Hash job, Request request, std::function<void(std::optional<std::vector<std::string>>)> done);

  // In node_link_batch.cc.
  Task<> run_batch(RootPointer carrier, RootOrder order);
  static void close(Batch& batch);
  Task<> add_to_batch(Root& root, Outcome outcome, SaveRows& saves);
  Task<> save_batch(Request request, std::vector<RootPointer> rows);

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
  Membership membership_;
  std::map<Hash, RootPointer> roots_;
  std::map<Hash, RootPointer> ended_;   // Until their remains are stored.
  std::multimap<Hash, Time> fetching_;  // By job, since when.
  SharedInput shared_input_{executor_};
  Witness witness_;
  Time measured_at_;
  Duration busy_at_measure_{};
  size_t deliveries_ = 0;
  bool leaving_ = false;
};

}  // namespace lazuli::store
