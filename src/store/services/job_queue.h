// Decides which unfinished jobs may start, and where. It only keeps accounts: the dispatcher acts. One
// thread.
//
// Every replica has the same jobs in the same order and hears the same reports, so the three agree without a
// word. Where they briefly do not, a job starts a little early.
//
//                  its turn has come, and a node has room
//     waiting --------------------------------------------> started ------> removed
//        ^                                                     |
//        +-- short of memory or of nodes, or its turn ends ----+
//
// A job's *width* is the number of threads that it would keep busy. Until that has been measured, it is taken
// from the same user's last job of the same program, and otherwise to be the whole cluster. Its memory is
// guessed likewise. Each user's jobs start in order, those of a higher priority first. The rules count only
// the jobs that have at least the same priority, since a node gives cores to those first. Jobs start:
//
//   - until their widths add up to a little more than the user's share of the threads;
//   - beyond that, whenever those that run are all old, so that long jobs do not hold up short ones. Each
//     further share's worth needs four times the age, so few long jobs ever run together. For rows, see
//     below;
//   - and only where they may fit in memory: see below.
//
// A job that looks short may pass those, a few at a time. It does unless the last job of its program and
// arguments, or failing that of its program in the same burst of submissions, turned out to be long.
// A sweep's rows keep to their order, or they would take all such places.
//
// Note [Room]
// A node gives its memory to its jobs in the order of their first starts, which no restart changes. A job's
// *room* on a node is what older jobs leave there, by the node's own count. So a job that has run short waits
// only for older ones. Younger ones give way when it returns, and none is ever held back for it.
//
//   - A job *may fit* a node unless it has run short with as much room as it has there. Nothing else keeps it
//     waiting for long.
//   - It *should fit* if it also fits beside all the node's jobs, with each at its guessed size. A job that
//     may fit and should not is *doubted*. It is tried after some seconds, and later jobs pass it meanwhile.
//     The doubted jobs of one program are tried one by one, and less often the more of them have run short.
//   - A run of a job that has run short leaves out the nodes that are *full*: older jobs leave it too little
//     there. It gets each back once that has room. If it runs out of memory without them, it waits for all.
//     Only the leanest run from `main` shows that it needs them. After a run from a snapshot it waits for a
//     quarter of the work that it would lose, and then starts from `main` without them.
//
// Note [Making way]
// A row is old once it has had twice the time that its sweep's rows have lately taken. Then the next may
// start. But workers cost something even while they wait, so a job that starts may end others' *turns*:
//
//   - A row ends that of the newest old row, once a few shares of rows are running.
//   - Any job ends those of the lowest priority, until its user's jobs would fill the cluster only 16 times.
//
// Such a job takes a snapshot, and waits behind those that have had fewer turns. A row's next is twice as
// long. So no row is kept from a turn, and the rows that started first run on to their ends.
//
// A batch counts as a started job that is always young, with a row's width for each lane: see Note [Batches].
// It has no turns. It gets more rows only while it would be started again, and otherwise ends when it runs
// dry.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <climits>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/protocol.pb.h"
#include "store/records.pb.h"
#include "store/row_ids.h"
#include "store/services/roster.h"

namespace lazuli::store {

class JobQueue {
 public:
  explicit JobQueue(const Roster::Nodes& nodes) : nodes_(nodes) {}

  void add(const Hash& id, const JobRecord& record);
  void on_start(const Hash& id, const Lease& lease, Time now);
  void on_report(const Hash& id, const Stats& stats, const Progress& progress);
  // It waits again. It has shown, by running short, that it needs this much on a node, unless that is 0.
  void put_back(const Hash& id, uint64_t needed_bytes);
  // After that time, a job that has been put back stops waiting for every node, if one is still full.
  void limit_wait(const Hash& id, Time until) { jobs_.at(id).waits_until = until; }
  // `saved` has the counters of a job that ran to its end.
  void remove(const Hash& id, const std::optional<Stats>& saved);

  // These are in job_queue_batches.cc. remove() ends a batch.
  void add_batch(const Hash& id, const Hash& sweep, const JobRecord& record, const net::Peer& node,
                 size_t lanes, Time now);
  void on_batch_report(const Hash& id, const BatchReport& report);
  // Whether a run of its program has been seen.
  [[nodiscard]] bool has_guess(const Hash& id) const { return guess_for(jobs_.at(id)).sparks != kUnknown; }
  // For a batch that would start there in place of the waiting row. It is 0 if others have taken the room.
  [[nodiscard]] size_t lanes_for(const Hash& row, const net::Peer& node, Time now) const;
  // These two are as of the last plan.
  [[nodiscard]] bool is_surplus(const Hash& batch) const { return jobs_.at(batch).is_surplus; }
  [[nodiscard]] double planned_breadth(const std::string& user) const { return users_.at(user).breadth; }

  // A held job waits, and its turn never comes.
  void set_held(const Hash& id, bool is_held);

  void set_weights(const Weights& weights) {
    if (weights != weights_) weights_ = weights;
  }
  // See Note [Nodes that are away].
  void set_nodes_away(bool are_away) { are_nodes_away_ = are_away; }
  // Decides again whose turn has come.
  void plan(Time now);

  [[nodiscard]] bool is_waiting(const Hash& id) const { return !jobs_.at(id).start; }
  [[nodiscard]] bool is_held(const Hash& id) const { return jobs_.at(id).is_held; }
  [[nodiscard]] bool awaits_nodes(const Hash& id) const {
    return are_nodes_away_ && jobs_.at(id).awaits_nodes;
  }
  [[nodiscard]] bool needs_every_node(const Hash& id) const { return jobs_.at(id).needs_every_node; }
  [[nodiscard]] bool may_start(const Hash& id) const { return admitted_.contains(id); }
  // The jobs that have started or may start.
  [[nodiscard]] std::set<Hash> active() const;
  // With those that are held.
  [[nodiscard]] std::vector<Hash> waiting(const std::string& user) const;
  [[nodiscard]] bool has_waiting() const;
  // How many of its user's jobs wait before it.
  [[nodiscard]] size_t place_of(const Hash& id) const;
  [[nodiscard]] size_t user_count() const { return users_.size(); }
  // As in RootOrder.
  [[nodiscard]] double breadth(const std::string& user) const;
  [[nodiscard]] size_t threads() const { return static_cast<size_t>(threads_); }
  [[nodiscard]] uint64_t largest_node_bytes() const { return largest_node_bytes_; }
  struct Choice {
    net::Peer node;
    bool has_equal = false;  // Another would serve the job as well.
  };
  // Gives nothing if the job is waiting and fits nowhere, or if it can wait for a thread and none is free.
  // `failed_on` is as in Lease.
  [[nodiscard]] std::optional<Choice> choose_node(
      const Hash& id, bool waits_for_thread, const google::protobuf::RepeatedField<uint64_t>& failed_on,
      const std::function<bool(const net::Peer&)>& is_shunned) const;
  // See Note [Room].
  [[nodiscard]] std::set<net::Peer> full_nodes(const Hash& id) const;
  // The jobs whose turns end since this one has started. It gives each only once. See Note [Making way].
  std::vector<Hash> end_turns_for(const Hash& id, Time now);

 private:
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();
  // With a little more than the share started, no thread rests between one job and the next.
  static constexpr double kOverlap = 1.25;
  // Beyond that, jobs start only while the young ones take under this part of the share.
  static constexpr double kYoungPart = 0.25;

  struct Guess {
    double width = kUnknown;
    double sparks = kUnknown;
    uint64_t node_bytes = 0;
    bool spreads = false;
  };
  // What is known of one attempt.
  struct Start {
    net::Peer root;
    Time at;
    Guess seen;
    uint64_t nodes_working = 1;
    bool is_long = false;
    bool has_turn_ended = false;
    std::optional<uint64_t> held_bytes;
    // The counters when the width was last measured.
    double run_seconds = 0;
    double wanted_seconds = 0;
  };
  struct Job {
    std::string user;
    Hash program;  // With the user.
    Hash command;  // With the arguments too.
    Hash burst;    // With the time at which the user last began to submit. A row has its sweep's id.
    bool is_row = false;
    int priority = 0;
    bool is_held = false;
    uint64_t submitted_unix_ms = 0;
    uint64_t asked_bytes = 0;
    // These five are as in Lease.
    uint64_t first_start = 0;
    uint64_t needed_bytes = 0;
    bool needs_every_node = false;
    bool awaits_nodes = false;
    uint32_t turns = 0;
    Time waits_until = kNever;  // For every node.
    std::optional<Time> doubted_since;
    std::optional<Start> start;
    std::optional<size_t> lanes;  // If it is a batch.
    bool is_surplus = false;      // Likewise.

    [[nodiscard]] size_t roots() const { return lanes.value_or(1); }
  };
  struct Place {
    int64_t lowness = INT64_MIN;  // Its priority, negated.
    uint32_t turns = 0;
    uint64_t submitted_unix_ms = 0;
    Hash id;

    auto operator<=>(const Place&) const = default;
  };
  struct User {
    std::set<Place> waiting;
    Place first_short;  // No job that waits before it looks short.
    std::set<Hash> started;
    std::set<Hash> held;  // And not started.
    size_t resting = 0;   // Of those that wait, how many have had a turn.
    double share = 1;     // Of the threads, as of the last plan.
    double breadth = 1;   // Likewise, if there are batches.
    uint64_t burst_began_unix_ms = 0;
    uint64_t last_submitted_unix_ms = 0;
  };
  // What the started jobs take of the nodes.
  struct Tenancy {
    struct Node {
      size_t roots = 0;
      size_t narrow_roots = 0;
      size_t jobs = 0;  // From here on, a job that spreads counts in `on_all` instead.
      uint64_t bytes = 0;
    };
    absl::flat_hash_map<net::Peer, Node> nodes;
    Node on_all;
  };
  // The best is first.
  enum class Fit : uint8_t { kShould, kMay, kNot };

  [[nodiscard]] Guess guess_for(const Job& job) const;
  [[nodiscard]] double width_of(const Job& job) const;
  // No job counts for more than its user's whole share. A batch needs no overlap, and so takes that up.
  [[nodiscard]] double weight_of(const Job& job) const {
    const double width = width_of(job) * static_cast<double>(job.roots());
    return (job.lanes ? kOverlap : 1) * std::min(width, users_.at(job.user).share);
  }
  [[nodiscard]] double weight_of(const User& user, int least_priority = INT_MIN) const;
  static Place place_for(const Hash& id, const Job& job) {
    return {-int64_t{job.priority}, job.turns, job.submitted_unix_ms, id};
  }
  void divide_threads();
  // What may be added to the started jobs, if it has that priority.
  [[nodiscard]] double room_for(const User& user, int priority, Time now) const;
  // With `shares` of its user's jobs running.
  [[nodiscard]] bool is_young(const Job& job, double shares, Time now) const;
  Job& make_job(const Hash& id, const Hash& name, const JobRecord& record);
  void enqueue(const Hash& id);
  void dequeue(const Hash& id, const Job& job);
  void admit(const User& user, const Tenancy& tenancy, Time now);
  void admit_short(User& user, const Tenancy& tenancy);
  void find_surplus(User& user, Tenancy& tenancy, Time now);

  // These are in job_queue_room.cc.
  [[nodiscard]] uint64_t guessed_bytes(const Job& job) const;
  [[nodiscard]] Tenancy tenancy() const;
  [[nodiscard]] static uint64_t room_bytes(const Job& job, const NodeState& node);
  // No more than a job could have anywhere.
  [[nodiscard]] uint64_t attainable(const Job& job, uint64_t bytes) const;
  // Whether it needs every node, and one is full.
  [[nodiscard]] bool lacks_a_node(const Job& job) const;
  [[nodiscard]] Fit fit_of(const Job& job, const net::Peer& node, const Tenancy& tenancy) const;
  [[nodiscard]] Fit fit_of(const Job& job, const Tenancy& tenancy) const;

  [[nodiscard]] bool looks_short(const Job& job) const;
  void learn_length(const Job& job, bool is_long);
  Guess& learn(const Job& job);
  void learn_from_end(const Job& job, const Stats& saved);

  const Roster::Nodes& nodes_;
  absl::flat_hash_map<Hash, Job, JobIdHash> jobs_;
  std::map<std::string, User> users_;         // Those with jobs.
  absl::flat_hash_map<Hash, Guess> guesses_;  // By program.
  absl::flat_hash_map<Hash, bool> was_long_;  // By burst, and by command.
  absl::flat_hash_map<Hash, double>
      row_seconds_;  // By sweep: about the longest that its rows have lately taken.
  std::map<std::pair<std::string, net::Peer>, Time> recent_roots_;  // By user and node.
  Weights weights_;
  bool are_nodes_away_ = false;
  std::set<Hash> admitted_;  // These four are as of the last plan.
  std::set<Hash> tried_;     // Of those, the ones that are doubted.
  double threads_ = 1;
  uint64_t largest_node_bytes_ = 0;
};

}  // namespace lazuli::store
