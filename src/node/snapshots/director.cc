#include "node/snapshots/director.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/encoding.h"

namespace lazuli::node {
namespace {

// It doubles whenever a cut has outlasted it.
constexpr Duration kFirstPatience = 2min;
// Between cuts that nodes ask for as they leave.
constexpr Duration kLeastWantedInterval = 20ms;
constexpr int kBackOff = 4;

Duration duration_of(double seconds) { return std::chrono::duration_cast<Duration>(seconds * 1s); }

// The store sees to it that the input is the same.
Hash purpose_of(const wire::Spec& spec) {
  ByteWriter out;
  out.sized(spec.blocks());
  for (const std::string& argument : spec.arguments()) out.sized(argument);
  for (const uint64_t number : {spec.input_bytes(), uint64_t{spec.is_frugal()}, uint64_t{spec.is_in_order()}})
    out.varint(number);
  return Hash::of(out.view());
}

bool is_on_own_disks(const store::SnapshotPart& part) { return !part.keepers().empty(); }

bool is_in_shared_folder(const store::SnapshotPart& part) {
  return part.has_file() && !is_on_own_disks(part);
}

// The one that is likely to have its file at hand, or else none of them.
size_t home_of(const store::SnapshotPart& part, const std::vector<net::Peer>& nodes) {
  return std::ranges::find(nodes, net::Peer::from_bytes(part.writer()).address, &net::Peer::address) -
         nodes.begin();
}

}  // namespace

Director::Director(const Context& context, const store::RootOrder& order, wire::Spec& spec, JobTree& tree,
                   Gathering& gathering)
    : context_(context),
      spec_(spec),
      tree_(tree),
      gathering_(gathering),
      job_(Hash::from_bytes(order.job())),
      purpose_(purpose_of(spec)),
      troubles_(order.troubles()),
      rollbacks_(order.rollbacks()),
      is_first_run_(order.earlier_starts() == 0),
      inherits_manner_(order.resumes() && order.waits_for_nodes() == 0 && !order.is_frugal()),
      odd_nodes_(order.odd_nodes().begin(), order.odd_nodes().end()),
      hindered_(duration_of(order.hindered_seconds())),
      files_(spec.attempt()),
      cut_at_(tree.start()),
      rested_since_(tree.start()),
      patience_(kFirstPatience),
      cost_{.threads = context.settings.evaluators},
      committed_cut_at_(tree.start()) {
  if (is_first_run_ && !order.resumes()) return;
  state_ = State::kListing;
  context.store.list_snapshots(job_, [answers = answers_](std::vector<store::SnapshotSlot> slots) {
    answers->slots = std::move(slots);
  });
}

Time Director::step(Time now, bool is_running) {
  if (answers_->slots) choose(*std::exchange(answers_->slots, std::nullopt));
  if (state_ == State::kPlacing) return place(now);

  std::optional<wire::Gathered> answer = gathering_.take_answer();
  if (answer && state_ == State::kLoading)
    on_loaded(*answer, now);
  else if (answer && state_ == State::kCutting)
    commit(std::move(*answer), now);
  if (state_ == State::kHindered) return endure_hindrance(now);

  if (state_ == State::kCutting && now >= cut_at_ + patience_) {
    patience_ *= 2;
    end_cut("a node has taken too long to write its part", now);
  }
  if (const std::optional<std::string> refusal = std::exchange(answers_->refusal, std::nullopt)) {
    if (refusal->empty()) on_committed();
    end_cut(*refusal, now);
  }
  if (state_ == State::kResting && is_running) return rest(now);
  return state_ == State::kCutting ? cut_at_ + patience_ : kNever;
}

// A job that resumes one which had run out of memory goes on as leanly as that did.
bool Director::adopt_purpose(const store::Snapshot& snapshot) {
  if (snapshot.purpose() == purpose_.view()) return true;
  if (!inherits_manner_) return false;
  wire::Spec lean = spec_;
  lean.set_is_frugal(true);
  for (const bool is_in_order : {false, true}) {
    lean.set_is_in_order(is_in_order);
    if (snapshot.purpose() != purpose_of(lean).view()) continue;
    spec_.set_is_frugal(true);
    spec_.set_may_crawl(true);
    spec_.set_is_in_order(is_in_order);
    purpose_ = purpose_of(spec_);
    return true;
  }
  return false;
}

void Director::choose(std::vector<store::SnapshotSlot> slots) {
  state_ = State::kResting;
  for (const store::SnapshotSlot& slot : slots) files_.inherit(slot);
  for (store::SnapshotSlot& slot : slots) {
    const store::Snapshot& snapshot = slot.snapshot();
    const bool needs_other_key = !snapshot.key_name().empty() &&
                                 snapshot.key_name() != context_.vault.key_name() &&
                                 std::ranges::any_of(snapshot.parts(), &store::SnapshotPart::has_file);
    if (snapshot.parts().empty() || needs_other_key ||
        !policy::may_restore(troubles_, snapshot.troubles(), &slot == &slots.front()) ||
        !adopt_purpose(snapshot))
      continue;
    if (troubles_ > snapshot.troubles()) probation_ = policy::probation_length(troubles_);
    // The first commit replaces one that was passed over. On probation, or in doubt, it spares the older.
    slot_ = probation_ > 0 || snapshot.is_doubtful() ? slots.front().number() % 2 : (slot.number() + 1) % 2;
    source_ = std::move(*slot.mutable_snapshot());
    if (!is_first_run_) ++rollbacks_;
    state_ = State::kPlacing;
    has_news_ = true;
    return;
  }
  hindered_ = {};
  has_lost_inheritance_ = is_first_run_;
}

Time Director::place(Time now) {
  const sched::Roster& roster = tree_.roster();
  std::vector<net::Peer> nodes;
  for (size_t place = 0; place < roster.size(); ++place) {
    if (place == 0 || roster.is_present(place)) nodes.push_back(roster.at(place));
  }
  std::vector<uint64_t> part_bytes;
  std::vector<size_t> homes;
  for (const store::SnapshotPart& part : source_.parts()) {
    part_bytes.push_back(part.heap_bytes());
    homes.push_back(part.has_file() ? home_of(part, nodes) : SIZE_MAX);
  }
  if (nodes.size() > nodes_seen_) last_joined_ = now;
  nodes_seen_ = std::max(nodes_seen_, nodes.size());
  std::vector<uint64_t> node_bytes;
  for (const net::Peer& node : nodes) node_bytes.push_back(room_on(node));
  const policy::Placement placement = policy::place_parts(part_bytes, node_bytes, homes);
  if (!placement.fits) {
    load_obstacle_ = node_bytes.front() == 0 ? context_.settings.name + " has no --snapshots folder"
                                             : "the nodes have too little memory for its parts";
    return endure_hindrance(now);
  }
  if (const Time end = last_joined_ + placement.wait; now < end && hindered_ < placement.wait) return end;

  wire::Restore& restore = *spec_.mutable_restore();
  restore.set_folder(source_.folder());
  restore.set_key_ranges(source_.key_ranges());
  restore.set_crowded_share(placement.crowded_share);
  for (const size_t host : placement.hosts) restore.add_hosts(nodes[host].bytes());
  for (store::SnapshotPart part : source_.parts()) {
    part.clear_bytes();
    *restore.add_parts() = std::move(part);
  }
  gathering_.set_source(source_);
  fullest_bytes_ = std::ranges::max(part_bytes);
  context_.store.resume_result(job_, source_.output());
  load_obstacle_.clear();
  has_few_hosts_ = std::set(placement.hosts.begin(), placement.hosts.end()).size() < part_bytes.size();
  spdlog::info("job {} goes back to a snapshot of {} parts", job_.hex(), part_bytes.size());
  spdlog::debug("they have {} bytes, and go to nodes {}", fmt::join(part_bytes, " "),
                fmt::join(placement.hosts, " "));
  state_ = State::kLoading;
  announce(kLoadingEpoch);
  return now;
}

uint64_t Director::room_on(const net::Peer& node) const {
  const auto odd = std::ranges::find(odd_nodes_, node.bytes(), &store::OddNode::peer);
  const bool is_odd = odd != odd_nodes_.end();
  if (!(is_odd ? odd->has_snapshots_folder() : context_.vault.is_shared()) &&
      std::ranges::any_of(source_.parts(), is_in_shared_folder))
    return 0;
  const uint64_t bytes = is_odd ? odd->memory_bytes() : context_.settings.memory_limit_bytes;
  return spec_.limits().memory_bytes() == 0 ? bytes : std::min(bytes, spec_.limits().memory_bytes());
}

void Director::on_loaded(const wire::Gathered& answer, Time now) {
  load_obstacle_ = answer.obstacle();
  if (!load_obstacle_.empty()) {
    state_ = answer.is_hindrance() ? State::kHindered : State::kFailed;
    has_news_ = true;
    return;
  }
  // It may well have died with the last root. To repair its part could cost all the work that went into that.
  if (answer.is_interrupted() &&
      hindered_ < policy::patience_with_keepers(duration_of(source_.work_seconds()))) {
    load_obstacle_ = "a node was lost before it had loaded its part";
    state_ = State::kHindered;
    return;
  }
  spdlog::debug("the snapshot has been loaded");
  state_ = State::kResting;
  announce(kLoadingEpoch);
  committed_cut_at_ = cut_at_ = rested_since_ = now;
  earliest_cut_ = now + (now - tree_.start());
}

bool Director::is_patient() const {
  const Duration work = duration_of(source_.work_seconds());
  return hindered_ < (load_obstacle_ == Partners::kNoKeeper ? policy::patience_with_keepers(work)
                                                            : policy::patience_with_hindrances(work));
}

Time Director::endure_hindrance(Time now) {
  const Time end = tree_.start() + policy::hindered_run_length(hindered_);
  if (is_patient() && now < end) return end;
  state_ = is_patient() ? State::kGivenBack : State::kFailed;
  hindered_ += now - tree_.start();
  return kNever;
}

bool Director::excuse_want_of_room(Time now) {
  if (!has_few_hosts_ || commits_ > 0 || !is_patient()) return false;
  hindered_ += now - tree_.start();
  return true;
}

std::string Director::reason_to_end() const {
  if (has_moved_) return context_.settings.name + ", which ran its main, was far slower than the other nodes";
  if (state_ == State::kHandedOver) return {};
  return (has_failed() ? "a snapshot was passed over: " : "its snapshot had to wait: ") + load_obstacle_;
}

void Director::announce(uint32_t epoch) {
  wire::Cut cut;
  cut.set_epoch(epoch);
  cut.set_may_join(state_ != State::kLoading);
  cut.set_probes(slowness_.probes());
  if (epoch > kLoadingEpoch) files_.describe(cut);
  tree_.set_cut(cut);
  has_news_ = true;
}

void Director::on_counted(const store::Stats& own, const store::Stats& all, Time now) {
  fullest_bytes_ =
      std::max(fullest_bytes_, static_cast<uint64_t>(store::counter(all, "max_node_live_bytes")));
  const auto use_in = [](const store::Stats& stats) {
    return policy::SlowRoot::Use{store::counter(stats, "core_seconds_wanted"),
                                 store::counter(stats, "core_seconds_had")};
  };
  const Duration lost = slowness_.note(use_in(own), use_in(all) - use_in(own), now);
  if (slowness_.probes() > tree_.cut().probes()) announce(tree_.cut().epoch());
  if (state_ != State::kResting || !obstacle_.empty() ||
      lost < policy::price_of_moving(rollbacks_, cost_, fullest_bytes_))
    return;
  moving_epoch_ = next_epoch();
  gathering_.ask_for_cut();
}

Duration Director::parting_patience(Time now) const {
  const bool has_parted = state_ == State::kResting && tree_.cut().epoch() == parting_epoch_;
  if (state_ < State::kResting || state_ > State::kCommitting || !obstacle_.empty() || has_parted) return {};
  return policy::parting_patience(duration_of(source_.work_seconds()) + (now - tree_.start()),
                                  now - committed_cut_at_, cost_, fullest_bytes_);
}

// One that is under way will do.
void Director::part() {
  parting_epoch_ = state_ == State::kResting ? next_epoch() : tree_.cut().epoch();
  if (state_ == State::kResting) gathering_.ask_for_cut();
}

Time Director::next_cut() const {
  // A test's own grows too, or a long run would do little else.
  constexpr int kAgeParts = 8;
  const Duration age = rested_since_ - tree_.start();
  const std::optional<Duration>& least = context_.settings.snapshots.interval;
  const Duration interval =
      least ? std::max(*least, age / kAgeParts) : policy::snapshot_interval(age, cost_, fullest_bytes_);
  return std::max(earliest_cut_, cut_at_ + interval * back_off_);
}

Time Director::rest(Time now) {
  const Time due =
      gathering_.is_cut_wanted() ? std::min(next_cut(), cut_at_ + kLeastWantedInterval) : next_cut();
  if (now < due) return due;
  state_ = State::kCutting;
  cut_at_ = now;
  announce(next_epoch());
  return now;
}

void Director::commit(wire::Gathered gathered, Time now) {
  cost_ = {.evaluators = duration_of(gathered.cost_seconds()),
           .heap_bytes = fullest_bytes_,
           .threads = cost_.threads,
           .is_first = commits_ == 0 && !is_restored()};
  cost_.spent = spent_ += cost_.evaluators;
  if (!gathered.obstacle().empty() || gathered.is_interrupted()) return end_cut(gathered.obstacle(), now);
  auto& parts = *gathered.mutable_parts();
  const auto part_of = [&](const std::string& writer) {
    return std::ranges::find(parts, writer, &store::SnapshotPart::writer);
  };
  offered_doubtful_ = std::ranges::any_of(gathering_.own_summary().needs(), [&](const std::string& node) {
    return part_of(node) == parts.end();
  });
  part_of(context_.transport.self().bytes())->Swap(&parts[0]);

  store::SnapshotSlot slot;
  slot.set_number(slot_);
  slot.set_rank(gathered.epoch());
  store::Snapshot& snapshot = *slot.mutable_snapshot();
  snapshot.set_folder(store::bytes_of(job_));
  snapshot.set_purpose(store::bytes_of(purpose_));
  snapshot.set_key_name(context_.vault.key_name());
  snapshot.mutable_parts()->Swap(&parts);
  snapshot.set_printed_bytes(source_.printed_bytes() + gathering_.own_summary().output_bytes());
  snapshot.set_key_ranges(source_.key_ranges() + tree_.roster().size());
  snapshot.set_troubles(probation_ > 0 ? source_.troubles() : troubles_);
  snapshot.set_is_doubtful(offered_doubtful_);
  snapshot.set_work_seconds(source_.work_seconds() + seconds(cut_at_ - tree_.start()));
  offered_heap_bytes_ = 0;
  for (const store::SnapshotPart& part : snapshot.parts()) offered_heap_bytes_ += part.heap_bytes();
  cost_.replica_bytes = snapshot.ByteSizeLong() + snapshot.printed_bytes() % store::kChunkBytes;
  if (!files_.offer(snapshot, gathered.epoch())) return end_cut("", now);
  uses_own_disks_ = std::ranges::any_of(snapshot.parts(), is_on_own_disks);
  state_ = State::kCommitting;
  context_.store.commit_snapshot(job_, std::move(slot), [answers = answers_](std::string refusal) {
    answers->refusal = std::move(refusal);
  });
}

// A commit that failed may have been stored all the same, so its slot stays the next.
void Director::on_committed() {
  if (files_.commit(slot_)) announce(tree_.cut().epoch());
  ++commits_;
  heap_bytes_ = offered_heap_bytes_;
  has_moved_ = tree_.cut().epoch() == moving_epoch_;
  hindered_ = {};
  committed_cut_at_ = cut_at_;
  if (probation_ > 0) --probation_;
  if (probation_ == 0 && !offered_doubtful_) slot_ = 1 - slot_;
}

void Director::end_cut(std::string obstacle, Time now) {
  // Also after a failure, or files would fill the folder while nothing can be committed.
  remove_unkept(context_.vault, job_, files_.kept(next_epoch()));
  cost_.elapsed = obstacle.empty() ? now - cut_at_ : Duration{};
  rested_since_ = now;
  back_off_ = !obstacle.empty() && obstacle == obstacle_ ? kBackOff : 1;
  if (!obstacle.empty() && obstacle != obstacle_)
    spdlog::info("job {} has no new snapshot: {}", job_.hex(), obstacle);
  obstacle_ = std::move(obstacle);
  has_news_ = has_news_ || tree_.cut().epoch() == parting_epoch_;
  state_ = has_moved_ || tree_.cut().epoch() >= last_epoch_ ? State::kHandedOver : State::kResting;
}

void Director::hand_over() { last_epoch_ = next_epoch(); }

void Director::describe(store::Stats& stats, store::Progress& progress, Time now) const {
  auto& more = *stats.mutable_more();
  more["rollbacks"] = static_cast<double>(rollbacks_);
  more["snapshots"] = static_cast<double>(commits_);
  more["snapshot_bytes"] = static_cast<double>(heap_bytes_);
  more["snapshot_seconds"] = seconds(spent_);
  progress.set_snapshot_age_seconds(seconds(now - committed_cut_at_));
  progress.set_parting_seconds(tree_.state() == JobTree::State::kRunning ? seconds(parting_patience(now))
                                                                         : 0);
  progress.set_is_root_slow(has_moved_);
  progress.set_hindered_seconds(seconds(hindered_));
  if (!load_obstacle_.empty() && !has_failed())
    stats.add_notes("the job waits to go back to its snapshot: " + load_obstacle_);
  if (tree_.state() != JobTree::State::kRunning) return;
  if (obstacle_.empty() && uses_own_disks_)
    stats.add_notes(
        "the job's progress would not outlive all of its nodes' disks, since they have no --snapshots "
        "folder");
  if (!obstacle_.empty())
    stats.add_notes("the job's progress would not outlive its nodes, since its last snapshot failed: " +
                    obstacle_);
}

}  // namespace lazuli::node
