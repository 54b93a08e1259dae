// What the director does about nodes that are lost or give notice. See Note [Stakes].
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "node/snapshots/director.h"
#include "store/encoding.h"

namespace lazuli::node {
namespace {

constexpr Duration kTimeToCount = 4 * JobTree::kPulseInterval;
constexpr int kMostCutsForNotice = 4;

bool can_be_read(const store::SnapshotPart& part, const std::vector<net::Peer>& nodes) {
  const auto is_there = [&](const std::string& keeper) {
    return std::ranges::count(nodes, net::Peer::from_bytes(keeper)) > 0;
  };
  return (part.keepers().empty() || std::ranges::any_of(part.keepers(), is_there)) &&
         std::ranges::all_of(part.bases(), [&](const auto& base) { return can_be_read(base, nodes); });
}

}  // namespace

bool Director::has_just_begun(Time now) const { return evaluates_since_ > now - kTimeToCount; }

void Director::hear_departures(Time now) {
  for (wire::Departure& news : gathering_.take_departures()) {
    const bool has_just_loaded =
        has_just_begun(now) && std::ranges::count(spec_.restore().hosts(), news.node()) > 0;
    if (has_just_loaded) news.set_stake_seconds(std::numeric_limits<double>::infinity());
    if (news.wants_cut() == 0) {
      departures_.on_missing(news, now);
      continue;
    }
    departures_.forget(net::Peer::from_bytes(news.node()));
    leaving_.insert(net::Peer::from_bytes(news.node()));
    leaving_stake_ = std::max(leaving_stake_, bounded_duration(news.stake_seconds()));
    noticed_epoch_ = std::max(noticed_epoch_, std::min(news.wants_cut(), next_epoch()));
    // That cut has ended before its notice came.
    if (state_ == State::kResting) gathering_.ask_for_cut();
  }
}

bool Director::is_refilling_memo(const store::Stats& all, Time now) const {
  constexpr Duration kLongestRefill = 10s;
  return is_restored() && now - evaluates_since_ < kLongestRefill &&
         store::counter(all, "memo_entries_read") > 0;
}

Duration Director::stake_of(Duration reported, Time now) const {
  if (longest_spark_ && policy::lives_in_memo_tables(gathering_.own_summary().memo_bytes(), heap_bytes_))
    reported = std::min(reported, *longest_spark_);
  return policy::stake_of(reported, work_so_far(now));
}

void Director::note_counters(const store::Stats& own, const store::Stats& all) {
  longest_spark_ = all.sparks_created() == own.sparks_created()
                       ? std::optional(bounded_duration(store::counter(all, "max_task_seconds")))
                       : std::nullopt;
  repairs_ = all.repairs();
  const double counted = store::counter(all, "work_seconds");
  work_seconds_ += std::max(counted - std::exchange(counted_work_seconds_, counted), 0.0);
  call_age_ = bounded_duration(store::counter(all, "max_kernel_call_seconds"));
  const double spares_lost = store::counter(all, "table_spares_lost");
  if (std::exchange(spares_lost_, spares_lost) < spares_lost) has_met_dead_end_ = departures_.has_lost_any();
}

Duration Director::work_so_far(Time now) const {
  return bounded_duration(source_.work_seconds()) + (now - tree_.start());
}

// Nothing, if the nodes that are left could not load the snapshot.
std::optional<Duration> Director::price_of_going_back(Time now) const {
  if (fallback_.parts().empty() || has_lost_base_) return std::nullopt;
  std::vector<net::Peer> nodes = present_nodes();
  std::erase_if(nodes, [&](const net::Peer& node) { return leaving_.contains(node); });
  const policy::Placement placement = place_on(fallback_, nodes);
  const auto is_readable = [&](const store::SnapshotPart& part) { return can_be_read(part, nodes); };
  if (!placement.fits || !std::ranges::all_of(fallback_.parts(), is_readable)) return std::nullopt;
  const uint64_t largest_bytes =
      std::ranges::max_element(fallback_.parts(), {}, &store::SnapshotPart::heap_bytes)->heap_bytes();
  return work_so_far(now) - sound_work_ + sound_call_age_ + placement.wait +
         policy::restore_time(largest_bytes, cost_.threads) +
         policy::time_to_refill_memo(gathering_.own_summary().memo_bytes());
}

// A snapshot that is being committed has every part, and may be the one to go back to.
void Director::weigh_losses(Time now) {
  if (should_end()) return;
  if (std::optional<Departures::Loss> loss = departures_.take_loss(tree_.roster(), now)) {
    if (!loss_) loss_.emplace();
    loss_->stake = std::max(loss_->stake, loss->stake);
    std::ranges::copy(loss->nodes, std::back_inserter(loss_->nodes));
  }
  if (state_ == State::kCommitting || (!loss_ && !has_met_dead_end_)) return;
  const std::optional<Duration> price = price_of_going_back(now);
  const Duration work = work_so_far(now);
  if (std::exchange(has_met_dead_end_, false) && price && policy::should_go_back_from_dead_end(work, *price))
    return recall("a shard of a table was lost, and so was its spare");
  if (!loss_) return;
  const Duration stake = stake_of(loss_->stake, now);
  const bool goes_back = price && policy::should_go_back(stake, *price, departures_.record(now).futile_runs);
  // The node may have given its part already. Otherwise the cut is about to fail.
  if (!goes_back && state_ == State::kCutting) return;
  const Departures::Loss loss = *std::exchange(loss_, std::nullopt);
  spdlog::debug("{} nodes are lost, with {:.2f} s at stake, and going back costs {:.2f} s", loss.nodes.size(),
                seconds(stake), seconds(price.value_or(Duration::max())));
  if (goes_back) {
    for (const net::Peer& node : loss.nodes) {
      if (!tree_.roster().is_present(tree_.roster().place_of(node).value_or(0)))
        lessons_.add_unfit_hosts(node.bytes());
    }
    lost_nodes_ = loss.nodes;
    return recall("a node was lost, and a repair might have cost more");
  }
  if (loss.stake > Duration{}) departures_.count_loss(now);
  if (!price || loss.stake != policy::kUnboundedStake) return;
  if (repair_overdue_at_ == kNever) effort_before_repair_ = {work_seconds_, now - tree_.start()};
  repair_overdue_at_ = std::min(repair_overdue_at_, now + *price);
}

// After a commit. A doubt alone may be about a value that nothing will ever need.
bool Director::is_repair_hopeless(Time now) {
  if (offered_sound_) {
    repair_overdue_at_ = kNever;
    repairs_when_overdue_.reset();
  }
  if (now < repair_overdue_at_) return false;
  const std::optional<uint64_t> earlier = std::exchange(repairs_when_overdue_, repairs_);
  const policy::Effort& before = effort_before_repair_;
  const policy::Effort since{work_seconds_ - before.work_seconds, now - tree_.start() - before.time};
  return policy::kGoingBack && earlier && *earlier < repairs_ &&
         policy::is_held_up_by_repair(before, since) && price_of_going_back(now);
}

// The next run need not wait for that room. But if most nodes leave, they are being restarted or replaced.
void Director::leave_out_room_of_leavers(store::Snapshot& snapshot) const {
  const auto is_leaving = [&](const store::SnapshotPart& part) {
    const net::Peer writer = net::Peer::from_bytes(part.writer());
    return writer == context_.transport.self() ? last_epoch_ != UINT32_MAX : leaving_.contains(writer);
  };
  if (2 * std::ranges::count_if(snapshot.parts(), is_leaving) >= snapshot.parts_size()) return;
  for (store::SnapshotPart& part : *snapshot.mutable_parts()) {
    if (is_leaving(part)) part.clear_room_bytes();
  }
}

void Director::recall(std::string reason) {
  state_ = State::kRecalled;
  recalled_since_ = std::move(reason);
  lessons_.set_shuns_doubts(true);
}

// At the end of a cut. Returns whether the job is to go on from it in a new run, without the nodes that
// leave.
bool Director::answer_notices(bool is_committed, Time now) {
  if (noticed_epoch_ <= settled_epoch_ || tree_.cut().epoch() < noticed_epoch_) return false;
  const bool may_succeed = obstacle_.empty() || gathering_.is_cut_wanted();
  if (!is_committed && may_succeed && fruitless_cuts_ < kMostCutsForNotice) {
    gathering_.ask_for_cut();
    return false;
  }
  const Duration stake = stake_of(std::exchange(leaving_stake_, {}), now);
  const std::optional<Duration> price = price_of_going_back(now);
  if (price && policy::should_go_back(stake, *price, /*futile_runs=*/0)) {
    recalled_since_ = "a node gave notice, and handed its work over";
    lessons_.set_shuns_doubts(true);
    for (const net::Peer& node : leaving_) lessons_.add_unfit_hosts(node.bytes());
    return true;
  }
  settled_epoch_ = tree_.cut().epoch();
  announce(settled_epoch_);
  return false;
}

}  // namespace lazuli::node
