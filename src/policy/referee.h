// Judges, from a run's counters, whether spreading pays. docs/runtime.md has the rules, and
// journal/race.md their reasons. See Note [Policies]. Not thread-safe.
//
// Note [The race]
// A run that spreads can be slower than one node would be, and nothing in it shows by how much. So unless it
// plainly gains, a *copy* of the job, which lends nothing, runs on one of its nodes. Either may end the job.
//
//                 the gain is in doubt            the run is far ahead, memory is short,
//     not begun -----------------------> racing -----------------------------------------> over
//                                                 or the copy is lost
//
// The two evaluate the same program, so they have got equally far when they have allocated equally much, or
// worked equally long. The copy thus tells what the run's progress is worth. Otherwise the run's work stands
// in, which flatters it.
//
// A run that has lost time *retreats*: only its root takes work, and the other nodes are free. It goes on
// there, with its snapshots, and tries again ever more seldom, since a search may grow until it does gain.
// A run whose tables have owners stays spread: all of them would cross the root's one link, and back.
//
//                   it has lost more than it may
//     spread ------------------------------------------> home
//            <------------------------------------------
//              its rest is over, or the root is filling up
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

inline Hint kRace{"race"};
inline Hint kRetreat{"retreat"};

class Referee {
 public:
  // Since a run or its copy began. Each of the last two can only overstate how far a spread run has got.
  struct Milestone {
    double age = 0;
    double work = 0;  // That one node would also have had to do.
    double allocated_bytes = 0;
  };

  // Of all the run's nodes, since it began. Times are in seconds, and those of threads are divided by the
  // root's threads.
  struct Reading : Milestone {
    double moving = 0;         // The most that moving sparks and data can have delayed it.
    double longest_thunk = 0;  // For which one task has run without making a spark.
    size_t nodes = 1;
    // These two are parts of one node's memory.
    double live_share = 0;
    double root_live_share = 0;
    bool lacks_memory = false;  // On any node.
    bool has_owned_tables = false;
    double core_share = 1;  // Of the processor time that its threads have wanted.
    bool has_given =
        false;  // Its heap lives on many nodes, and a closed one's part would be fetched. See Note [Gifts].
  };

  // A copy starts from `main`, so it could not catch up with a run that has not.
  explicit Referee(bool is_from_main) : copy_(is_from_main ? Copy::kNotBegun : Copy::kOver) {}

  void note(const Reading& run);
  void note_copy(Milestone copy);
  void on_copy_lost();

  [[nodiscard]] bool wants_copy() const { return copy_ == Copy::kRacing; }
  [[nodiscard]] bool is_home() const { return home_since_.has_value(); }
  [[nodiscard]] double seconds_at_home() const { return seconds_at_home_; }
  // How soon it wants the next reading, so long after the run has spread. A copy that starts late is of less
  // use.
  [[nodiscard]] Duration interval(Duration since_spread, size_t nodes) const;

 private:
  enum class Copy : uint8_t { kNotBegun, kRacing, kOver };

  // Nothing unless the copy has got that far.
  [[nodiscard]] std::optional<double> age_of_copy_at(const Milestone& run) const;
  [[nodiscard]] double loss_since_last(const Reading& run) const;
  void judge_copy(const Reading& run);
  [[nodiscard]] bool is_far_ahead(const Reading& run) const;
  void judge_spreading(const Reading& run);

  Reading last_;
  Copy copy_;
  double doubt_ = 0;                               // How far it has fallen short of a plain gain, in seconds.
  std::deque<Milestone> milestones_{Milestone{}};  // Of the copy, from the last that the run has passed.
  std::array<Milestone, 2> earlier_;               // The copy's present pace is measured from the first.
  double loss_ = 0;                                // Since it last spread. A gain is negative.
  std::optional<double> home_since_;
  int retreats_ = 0;  // Since it last gained.
  double seconds_at_home_ = 0;
};

}  // namespace lazuli::policy
