// A node's side of the store: membership, orders to run roots, inputs, results, and blocks of last resort.
//
// Protocol logic: the node forwards every Channel::kStore message and every on_peer_lost to it, and calls
// step() after those and after calling any other method. Callbacks come only from inside on_message and
// step. Every request is repeated, at one replica after another, until it is answered, so nothing here fails
// because the store is away. One thread.
//
//                  run_root              save, fail                   a majority has the outcome
//     (no job) --------------> running --------------> saving ----------------------------------> (no job)
//                                 | stop_root, abandon                                  on_saved
//                                 +---------------------> (no job)
//
// A job that ends unsaved leaves its remains in the store: its output so far, and its timeline.
// A sweep's short rows come in batches, and run_root is called for each in its turn: see Note [Batches].
// Calls about a job that is not running here are ignored.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "net/transport.h"
#include "store/job.pb.h"
#include "store/limits.h"
#include "store/snapshot.pb.h"
#include "store/weights.h"

namespace lazuli::store {

enum class Blame : uint8_t { kProgram, kCluster };

struct NodeUse {
  size_t threads = 1;
  Duration busy{};  // Since the node started, summed over its threads.
  size_t memory_limit_bytes = 0;
  size_t resident_bytes = 0;
  size_t live_bytes = 0;
  Crash crash;
  std::optional<MemoryKills> kills_at_start;
  bool is_preemptible = false;
  bool has_snapshots_folder = false;
  size_t disk_bytes = 0;
  std::vector<NodeState::Tenant> tenants;
};

class NodeLink {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // members() has changed. The first call means that this node has joined. It is a hint for finding work:
    // it lags, and a node that left it may be alive.
    virtual void on_members(std::span<const net::Peer> joined, std::span<const net::Peer> left, Time now) = 0;
    // Never for a job that is running here: stop_root comes first.
    virtual void run_root(const RootOrder& order, Time now) = 0;
    // The job `has_ended`, being cancelled or finished elsewhere, or else it has a newer root.
    virtual void stop_root(const Hash& job, bool has_ended, Time now) = 0;
    // The job has passed a limit, and should fail with the message.
    virtual void on_limit(const Hash& job, const std::string& message, Time now) = 0;
    // Answer it with give_trace.
    virtual void on_trace_wanted(const Hash& job, Time now) = 0;
    [[nodiscard]] virtual NodeUse use() const = 0;
    // RootOrder::user_breadth has changed.
    virtual void on_user_breadth(const Hash& /*job*/, double /*breadth*/) {}
    // It need no longer leave out that one of RootOrder::full_nodes.
    virtual void on_node_freed(const Hash& /*job*/, const net::Peer& /*node*/, Time /*now*/) {}
    virtual void on_weights(const Weights& /*weights*/) {}
    // The job is about to be cancelled, or held. The store waits until Progress::parting_seconds is 0.
    virtual void on_snapshot_wanted(const Hash& /*job*/) {}
    // result_has_room has become true again.
    virtual void on_result_room(const Hash& job, Time now) = 0;
    // After save or fail: the job's outcome is final, so work kept for it can be dropped.
    virtual void on_saved(const Hash& /*job*/, Time /*now*/) {}
  };

  // `witness_folder` is as in Testimonies.
  NodeLink(net::Transport& transport, std::vector<net::Address> replicas, std::string name,
           Listener& listener, std::filesystem::path witness_folder = {});
  ~NodeLink();

  void on_message(const net::Message& message, Time now);
  void on_peer_lost(const net::Peer& peer, Time now);
  Time step(Time now);

  // Every node, this one too, sorted: so those of one machine are adjacent.
  [[nodiscard]] const std::vector<net::Peer>& members() const;
  // Whether it is joined, just now, to a replica that has a majority.
  [[nodiscard]] bool is_in_cluster() const;
  // False only if a replica that is in touch with this node, and has a majority, does not list it. Or if
  // this node has left, since it then hears of no more changes.
  [[nodiscard]] bool may_be_listed(const net::Peer& node) const;
  // Leaves the list, and so gets no more roots.
  void leave();

  // Sends the newest counters of a running job. Call it a few times a second.
  void report(const Hash& job, const Stats& stats, const Progress& progress);
  struct Refusal {
    Blame blame;
    std::string message;
  };
  // Appends to the result, in pieces of any size. Stop evaluating the result while there is no room. If it
  // passes kMaxResultBytes or misuses a file, write no more, and fail the job with what this gives.
  std::optional<Refusal> write_result(const Hash& job, std::string_view bytes);
  [[nodiscard]] bool result_has_room(const Hash& job) const;
  // Ends the job, so its heap can go at once. `trace` is Perfetto JSON of at most kMaxTraceBytes, and is
  // stored after the outcome, so that it delays nothing.
  void save(const Hash& job, const Stats& stats, std::string trace = {});
  void fail(const Hash& job, Blame blame, std::string_view message, const Stats& stats,
            std::string trace = {});
  // Gives the job back, for another node to begin again. An `obstacle` is why it could not start, if that is
  // the job's own matter: a job that keeps meeting one fails with it.
  void abandon(const Hash& job, std::string obstacle = {});
  // Gives it back, to wait until a node has more room than `progress.crowded_bytes`, or else as
  // `progress.awaits_nodes` says.
  void abandon_crowded(const Hash& job, const Stats& stats, const Progress& progress);
  // The timeline so far. Call it also after stop_root.
  void give_trace(const Hash& job, std::string trace);
  // Snapshots. The job's, the newest first.
  void list_snapshots(const Hash& job, std::function<void(std::vector<SnapshotSlot>)> done);
  // Before any write_result: the result begins with this.
  void resume_result(const Hash& job, const Manifest& output);
  // Adds the output so far, and the attempt to the slot's rank. `done` gets why it failed, or nothing.
  void commit_snapshot(const Hash& job, SnapshotSlot slot, std::function<void(std::string)> done);
  // It works on any node. Calls `act` only if no job will read the files of this one's snapshots again.
  void if_snapshots_are_unused(const Hash& job, std::function<void()> act);

  // Whether any outcome or remains are still on their way. Wait a little for this before exiting.
  [[nodiscard]] bool saving() const;

  // Whether the job's timeline and most of its counters would be dropped, if it ended now: see Note
  // [Batches].
  [[nodiscard]] bool is_in_batch(const Hash& job) const;
  // Whether the store is late with code or input for the job.
  [[nodiscard]] bool is_awaited(const Hash& job) const;
  // While the result lives, the job waits for the answer to a request that another job has made.
  [[nodiscard]] std::shared_ptr<void> share_wait(const Hash& job);
  // These two work on any node, and give nothing only if the job or the data no longer exists.
  // Bytes [index * kChunkBytes, (index + 1) * kChunkBytes) of the input: fewer, or none, at its end.
  void read_input(const Hash& job, uint64_t index, std::function<void(std::optional<std::string>)> done);
  // The chunk of stored data with that hash, checked.
  void read_data(const Hash& job, const DataVersion& data, const std::string& hash,
                 std::function<void(std::optional<std::string>)> done);
  // After a few seconds, tells which of these folders of stored data have been erased. It may miss some.
  void find_gone_data(const std::vector<Hash>& folders, std::function<void(const std::vector<Hash>&)> done);
  // The blocks of the job's executable with these hashes, in order, or all of them if none is named.
  // The caller checks each against its hash.
  void fetch_blocks(const Hash& job, const std::vector<Hash>& hashes,
                    std::function<void(std::optional<std::vector<std::string>>)> done);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace lazuli::store
