// Decides which unfinished jobs may start, and where. It only keeps accounts: the dispatcher acts. One
// thread.
//
// Every replica has the same jobs in the same order and hears the same reports, so the three agree without a
// word. Where they briefly do not, a job starts a little early.
//
//                  its turn has come, and a node has room
//     waiting --------------------------------------------> started ------> removed
//        ^                                                     |
//        +-- short of memory that others hold, or of nodes ----+
//
// A job's *width* is the number of threads that it would keep busy. Until that has been measured, it is taken
// from the same user's last job of the same program, and otherwise to be the whole cluster. Its memory is
// guessed likewise. Each user's jobs start in order, those of a higher priority first. The rules count only
// the jobs that have at least the same priority, since a node gives cores to those first. Jobs start:
//
//   - until their widths add up to a little more than the user's share of the threads;
//   - beyond that, whenever those that run are all old, so that long jobs do not hold up short ones. Each
//     further share's worth needs four times the age, so few long jobs ever run together;
//   - and only where they fit in memory.
//
// A job that looks short may pass those, a few at a time. It does unless the last job of its program and
// arguments, or failing that of its program in the same burst of submissions, turned out to be long.
// A sweep's rows keep to their turn, or they would take all such places.
//
// Note [Keeping room]
// Jobs that overlap could keep a large one out for ever. But to keep room for it could hold up all others
// behind a neighbour that never ends. So a job that has run short is patient for as long as it has waited:
//
//   - Other jobs are held back only while it would fit without those that have run for under half of its
//   wait.
//     So a hold ends: either they do, or they grow old. And if jobs end at all, some hold is long enough.
//   - Meanwhile jobs that look short still start, one by one, while together they hold next to nothing.
//   - Once it has started, and for as long again as it had waited, no job is let in beside it on a chance.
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
  // `saved` has the counters of a job that ran to its end.
  void remove(const Hash& id, const std::optional<Stats>& saved);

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
    return are_nodes_away_ && jobs_.at(id).needs_all_nodes;
  }
  [[nodiscard]] bool may_start(const Hash& id) const { return admitted_.contains(id); }
  // Those that have started or may start.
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

 private:
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();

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
    bool is_guarded = false;  // See Note [Keeping room].
    std::optional<uint64_t> held_bytes;
    // The counters when the width was last measured.
    double run_seconds = 0;
    double wanted_seconds = 0;
  };
  struct Job {
    std::string user;
    Hash program;  // With the user.
    Hash command;  // With the arguments too.
    Hash burst;    // With the time at which the user last began to submit.
    bool is_row = false;
    int priority = 0;
    bool is_held = false;
    uint64_t submitted_unix_ms = 0;
    uint64_t asked_bytes = 0;
    uint64_t needed_bytes = 0;
    bool needs_all_nodes = false;     // To start again.
    std::optional<Time> short_since;  // Its first turn after it had run short.
    std::optional<Start> start;
  };
  struct Place {
    int64_t lowness = INT64_MIN;  // Its priority, negated.
    uint64_t submitted_unix_ms = 0;
    Hash id;

    auto operator<=>(const Place&) const = default;
  };
  struct User {
    std::set<Place> waiting;
    Place first_short;  // No job that waits before it looks short.
    std::set<Hash> started;
    std::set<Hash> held;  // And not started.
    double share = 1;     // Of the threads, as of the last plan.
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
      uint64_t ignored_bytes = 0;  // Of jobs that are taken to have ended.
    };
    absl::flat_hash_map<net::Peer, Node> nodes;
    Node on_all;
  };
  struct Hold {
    Hash id;
    Time began;
    Time ends;
  };

  [[nodiscard]] Guess guess_for(const Job& job) const;
  [[nodiscard]] double width_of(const Job& job) const;
  // No job counts for more than its user's whole share.
  [[nodiscard]] double weight_of(const Job& job) const {
    return std::min(width_of(job), users_.at(job.user).share);
  }
  [[nodiscard]] double weight_of(const User& user, int least_priority = INT_MIN,
                                 Time started_after = Time::min()) const;
  [[nodiscard]] uint64_t bytes_of(const Job& job) const;
  static Place place_for(const Hash& id, const Job& job) {
    return {-int64_t{job.priority}, job.submitted_unix_ms, id};
  }
  void divide_threads();
  // What may be added to the started jobs, if it has that priority.
  [[nodiscard]] double room_for(const User& user, int priority, Time now) const;
  [[nodiscard]] Tenancy tenancy(Time started_by = kNever) const;
  [[nodiscard]] bool has_room(const Job& job, const net::Peer& node, const Tenancy& tenancy) const;
  [[nodiscard]] bool fits(const Job& job, const net::Peer& node, const Tenancy& tenancy) const;
  [[nodiscard]] bool fits(const Job& job, const Tenancy& tenancy) const;
  void enqueue(const Hash& id);
  void dequeue(const Hash& id, const Job& job);
  void admit(const User& user, const Tenancy& tenancy, Time now, std::vector<Hash>& crowded);
  void admit_short(User& user, const Tenancy& tenancy);
  // These three are in job_queue_room.cc.
  void guard(Time now);
  void keep_room(const std::vector<Hash>& crowded, Time now);
  [[nodiscard]] bool lets_one_pass(const Hold& hold) const;
  [[nodiscard]] bool looks_short(const Job& job) const;
  void learn_length(const Job& job, bool is_long);
  Guess& learn(const Job& job);

  const Roster::Nodes& nodes_;
  absl::flat_hash_map<Hash, Job, JobIdHash> jobs_;
  std::map<std::string, User> users_;                               // Those with jobs.
  absl::flat_hash_map<Hash, Guess> guesses_;                        // By program.
  absl::flat_hash_map<Hash, bool> was_long_;                        // By burst, and by command.
  std::map<std::pair<std::string, net::Peer>, Time> recent_roots_;  // By user and node.
  Weights weights_;
  std::optional<Hold> hold_;
  bool are_nodes_away_ = false;
  std::set<Hash> admitted_;  // These four are as of the last plan.
  bool has_guarded_ = false;
  double threads_ = 1;
  uint64_t largest_node_bytes_ = 0;
};

}  // namespace lazuli::store
