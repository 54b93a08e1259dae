// Grants a node's cores to its workers, by fair shares of the whole node. The cores tend to turn from one job
// to the next together, which suits a heap whose collections stop all who use it. One thread.
//
// Each worker gets what it wants, for as long as the cores last, and may use those that nobody wants without
// asking. So a lone job never waits for its node, and the node does not wake for it. A worker is charged the
// processor time that the system has counted, whatever it has claimed.
//
// While jobs compete, a worker also pays for the cores that it holds and leaves idle. It may use one core
// more than it is granted, since its loop must answer messages. One that goes beyond that is suspended, for
// as long as an equal share would take to give it the excess.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "node/worker_link.h"
#include "sched/members/fair_share.h"

namespace lazuli::node {

class CoreShares {
 public:
  using Key = sched::FairShare::JobKey;

  // For how long other jobs ran while one had work, as a mean over the cores that it wanted.
  struct Turns {
    void add(Duration lost, double own_part);

    Duration of_own_user{};
    Duration of_other_users{};
  };

  explicit CoreShares(size_t cores) : shares_(cores), holders_(cores) {}

  // As in sched::FairShare.
  void add(Key job, const std::string& user, int priority = 0, uint64_t sweep = 0);
  void remove(Key job);
  // Null for none. It must live until it is replaced.
  void set_worker(Key job, WorkerLink* worker);
  void set_breadth(Key job, double breadth) { shares_.set_breadth(job, breadth); }
  void set_weights(std::map<std::string, double> weights) { shares_.set_weights(std::move(weights)); }
  // Since the last call.
  Turns take_turns(Key job);

  // Returns when to call it again, unless a worker wakes the node first.
  Time step(Time now);

 private:
  // Since the last note_overruns().
  struct Use {
    // These three are summed over cores.
    Duration permitted{};
    Duration allotted{};
    Duration used{};
    Duration running{};  // The time that has not counted as lost.
  };

  struct Post {
    std::string user;
    WorkerLink* worker = nullptr;
    Duration billed{};
    Duration idle{};    // What it has held and not used, and not yet paid for.
    Duration excess{};  // What it has lately used beyond its grant.
    std::optional<Time> suspended_until;
    double own_rivals_part = 0;  // Its user's, of the jobs for whose sake it was suspended.
    bool is_active = false;      // It counts in active_.
    uint32_t wanted = 0;
    uint32_t allotted = 0;
    // As in worker::Grant, which the worker may overwrite.
    uint32_t cores = 0;
    uint32_t least_wanted = 0;
    uint32_t most_wanted = 0;
    Turns turns;
    Use use;
  };

  [[nodiscard]] uint32_t wanted_by(const Post& post) const;
  [[nodiscard]] bool has_news() const;
  void bill(Key job, Post& post);
  void note_turns(Duration time);
  void note_overruns();
  void note_grant(Post& post, Duration time) const;
  void enforce_grant(Key job, Post& post, Time now);
  void allot();
  void publish();

  sched::FairShare shares_;
  std::map<Key, Post> posts_;
  std::vector<std::optional<Key>> holders_;  // Of each core, or its last.
  uint32_t spare_ = 0;
  bool is_contended_ = false;
  bool has_changed_ = false;
  Time last_step_;
  Time next_full_bill_;
  Time next_overruns_;
  Time next_release_ = kNever;  // Of a suspended worker.
  uint32_t active_ = 0;         // How many jobs want cores.
};

}  // namespace lazuli::node
