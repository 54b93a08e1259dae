// What a run's root does for the race (see Note [The race]): it gives the referee the counters, closes nodes
// to the run's work as that says, and hears from the copy. Protocol logic, on one thread.
//
// The roster carries its decisions: a node starts the copy when the roster names it, and ends it when that
// no longer does. A message from the copy may be lost with a link. The copy then ends too.
#pragma once

#include <optional>
#include <vector>

#include "node/context.h"
#include "node/job_tree.h"
#include "policy/referee.h"

namespace lazuli::node {

class Race {
 public:
  Race(const Context& context, RunId run, const store::RootOrder& order, const wire::Spec& spec,
       JobTree& tree);

  // The run has spread.
  void begin(Time now);
  // Returns whether the roster has changed.
  bool on_counted(const wire::Tally& own, const wire::Tally& all, Time now);
  // Returns whether it comes from the copy, and follows all that the copy has printed.
  bool on_news(const net::Peer& from, const wire::CopyNews& news, Time now);
  // The store has room for more.
  void take_output();

  // Until the referee wants the next counters.
  [[nodiscard]] Duration interval(Time now) const;
  [[nodiscard]] bool has_copy_won() const { return tally_of_winner_.has_value(); }
  // Makes the run's counters, log and finds those of the job.
  void describe(wire::Tally& tally) const;

 private:
  [[nodiscard]] policy::Referee::Reading read(const wire::Tally& own, const wire::Tally& all, Time now) const;
  [[nodiscard]] double threads() const { return static_cast<double>(context_.settings.evaluators); }
  // 0 if there is none.
  [[nodiscard]] size_t choose_host() const;

  const Context& context_;
  RunId run_;
  const wire::Spec& spec_;
  JobTree& tree_;
  std::vector<store::OddNode> odd_nodes_;
  std::optional<policy::Referee> referee_;  // Once the run has spread.
  Time spread_at_;
  Time heard_at_;
  uint64_t printed_bytes_ = 0;  // By the copy.
  std::optional<wire::CopyNews::Pace> pace_;
  store::Stats finds_;                          // The copy's, which outlive it.
  std::optional<wire::Tally> tally_of_winner_;  // If that is the copy.
};

}  // namespace lazuli::node
