#include "node/core_shares.h"

#include <algorithm>
#include <utility>

namespace lazuli::node {
namespace {

constexpr Duration kContendedInterval = 4ms;
constexpr Duration kBillingInterval = 100ms;
// These two are for each core. The system counts a running thread's time only at its ticks.
constexpr Duration kMostUnpaidIdle = 20ms;
constexpr Duration kMostExcess = 50ms;
// Its peers and its node must not take it for dead.
constexpr Duration kLongestSuspension = 1s;

Duration part_of(Duration time, double part) { return std::chrono::duration_cast<Duration>(time * part); }

}  // namespace

void CoreShares::Turns::add(Duration lost, double own_part) {
  const Duration to_own = part_of(lost, own_part);
  of_own_user += to_own;
  of_other_users += lost - to_own;
}

void CoreShares::add(Key job, const std::string& user, int priority, uint64_t sweep) {
  // The credit of a new job is counted from what the others have had by now. While they compete, that is
  // known.
  if (!is_contended_) {
    for (auto& [other, post] : posts_) bill(other, post);
    allot();
  }
  has_changed_ = true;
  shares_.add(job, user, priority, sweep);
  posts_[job] = {user};
}

void CoreShares::remove(Key job) {
  set_worker(job, nullptr);
  shares_.remove(job);
  posts_.erase(job);
}

void CoreShares::set_worker(Key job, WorkerLink* worker) {
  Post& post = posts_.at(job);
  bill(job, post);
  post.worker = worker;
  post.suspended_until.reset();
  has_changed_ = true;
}

CoreShares::Turns CoreShares::take_turns(Key job) { return std::exchange(posts_.at(job).turns, {}); }

uint32_t CoreShares::wanted_by(const Post& post) const {
  if (post.worker == nullptr || post.suspended_until) return 0;
  return std::min<uint32_t>(post.worker->grant().wanted, holders_.size());
}

bool CoreShares::has_news() const {
  return std::ranges::any_of(posts_, [&](const auto& entry) {
    const uint32_t wanted = wanted_by(entry.second);
    return wanted < entry.second.least_wanted || wanted > entry.second.most_wanted;
  });
}

Time CoreShares::step(Time now) {
  const auto due = [&] { return last_step_ + (is_contended_ ? kContendedInterval : kBillingInterval); };
  if (std::exchange(has_changed_, false) || now >= std::min(due(), next_release_) || has_news()) {
    const Duration time = now - std::exchange(last_step_, now);
    note_turns(time);
    const bool bills_all = !is_contended_ || now >= next_full_bill_;
    if (bills_all) next_full_bill_ = now + kBillingInterval;
    next_release_ = kNever;
    for (auto& [job, post] : posts_) {
      note_grant(post, time);
      if (bills_all || post.wanted > 0 || wanted_by(post) > 0 || post.suspended_until) {
        bill(job, post);
        enforce_grant(job, post, now);
      }
      post.wanted = wanted_by(post);
      next_release_ = std::min(next_release_, post.suspended_until.value_or(kNever));
    }
    if (bills_all && now >= next_overruns_) {
      next_overruns_ = now + kBillingInterval;
      note_overruns();
    }
    allot();
    publish();
    // A worker changes its claim, and then looks at the range. So one of the two sees the other.
    if (has_news()) return now;
  }
  return std::min(is_contended_ ? due() : kNever, next_release_);
}

void CoreShares::bill(Key job, Post& post) {
  const Duration time = post.worker == nullptr ? Duration{} : post.worker->processor_time();
  if (time <= post.billed) return;
  const Duration used = time - std::exchange(post.billed, time);
  shares_.charge(job, used / holders_.size());
  post.idle -= used;
  post.excess += used;
  post.use.used += used;
}

void CoreShares::note_grant(Post& post, Duration time) const {
  // After a longer time, the node itself was held up.
  if (is_contended_) post.idle += std::min(time, 2 * kContendedInterval) * post.allotted;
  time = std::min<Duration>(time, 1h);
  post.excess -= time * (post.cores + 1);
  post.use.permitted += time * post.cores;
  post.use.allotted += time * post.allotted;
  if (post.wanted > 0) post.use.running += time * post.allotted / post.wanted;
}

void CoreShares::enforce_grant(Key job, Post& post, Time now) {
  const auto cores = static_cast<int64_t>(holders_.size());
  const Duration unpaid = std::clamp(post.idle, -kMostUnpaidIdle * cores, kMostUnpaidIdle * cores);
  if (post.idle > unpaid) shares_.charge(job, (post.idle - unpaid) / cores);
  post.idle = unpaid;

  const uint32_t rivals = active_ - (post.wanted > 0 ? 1 : 0);
  if (post.excess < Duration{} || rivals == 0 || post.worker == nullptr) post.excess = {};
  if (post.suspended_until && now >= *post.suspended_until) {
    post.suspended_until.reset();
    post.worker->set_suspended(false);
  } else if (!post.suspended_until && post.excess > kMostExcess * cores) {
    post.suspended_until =
        now + std::min(std::exchange(post.excess, {}) * (rivals + 1) / cores, kLongestSuspension);
    const auto own_rivals = std::ranges::count_if(posts_, [&](const auto& other) {
      return other.first != job && other.second.is_active && other.second.user == post.user;
    });
    post.own_rivals_part = static_cast<double>(own_rivals) / rivals;
    post.worker->set_suspended(true);
  }
}

void CoreShares::note_turns(Duration time) {
  if (!is_contended_ && next_release_ == kNever) return;
  const auto cores = static_cast<double>(holders_.size());
  std::map<std::string_view, double> by_user;
  for (const auto& [job, post] : posts_) by_user[post.user] += post.allotted;
  for (auto& [job, post] : posts_) {
    if (post.suspended_until) {
      post.turns.add(time, post.own_rivals_part);
    } else if (post.wanted > post.allotted) {
      post.turns.add(time * (post.wanted - post.allotted) / post.wanted,
                     (by_user[post.user] - post.allotted) / (cores - post.allotted));
    }
  }
}

// Long operations run on when their job's turn is over, and so take cores that others have been granted.
void CoreShares::note_overruns() {
  const auto overrun_of = [](const Use& use) { return std::max(use.used - use.permitted, Duration{}); };
  const auto shortfall_of = [](const Use& use) { return std::max(use.allotted - use.used, Duration{}); };
  Duration overruns{};
  Duration shortfalls{};
  std::map<std::string_view, Duration> by_user;
  for (const auto& [job, post] : posts_) {
    overruns += overrun_of(post.use);
    shortfalls += shortfall_of(post.use);
    by_user[post.user] += overrun_of(post.use);
  }
  for (auto& [job, post] : posts_) {
    const Use use = std::exchange(post.use, {});
    if (overruns == Duration{} || shortfall_of(use) == Duration{}) continue;
    const double taken = seconds(shortfall_of(use)) * std::min(1.0, seconds(overruns) / seconds(shortfalls));
    post.turns.add(part_of(use.running, taken / seconds(use.allotted)),
                   seconds(by_user[post.user]) / seconds(overruns));
  }
}

void CoreShares::allot() {
  std::vector<Key> ready;
  for (auto& [job, post] : posts_) {
    post.allotted = 0;
    if (post.wanted > 0) ready.push_back(job);
  }
  spare_ = holders_.size();
  std::optional<Key> last_holder;
  std::optional<Key> choice;
  for (std::optional<Key>& holder : holders_) {
    if (ready.empty()) break;
    if (!choice || holder != last_holder) choice = shares_.choose(ready, holder);
    last_holder = std::exchange(holder, choice);
    --spare_;
    Post& post = posts_.at(choice.value());
    if (++post.allotted == post.wanted) std::erase(ready, *std::exchange(choice, std::nullopt));
  }
  is_contended_ = !ready.empty();
}

void CoreShares::publish() {
  active_ = static_cast<uint32_t>(
      std::ranges::count_if(posts_, [](const auto& one) { return one.second.wanted > 0; }));
  for (auto& [job, post] : posts_) {
    post.is_active = post.wanted > 0;
    const bool is_short = post.allotted < post.wanted;
    post.least_wanted = !is_contended_ ? 0 : is_short ? std::max(post.allotted, 1U) : post.allotted;
    post.most_wanted = is_short ? holders_.size() : post.wanted + (post.wanted > 0 ? spare_ / active_ : 0);
    if (post.worker == nullptr) continue;
    worker::Grant& grant = post.worker->grant();
    grant.least_wanted = post.least_wanted;
    grant.most_wanted = post.most_wanted;
    const uint32_t cores = post.allotted + spare_;
    const uint32_t before = std::exchange(post.cores, cores);
    grant.cores = cores;
    if (cores != before && std::min(cores, before) < wanted_by(post)) post.worker->on_grant_changed();
  }
}

}  // namespace lazuli::node
