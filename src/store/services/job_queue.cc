#include "store/services/job_queue.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <tuple>

#include "base/bytes.h"
#include "store/encoding.h"

namespace lazuli::store {
namespace {

// A job is young for so long, and for longer the more shares are running.
constexpr Duration kFirstOldAge = 2s;
constexpr double kAgeGrowth = 4;
constexpr double kMostAgeGrowths = 8;
// These four are for Note [Making way].
constexpr double kMostSharesOfRows = 4;
constexpr double kMostWidthPerThread = 16;
constexpr double kTurnPerUsualRow = 2;
constexpr double kRememberedPartOfRow = 0.9;
// For which a guess may hold a job back.
constexpr Duration kDoubt = 10s;
// Short jobs pass while under this part of the share, or two jobs, are running, and so many shares in all.
constexpr double kShortPart = 0.5;
constexpr size_t kLeastShortJobs = 2;
constexpr double kMostSharesToPass = 8;
constexpr double kLongSeconds = 1;
constexpr Duration kLongestGapInBurst = 1s;

// Counters take a few pulses to come from every node.
constexpr double kSettlingSeconds = 0.3;
constexpr double kMeasuredSeconds = 0.9;
// Live data is seen only at major collections.
constexpr double kMemoryMargin = 1.25;
// After this, a job counts for the memory that it holds, and not for what it may come to or once held.
constexpr double kGrownSeconds = 60;
constexpr size_t kMaxGuesses = 1 << 16;
// About how long a busy node takes to restore the credit that a user's short job has spent there.
constexpr Duration kRecentRoot = 10s;

// The time of threads that the job used, or would have used.
double wanted_seconds(const Stats& stats) {
  return stats.cpu_seconds() + counter(stats, "communicating_seconds") +
         counter(stats, "waiting_for_turn_seconds");
}

// Waiting for a turn makes no job long.
bool is_long(const Stats& stats) {
  return stats.run_seconds() > kLongSeconds && stats.cpu_seconds() > kLongSeconds / 2;
}

Hash command_of(const JobRecord& record) {
  ByteWriter out;
  out.sized(record.program_hash() + record.user());
  out.varint(record.input().size_bytes());
  for (const std::string& argument : record.arguments()) out.sized(argument);
  return Hash::of(out.view());
}

uint64_t node_bytes(const Stats& stats) {
  return static_cast<uint64_t>(kMemoryMargin * counter(stats, "max_node_live_bytes"));
}

uint64_t affinity(const Hash& program, const net::Peer& node) {
  constexpr uint64_t kOddConstant = 0x9e3779b97f4a7c15;
  return (program.prefix() ^ node.incarnation.low) * kOddConstant;
}

}  // namespace

void JobQueue::add(const Hash& id, const JobRecord& record) {
  make_job(id, id, record);
  enqueue(id);
}

// `name` is its id, or for a batch its sweep's.
JobQueue::Job& JobQueue::make_job(const Hash& id, const Hash& name, const JobRecord& record) {
  User& user = users_[record.user()];
  if (record.submitted_unix_ms() > user.last_submitted_unix_ms + kLongestGapInBurst / 1ms)
    user.burst_began_unix_ms = record.submitted_unix_ms();
  user.last_submitted_unix_ms = std::max(user.last_submitted_unix_ms, record.submitted_unix_ms());
  return jobs_[id] = {.user = record.user(),
                      .program = Hash::of(record.program_hash() + record.user()),
                      .command = command_of(record),
                      .burst = has_sweep_mark(name)
                                   ? submission_of(name)
                                   : Hash::of(fmt::format("{}{}/{}", record.program_hash(), record.user(),
                                                          user.burst_began_unix_ms)),
                      .is_row = has_sweep_mark(name),
                      .priority = record.limits().priority(),
                      .submitted_unix_ms = record.submitted_unix_ms(),
                      .asked_bytes = record.limits().memory_bytes()};
}

void JobQueue::enqueue(const Hash& id) {
  const Job& job = jobs_.at(id);
  User& user = users_.at(job.user);
  if (job.is_held) {
    user.held.insert(id);
  } else {
    const Place& place = *user.waiting.insert(place_for(id, job)).first;
    if (job.turns > 0) ++user.resting;
    if (!job.is_row) user.first_short = std::min(user.first_short, place);
  }
}

void JobQueue::dequeue(const Hash& id, const Job& job) {
  User& user = users_.at(job.user);
  if (user.waiting.erase(place_for(id, job)) > 0 && job.turns > 0) --user.resting;
  user.held.erase(id);
}

void JobQueue::set_held(const Hash& id, bool is_held) {
  Job& job = jobs_.at(id);
  if (std::exchange(job.is_held, is_held) == is_held || job.start) return;
  admitted_.erase(id);
  job.doubted_since.reset();
  dequeue(id, job);
  enqueue(id);
}

void JobQueue::on_start(const Hash& id, const Lease& lease, Time now) {
  Job& job = jobs_.at(id);
  const net::Peer root = net::Peer::from_bytes(lease.node());
  job.start = Start{.root = root, .at = now};
  dequeue(id, job);
  job.first_start = lease.first_start();
  job.needed_bytes = std::max(job.needed_bytes, lease.needed_bytes());
  job.needs_every_node = lease.needs_every_node();
  job.waits_until = kNever;
  job.awaits_nodes = lease.awaits_nodes();
  job.turns = lease.turns();
  job.doubted_since.reset();
  users_.at(job.user).started.insert(id);
  recent_roots_[{job.user, root}] = now;
}

JobQueue::Guess& JobQueue::learn(const Job& job) {
  if (guesses_.size() >= kMaxGuesses) guesses_.clear();
  return guesses_[job.program];
}

void JobQueue::learn_length(const Job& job, bool is_long) {
  if (job.is_row) return;
  if (was_long_.size() >= kMaxGuesses) was_long_.clear();
  if (!is_long) users_.at(job.user).first_short = {};
  was_long_[job.burst] = is_long;
  was_long_[job.command] = is_long;
}

bool JobQueue::looks_short(const Job& job) const {
  if (job.is_row || (job.start && job.start->is_long)) return false;
  auto found = was_long_.find(job.command);
  if (found == was_long_.end()) found = was_long_.find(job.burst);
  return found == was_long_.end() || !found->second;
}

void JobQueue::on_report(const Hash& id, const Stats& stats, const Progress& progress) {
  Job& job = jobs_.at(id);
  if (!job.start) return;
  Start& start = *job.start;
  if (is_long(stats) && !std::exchange(start.is_long, true)) learn_length(job, true);
  Guess& guess = learn(job);
  start.nodes_working = std::max<uint64_t>(1, progress.nodes_working());
  guess.sparks = start.seen.sparks = static_cast<double>(stats.sparks_created());
  guess.spreads = start.seen.spreads = stats.nodes_used() > 1 || counter(stats, "short_offers") > 0;
  start.seen.node_bytes = node_bytes(stats);
  guess.node_bytes = std::max(guess.node_bytes, start.seen.node_bytes);
  if (stats.run_seconds() > kGrownSeconds) {
    const auto live_bytes = static_cast<uint64_t>(kMemoryMargin * static_cast<double>(progress.live_bytes()));
    start.held_bytes = std::min(start.seen.node_bytes, live_bytes);
  }

  const double span = stats.run_seconds() - start.run_seconds;
  if (span < (start.run_seconds == 0 ? kSettlingSeconds : kMeasuredSeconds)) return;
  if (start.run_seconds > 0)
    guess.width = start.seen.width = (wanted_seconds(stats) - start.wanted_seconds) / span;
  start.run_seconds = stats.run_seconds();
  start.wanted_seconds = wanted_seconds(stats);
}

void JobQueue::put_back(const Hash& id, uint64_t needed_bytes) {
  Job& job = jobs_.at(id);
  if (!job.start) return;
  job.needed_bytes = needed_bytes;
  job.start.reset();
  users_.at(job.user).started.erase(id);
  enqueue(id);
}

void JobQueue::learn_from_end(const Job& job, const Stats& saved) {
  if (job.is_row) {
    if (row_seconds_.size() >= kMaxGuesses) row_seconds_.clear();
    double& usual = row_seconds_[job.burst];
    const double width = std::min(width_of(job), users_.at(job.user).share);
    usual = std::max(kRememberedPartOfRow * usual, cpu_seconds_of_all_runs(saved) / width);
  }
  if (saved.run_seconds() <= 0 || saved.restarts() > 0) return;
  if (!is_long(saved)) learn_length(job, false);
  learn(job) = {.width = wanted_seconds(saved) / saved.run_seconds(),
                .sparks = static_cast<double>(saved.sparks_created()),
                .node_bytes = node_bytes(saved),
                .spreads = saved.nodes_used() > 1};
}

void JobQueue::remove(const Hash& id, const std::optional<Stats>& saved) {
  const Job job = jobs_.extract(id).mapped();
  admitted_.erase(id);
  if (saved) learn_from_end(job, *saved);
  User& user = users_.at(job.user);
  user.started.erase(id);
  dequeue(id, job);
  if (user.started.empty() && user.waiting.empty() && user.held.empty()) users_.erase(job.user);
}

JobQueue::Guess JobQueue::guess_for(const Job& job) const {
  const auto found = guesses_.find(job.program);
  Guess guess = found == guesses_.end() ? Guess() : found->second;
  if (!job.start || job.start->seen.sparks == kUnknown) return guess;
  const Guess& seen = job.start->seen;
  return {.width = seen.width == kUnknown ? guess.width : seen.width,
          .sparks = seen.sparks,
          .node_bytes = std::max(guess.node_bytes, seen.node_bytes),
          .spreads = seen.spreads};
}

double JobQueue::width_of(const Job& job) const {
  const Guess guess = guess_for(job);
  return std::clamp(std::min(guess.width, 1 + guess.sparks), 1.0, threads_);
}

double JobQueue::weight_of(const User& user, int least_priority) const {
  double weight = 0;
  for (const Hash& id : user.started) {
    if (const Job& job = jobs_.at(id); job.priority >= least_priority) weight += weight_of(job);
  }
  return weight;
}

// By the users' weights. What narrow users leave is divided among the rest.
void JobQueue::divide_threads() {
  const auto weight_of_user = [this](const std::string& name) {
    const auto found = weights_.find(name);
    return found == weights_.end() ? 1 : found->second;
  };
  std::vector<std::pair<double, double>> demands;  // For each unit of the user's weight, and that.
  double weights = 0;
  for (const auto& [name, user] : users_) {
    double demand = user.waiting.empty() ? 0 : threads_;
    for (const Hash& id : user.started) {
      const Job& job = jobs_.at(id);
      demand += width_of(job) * static_cast<double>(job.roots());
    }
    weights += demands.emplace_back(demand / weight_of_user(name), weight_of_user(name)).second;
  }
  std::ranges::sort(demands);
  double left = threads_;
  for (size_t next = 0; next + 1 < demands.size() && demands[next].first * weights < left; ++next) {
    left -= demands[next].first * demands[next].second;
    weights -= demands[next].second;
  }
  for (auto& [name, user] : users_)
    user.share = std::clamp(left * weight_of_user(name) / weights, 1.0, threads_);
}

void JobQueue::plan(Time now) {
  admitted_.clear();
  tried_.clear();
  std::erase_if(recent_roots_, [now](const auto& entry) { return entry.second + kRecentRoot <= now; });
  uint64_t threads = 0;
  largest_node_bytes_ = 0;
  for (const auto& [node, state] : nodes_) {
    threads += state.threads();
    largest_node_bytes_ = std::max(largest_node_bytes_, state.memory_bytes());
  }
  threads_ = std::max(1.0, static_cast<double>(threads));
  divide_threads();
  if (nodes_.empty() || !has_waiting()) return;
  Tenancy taken = tenancy();
  for (auto& [name, user] : users_) {
    if (user.waiting.empty()) continue;
    admit(user, taken, now);
    admit_short(user, taken);
  }
  for (auto& [name, user] : users_) find_surplus(user, taken, now);
}

// A row's turn grows with the number of those that have outlasted theirs, in case all its sweep's rows are
// long.
bool JobQueue::is_young(const Job& job, double shares, Time now) const {
  if (job.lanes) return true;
  const double age = seconds(now - job.start.value().at);
  if (!job.is_row)
    return age < seconds(kFirstOldAge) * std::pow(kAgeGrowth, std::min(shares, kMostAgeGrowths) - 1);
  const User& user = users_.at(job.user);
  const double growth = 1 + static_cast<double>(user.resting) / (kMostSharesOfRows * user.share);
  const auto usual = row_seconds_.find(job.burst);
  const double turn = std::max(growth * seconds(kFirstOldAge),
                               usual == row_seconds_.end() ? 0 : kTurnPerUsualRow * usual->second);
  return age < shares * turn * std::exp2(job.turns);
}

double JobQueue::room_for(const User& user, int priority, Time now) const {
  const double started = weight_of(user, priority);
  const double shares = std::floor(started / (kOverlap * user.share));
  if (shares == 0) return kOverlap * user.share - started;
  double room = kYoungPart * user.share;
  for (const Hash& id : user.started) {
    if (const Job& job = jobs_.at(id); job.priority >= priority && is_young(job, shares, now))
      room -= weight_of(job);
  }
  return room;
}

// Two replicas may end the same turn, and an order may overtake a snapshot. So it goes by all that still run.
std::vector<Hash> JobQueue::end_turns_for(const Hash& id, Time now) {
  const Job& job = jobs_.at(id);
  const User& user = users_.at(job.user);
  const double started = weight_of(user, job.priority);
  bool has_many_rows = job.is_row && started > kMostSharesOfRows * user.share;
  const double shares = std::floor((started - weight_of(job)) / (kOverlap * user.share));
  // A guess must not send jobs back, as it would after this replica's start.
  const auto seen_width = [&](const Job& one) {
    return one.start.value().seen.sparks == kUnknown ? 1 : width_of(one);
  };
  double width = 0;
  std::vector<std::tuple<int64_t, Time, Hash>> candidates;
  for (const Hash& others_id : user.started) {
    const Job& other = jobs_.at(others_id);
    if (other.start.value().has_turn_ended) continue;
    width += seen_width(other);
    if (others_id != id && !other.lanes &&
        (other.priority < job.priority || (other.priority == job.priority && !is_young(other, shares, now))))
      candidates.emplace_back(-int64_t{other.priority}, other.start->at, others_id);
  }
  std::vector<Hash> ended;
  if (!has_many_rows && width <= kMostWidthPerThread * threads_) return ended;
  std::ranges::sort(candidates, std::greater{});
  for (const auto& [lowness, at, others_id] : candidates) {
    Job& other = jobs_.at(others_id);
    const bool is_fellow_row = other.is_row && other.priority == job.priority;
    if (width <= kMostWidthPerThread * threads_ && !(has_many_rows && is_fellow_row)) continue;
    has_many_rows = has_many_rows && !is_fellow_row;
    width -= seen_width(other);
    other.start.value().has_turn_ended = true;
    ended.push_back(others_id);
  }
  return ended;
}

void JobQueue::admit(const User& user, const Tenancy& tenancy, Time now) {
  struct Kin {
    int crowded = 0;
    bool has_doubted = false;
  };
  absl::flat_hash_map<Hash, Kin> kin_by_program;
  std::optional<int> priority;
  double room = 0;
  double admitted = 0;
  for (const Place& place : user.waiting) {
    Job& job = jobs_.at(place.id);
    if (std::exchange(priority, job.priority) != job.priority) room = room_for(user, job.priority, now);
    if (admitted >= room) return;
    if (awaits_nodes(place.id)) continue;
    if (now >= job.waits_until && lacks_a_node(job)) job.needs_every_node = false;
    Kin& kin = kin_by_program[job.program];
    const Fit fit = kin.has_doubted ? Fit::kNot : fit_of(job, tenancy);
    job.doubted_since = fit == Fit::kMay ? std::optional(job.doubted_since.value_or(now)) : std::nullopt;
    if (job.doubted_since && now >= *job.doubted_since + kDoubt * (1 + kin.crowded)) tried_.insert(place.id);
    if (fit == Fit::kShould || tried_.contains(place.id)) {
      admitted_.insert(place.id);
      admitted += weight_of(job);
    }
    kin.has_doubted = kin.has_doubted || fit == Fit::kMay;
    if (job.needed_bytes > 0) ++kin.crowded;
  }
}

void JobQueue::admit_short(User& user, const Tenancy& tenancy) {
  if (weight_of(user) >= kMostSharesToPass * user.share) return;
  size_t count = 0;
  double weight = 0;
  const auto add = [&](const Job& job) {
    ++count;
    weight += weight_of(job);
  };
  for (const Hash& id : user.started) {
    if (const Job& job = jobs_.at(id); looks_short(job)) add(job);
  }
  const auto first = std::find_if(user.waiting.lower_bound(user.first_short), user.waiting.end(),
                                  [&](const Place& place) { return looks_short(jobs_.at(place.id)); });
  user.first_short = first == user.waiting.end() ? *user.waiting.rbegin() : *first;
  for (const auto& [lowness, turns, submitted, id] : std::ranges::subrange(first, user.waiting.end())) {
    if (count >= kLeastShortJobs && weight >= kShortPart * user.share) return;
    const Job& job = jobs_.at(id);
    if (!looks_short(job) || awaits_nodes(id) || fit_of(job, tenancy) != Fit::kShould) continue;
    admitted_.insert(id);
    add(job);
  }
}

std::set<Hash> JobQueue::active() const {
  std::set<Hash> ids = admitted_;
  for (const auto& [name, user] : users_) {
    for (const Hash& id : user.started) {
      if (!jobs_.at(id).lanes) ids.insert(id);
    }
  }
  return ids;
}

std::vector<Hash> JobQueue::waiting(const std::string& user) const {
  std::vector<Hash> ids;
  if (!users_.contains(user)) return ids;
  for (const Place& place : users_.at(user).waiting) ids.push_back(place.id);
  ids.insert(ids.end(), users_.at(user).held.begin(), users_.at(user).held.end());
  return ids;
}

bool JobQueue::has_waiting() const {
  return std::ranges::any_of(users_, [](const auto& entry) { return !entry.second.waiting.empty(); });
}

size_t JobQueue::place_of(const Hash& id) const {
  const Job& job = jobs_.at(id);
  const auto& waiting = users_.at(job.user).waiting;
  return std::distance(waiting.begin(), waiting.lower_bound(place_for(id, job)));
}

double JobQueue::breadth(const std::string& user) const {
  uint64_t nodes = 0;
  for (const Hash& id : users_.at(user).started) nodes += jobs_.at(id).start.value().nodes_working;
  return std::min(1.0, static_cast<double>(nodes) / std::max(1.0, static_cast<double>(nodes_.size())));
}

// A node where it should fit, or else with the most room, where it has failed to start least often, and with
// a free thread. Among those, the one with the fewest roots, and then the same one for the same program,
// which has its blocks. But each node shares its time by itself, so among other users' jobs a user's roots go
// round the nodes.
std::optional<JobQueue::Choice> JobQueue::choose_node(
    const Hash& id, bool waits_for_thread, const google::protobuf::RepeatedField<uint64_t>& failed_on,
    const std::function<bool(const net::Peer&)>& is_shunned) const {
  const Job& job = jobs_.at(id);
  const Tenancy taken = tenancy();
  using Drawbacks = std::tuple<Fit, int64_t, ptrdiff_t, size_t, bool>;
  std::optional<std::tuple<Drawbacks, Time, double, uint64_t, net::Peer>> best;
  bool has_equal = false;
  for (const auto& [node, state] : nodes_) {
    if (is_shunned(node)) continue;
    const auto found = taken.nodes.find(node);
    const Tenancy::Node use = found == taken.nodes.end() ? Tenancy::Node() : found->second;
    const size_t threads = std::max<size_t>(1, state.threads());
    if (waits_for_thread && use.roots >= threads) continue;
    const auto recent = users_.size() > 1 ? recent_roots_.find({job.user, node}) : recent_roots_.end();
    const Fit fit = fit_of(job, node, taken);
    const Drawbacks drawbacks{fit, fit == Fit::kShould ? 0 : -static_cast<int64_t>(room_bytes(job, state)),
                              std::ranges::count(failed_on, node.incarnation.low), use.narrow_roots / threads,
                              state.is_preemptible()};
    if (best && drawbacks <= std::get<Drawbacks>(*best)) has_equal = drawbacks == std::get<Drawbacks>(*best);
    const std::tuple candidate{drawbacks, recent == recent_roots_.end() ? Time::min() : recent->second,
                               static_cast<double>(use.roots + 1) / static_cast<double>(threads),
                               affinity(job.program, node), node};
    if (!best || candidate < *best) best = candidate;
  }
  const Fit worst = job.start && !waits_for_thread ? Fit::kNot
                    : tried_.contains(id)          ? Fit::kMay
                                                   : Fit::kShould;
  if (!best || std::get<Fit>(std::get<Drawbacks>(*best)) > worst) return std::nullopt;
  return Choice{std::get<net::Peer>(*best), has_equal};
}

}  // namespace lazuli::store
