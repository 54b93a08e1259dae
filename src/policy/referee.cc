#include "policy/referee.h"

#include <algorithm>
#include <cmath>

#include "policy/whim.h"

namespace lazuli::policy {
namespace {

// With two, the run would be left with its root.
constexpr size_t kLeastRacingNodes = 3;
// The same progress can take a spread run three times the work, so less than this is no plain gain.
constexpr double kPlainWork = 3;
constexpr double kPlainWorkPerNode = 0.6;
// A copy begins at so much doubt, or at this part of the run's age if that is more.
constexpr double kLeastDoubt = 0.04;
constexpr double kDoubtPerAge = 1.0 / 16;
// A search's first levels are small, and a copy would move its host's shards away and back.
constexpr double kLeastDoubtOfTables = 0.5;
// One task that has run for this part of the run's age is what the job has been waiting for.
constexpr double kThunkPerAge = 1.0 / 3;
// The copy ends once the run has so many times its speed, and so many seconds in hand.
constexpr double kPlainGain = 2;
constexpr double kPlainGainPerNode = 0.25;
constexpr double kLeastLead = 1;
// Before then its speed is mostly that of starting.
constexpr double kLeastCopyAge = 0.1;
// Its pace is that of the last third of its life, or up to half.
constexpr double kPaceStep = 1.5;
constexpr size_t kMostMilestones = 1024;

// These are parts of one node's memory.
constexpr double kMostShareToCopy = 1.0 / 2;
constexpr double kMostShareAtHome = 1.0 / 3;

// A run may lose so much, and as much again for each level of the tree through which its counters come.
constexpr double kPatience = 0.25;
constexpr double kNodesPerLevel = 6;
constexpr double kPatiencePerAge = 1.0 / 32;
// With less, waits for cores are most of what messages and round trips seem to take.
constexpr double kLeastCoreShare = 0.5;
// What it has gained is set against later losses, up to this part of its age.
constexpr double kCreditPerAge = 1.0 / 2;
// A rest lasts so many times the loss. Each further one is twice as long, up to the run's age.
constexpr double kRestPerLoss = 4;

constexpr Duration kLeastInterval = 20ms;
constexpr size_t kNodesPerLeastInterval = 16;
constexpr int kIntervalParts = 3;

double plain_gain(const Referee::Reading& run) {
  return std::min(kPlainGain, 1 + kPlainGainPerNode * (static_cast<double>(run.nodes) - 2));
}

}  // namespace

void Referee::note(const Reading& run) {
  if (is_home()) seconds_at_home_ += run.age - last_.age;
  // The sums fall when a node is lost.
  const bool is_whole = run.work >= last_.work && run.allocated_bytes >= last_.allocated_bytes;
  if (is_whole) {
    const double span = run.age - last_.age;
    const double plain = std::min(kPlainWork, kPlainWorkPerNode * static_cast<double>(run.nodes));
    doubt_ += std::min(span - (run.work - last_.work) / plain, run.moving - last_.moving);
    loss_ = std::max(loss_ + loss_since_last(run), -kCreditPerAge * run.age);
  }
  while (milestones_.size() > 1 && milestones_[1].allocated_bytes < run.allocated_bytes &&
         milestones_[1].work < run.work)
    milestones_.pop_front();
  judge_copy(run);
  judge_spreading(run);
  last_ = run;
}

void Referee::note_copy(Milestone copy) {
  if (milestones_.size() == kMostMilestones) milestones_.erase(milestones_.begin() + kMostMilestones / 2);
  copy.work = std::max(copy.work, milestones_.back().work);
  copy.allocated_bytes = std::max(copy.allocated_bytes, milestones_.back().allocated_bytes);
  milestones_.push_back(copy);
  if (copy.age > kPaceStep * earlier_[1].age) earlier_ = {earlier_[1], copy};
}

void Referee::on_copy_lost() {
  copy_ = Copy::kOver;
  milestones_ = {Milestone{}};
}

std::optional<double> Referee::age_of_copy_at(const Milestone& run) const {
  std::optional<double> least;
  for (const auto measure : {&Milestone::work, &Milestone::allocated_bytes}) {
    const auto after = std::ranges::lower_bound(milestones_, run.*measure, {}, measure);
    if (after == milestones_.begin() || after == milestones_.end()) continue;
    const Milestone& before = after[-1];
    const double age = std::lerp(before.age, after->age,
                                 (run.*measure - before.*measure) / ((*after).*measure - before.*measure));
    least = std::min(least.value_or(age), age);
  }
  return least;
}

// Idleness that moving does not explain is the program's own, and one node would have it too.
double Referee::loss_since_last(const Reading& run) const {
  if (run.core_share < kLeastCoreShare) return 0;
  const std::optional<double> from = age_of_copy_at(last_);
  const std::optional<double> to = age_of_copy_at(run);
  const double alone = from && to ? *to - *from : run.work - last_.work;
  return std::min(run.age - last_.age - alone, run.moving - last_.moving);
}

void Referee::judge_copy(const Reading& run) {
  const std::optional<uint64_t> any = whim();
  // A table's rounds repeat no work, so their gain shows without a copy. Over slow links it comes in bursts.
  const bool tables_gain = run.has_owned_tables && run.work > run.age &&
                           run.work - last_.work > plain_gain(run) * (run.age - last_.age);
  if (tables_gain) doubt_ = std::min(doubt_, 0.0);
  if (copy_ == Copy::kRacing) {
    const bool has_gained = !kRace.is_forced() && (tables_gain || is_far_ahead(run));
    if (run.lacks_memory || (any ? *any % 8 == 1 : has_gained)) on_copy_lost();
    return;
  }
  if (copy_ == Copy::kOver || run.nodes < kLeastRacingNodes || run.lacks_memory || run.has_given ||
      run.live_share > kMostShareToCopy)
    return;
  const double least_doubt = run.has_owned_tables ? kLeastDoubtOfTables : kLeastDoubt;
  const bool is_in_doubt =
      doubt_ > std::max(least_doubt, kDoubtPerAge * run.age) && run.longest_thunk < kThunkPerAge * run.age;
  if (kRace.applies(any ? *any % 2 == 1 : is_in_doubt)) copy_ = Copy::kRacing;
}

bool Referee::is_far_ahead(const Reading& run) const {
  const Milestone& copy = milestones_.back();
  const Milestone& earlier = earlier_[0];
  if (copy.age < kLeastCopyAge || copy.work <= earlier.work) return false;
  const double lead = std::min(
      (run.work - copy.work) / (copy.work - earlier.work),
      (run.allocated_bytes - copy.allocated_bytes) / (copy.allocated_bytes - earlier.allocated_bytes + 1));
  const double alone = copy.age + lead * (copy.age - earlier.age);
  return alone > std::max(plain_gain(run) * run.age, run.age + kLeastLead);
}

void Referee::judge_spreading(const Reading& run) {
  const bool has_room = !run.lacks_memory && run.root_live_share < kMostShareAtHome;
  const std::optional<uint64_t> any = whim();
  if (is_home()) {
    const double rest =
        std::max(kRestPerLoss * loss_,
                 std::min(std::ldexp(2 * kPatience * kRestPerLoss, retreats_ - 1), *home_since_));
    if (has_room && (any ? *any % 2 == 1 : !kRetreat.is_forced() && run.age < *home_since_ + rest)) return;
    home_since_.reset();
    loss_ = 0;
    return;
  }
  const double levels = std::round(std::log(static_cast<double>(run.nodes)) / std::log(kNodesPerLevel));
  const double patience = std::max(kPatience * (1 + levels), kPatiencePerAge * run.age);
  if (loss_ < -patience) retreats_ = 0;
  // The run's own data has copies on many nodes.
  const bool would_fit = has_room && (wants_copy() || run.live_share < kMostShareAtHome);
  const bool has_lost = loss_ > patience && !run.has_owned_tables && !run.has_given;
  if (run.nodes == 1 || !would_fit || !kRetreat.applies(any ? *any % 2 == 1 : has_lost)) return;
  home_since_ = run.age;
  ++retreats_;
}

Duration Referee::interval(Duration since_spread, size_t nodes) const {
  if (copy_ != Copy::kNotBegun || nodes < kLeastRacingNodes || doubt_ < -last_.age / 2)
    return Duration::max();
  const auto least = kLeastInterval * static_cast<int64_t>(1 + nodes / kNodesPerLeastInterval);
  return std::max(least, since_spread / kIntervalParts);
}

}  // namespace lazuli::policy
