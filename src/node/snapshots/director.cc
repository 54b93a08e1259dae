#include "node/snapshots/director.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/snapshots/closure.h"
#include "snapshot/part.h"
#include "store/encoding.h"

namespace lazuli::node {
namespace {

// It doubles whenever a cut has outlasted it.
constexpr Duration kFirstPatience = 2min;
// Between cuts that nodes ask for as they leave.
constexpr Duration kLeastWantedInterval = 20ms;
constexpr int kBackOff = 4;
// For a host whose link has broken to be heard from again.
constexpr Duration kPatienceWithLink = 3 * JobTree::kPulseInterval;
constexpr Duration kLongestUnexplainedWait = 10s;
constexpr int kMostUnexplainedCuts = 2;

Duration duration_of(double seconds) { return std::chrono::duration_cast<Duration>(seconds * 1s); }

// The formats come first, so that the log can blame them. The store sees to it that the input is the same.
std::string purpose_of(const wire::Spec& spec) {
  ByteWriter out;
  out.sized(spec.blocks());
  for (const std::string& argument : spec.arguments()) out.sized(argument);
  for (const uint64_t number : {spec.input_bytes(), uint64_t{spec.is_frugal()}, uint64_t{spec.is_in_order()}})
    out.varint(number);
  return snapshot::formats_name() + store::bytes_of(Hash::of(out.view()));
}

bool is_on_own_disks(const store::SnapshotPart& part) { return !part.keepers().empty(); }

bool has_lone_copy(const store::SnapshotPart& part) {
  return part.keepers_size() == 1 || std::ranges::any_of(part.bases(), has_lone_copy);
}

bool is_in_shared_folder(const store::SnapshotPart& part) {
  return part.has_file() && !is_on_own_disks(part);
}

// The one that is likely to have its file at hand, or else none of them.
size_t home_of(const store::SnapshotPart& part, const std::vector<net::Peer>& nodes) {
  return std::ranges::find(nodes, net::Peer::from_bytes(part.writer()).address, &net::Peer::address) -
         nodes.begin();
}

// Of what a part would hold. The counters have only the peak of the fullest node.
uint64_t fullest_bytes_in(const store::Stats& own, const store::Stats& all) {
  const double share_of_peak =
      store::counter(all, "live_bytes") / std::max(static_cast<double>(all.peak_live_bytes()), 1.0);
  return static_cast<uint64_t>(
      std::max({0.0, store::counter(own, "live_bytes") - store::counter(own, "mapped_bytes"),
                share_of_peak * store::counter(all, "max_node_live_bytes") -
                    store::counter(all, "max_node_mapped_bytes")}));
}

store::Snapshot outline_of(const store::Snapshot& snapshot) {
  store::Snapshot outline;
  for (const store::SnapshotPart& part : snapshot.parts()) (*outline.add_parts() = part).clear_bytes();
  return outline;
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
      lessons_(order.lessons()),
      odd_nodes_(order.odd_nodes().begin(), order.odd_nodes().end()),
      hindered_(duration_of(order.hindered_seconds())),
      next_report_(tree.start() + JobTree::kPulseInterval),
      files_(spec.attempt()),
      cut_at_(tree.start()),
      rested_since_(tree.start()),
      patience_(kFirstPatience),
      cost_{.threads = context.settings.evaluators},
      first_cost_(cost_),
      departures_(lessons_, tree.start()),
      committed_cut_at_(tree.start()) {
  if (is_first_run_ && !order.resumes()) return;
  state_ = State::kListing;
  context.store.list_snapshots(job_, [answers = answers_](std::vector<store::SnapshotSlot> slots) {
    answers->slots = std::move(slots);
  });
}

Time Director::step(Time now, bool is_running) {
  hear_departures(now);
  const Time next = advance(now, is_running);
  if (!is_restoring()) return std::min(next, should_end() ? kNever : departures_.next_look());
  if (now >= next_report_) {
    has_news_ = true;
    next_report_ = now + 1s;
  }
  return std::min(next, next_report_);
}

Time Director::advance(Time now, bool is_running) {
  if (answers_->slots) choose(*std::exchange(answers_->slots, std::nullopt));
  if (state_ == State::kPlacing) return place(now);
  if (state_ == State::kLoading) return load(now, is_running);
  if (state_ == State::kHindered) return endure_hindrance(now);

  if (is_running) evaluates_since_ = std::min(evaluates_since_, now);
  std::optional<wire::Gathered> answer = gathering_.take_answer();
  if (answer && state_ == State::kCutting) commit(std::move(*answer), now);
  if (state_ == State::kCutting && now >= cut_at_ + patience_) {
    patience_ *= 2;
    end_cut("a node has taken too long to write its part", now);
  }
  if (const std::optional<std::string> refusal = std::exchange(answers_->refusal, std::nullopt)) {
    if (refusal->empty()) on_committed(now);
    end_cut(*refusal, now);
    if (refusal->empty()) fruitless_cuts_ = 0;
    if (refusal->empty() && !should_end() && is_repair_hopeless(now))
      recall("a node was lost, and the repair did not end");
  }
  weigh_losses(now);
  if (state_ == State::kResting && is_running) return rest(now);
  return state_ == State::kCutting ? cut_at_ + patience_ : kNever;
}

// A job that resumes one which had run out of memory goes on as leanly as that did.
bool Director::adopt_purpose(const store::Snapshot& snapshot) {
  if (snapshot.purpose() == purpose_) return true;
  if (!inherits_manner_) return false;
  wire::Spec lean = spec_;
  lean.set_is_frugal(true);
  for (const bool is_in_order : {false, true}) {
    lean.set_is_in_order(is_in_order);
    if (snapshot.purpose() != purpose_of(lean)) continue;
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
  const auto passed_over = std::exchange(*lessons_.mutable_passed_over(), {});
  for (const store::SnapshotSlot& slot : slots) {
    if (std::ranges::count(passed_over, slot.rank()) > 0) lessons_.add_passed_over(slot.rank());
  }
  const bool has_sound_choice =
      lessons_.shuns_doubts() && !slots.empty() && !slots.back().snapshot().is_doubtful() &&
      std::ranges::count(passed_over, slots.back().rank()) == 0 &&
      policy::may_restore(troubles_, slots.back().snapshot().troubles(), /*is_newest=*/false);
  for (store::SnapshotSlot& slot : slots) {
    if (std::ranges::count(passed_over, slot.rank()) > 0) continue;
    const store::Snapshot& snapshot = slot.snapshot();
    if (snapshot.is_doubtful() && has_sound_choice) continue;
    const bool needs_other_key = !snapshot.key_name().empty() &&
                                 snapshot.key_name() != context_.vault.key_name() &&
                                 std::ranges::any_of(snapshot.parts(), &store::SnapshotPart::has_file);
    if (needs_other_key) unreadable_since_ = "the cluster's key has been replaced";
    if (!snapshot.purpose().starts_with(snapshot::formats_name()))
      unreadable_since_ = "another release wrote it, in other formats";
    if (snapshot.parts().empty() || needs_other_key ||
        !policy::may_restore(troubles_, snapshot.troubles(), &slot == &slots.front()) ||
        !adopt_purpose(snapshot))
      continue;
    if (troubles_ > snapshot.troubles()) probation_ = policy::probation_length(troubles_);
    // The first commit replaces one that was passed over. On probation, or in doubt, it spares the older.
    slot_ = probation_ > 0 || snapshot.is_doubtful() ? slots.front().number() % 2 : (slot.number() + 1) % 2;
    source_rank_ = slot.rank();
    is_in_doubt_ = snapshot.is_doubtful() && &slot != &slots.back();
    const store::Snapshot& fallback = snapshot.is_doubtful() ? slots.back().snapshot() : snapshot;
    if (!fallback.is_doubtful()) {
      sound_work_ = duration_of(fallback.work_seconds());
      fallback_ = outline_of(fallback);
    }
    source_ = std::move(*slot.mutable_snapshot());
    saved_work_ = duration_of(source_.work_seconds());
    first_cost_.evaluators = duration_of(source_.first_pause_seconds());
    first_cost_.elapsed = duration_of(source_.first_elapsed_seconds());
    first_cost_.heap_bytes = source_.first_heap_bytes();
    if (!is_first_run_) ++rollbacks_;
    state_ = State::kPlacing;
    has_news_ = true;
    return;
  }
  hindered_ = {};
  lessons_.clear_keeperless_seconds();
  has_lost_inheritance_ = is_first_run_;
}

policy::Placement Director::place_on(const store::Snapshot& snapshot,
                                     const std::vector<net::Peer>& nodes) const {
  std::vector<uint64_t> part_bytes;
  std::vector<size_t> homes;
  uint64_t writers_bytes = 0;
  for (const store::SnapshotPart& part : snapshot.parts()) {
    part_bytes.push_back(part.heap_bytes());
    writers_bytes += part.room_bytes();
    homes.push_back(is_on_own_disks(part) ? home_of(part, nodes) : homes.size());
  }
  const uint64_t job_bytes = spec_.limits().memory_bytes() == 0 ? UINT64_MAX : spec_.limits().memory_bytes();
  std::vector<uint64_t> node_bytes;
  std::vector<uint64_t> disk_bytes;
  for (const net::Peer& node : nodes) {
    const store::OddNode* odd = oddity_of(node);
    const uint64_t memory_bytes = odd != nullptr ? odd->memory_bytes() : context_.settings.memory_limit_bytes;
    node_bytes.push_back(std::min(job_bytes, memory_bytes));
    disk_bytes.push_back(disk_allowance(spec_.limits().memory_bytes(), memory_bytes,
                                        odd != nullptr ? odd->disk_bytes() : context_.settings.disk_bytes));
  }
  policy::Placement placement = policy::place_parts(part_bytes, node_bytes, homes, disk_bytes, writers_bytes);
  std::vector<policy::PlacedPart> placed;
  for (const store::SnapshotPart& part : snapshot.parts())
    placed.push_back({placement.hosts[placed.size()], part.heap_bytes(), part.spilled_bytes()});
  placement.annexes = policy::choose_annexes(placed, node_bytes, disk_bytes);
  placement.fits = placement.fits || !placement.annexes.empty();
  return placement;
}

const store::OddNode* Director::oddity_of(const net::Peer& node) const {
  const auto odd = std::ranges::find(odd_nodes_, node.bytes(), &store::OddNode::peer);
  return odd == odd_nodes_.end() ? nullptr : &*odd;
}

// It has failed before, or would have to find a node that has the shared folder.
bool Director::is_poor_host(const net::Peer& node) const {
  if (node == context_.transport.self()) return false;
  const store::OddNode* odd = oddity_of(node);
  return std::ranges::count(lessons_.unfit_hosts(), node.bytes()) > 0 ||
         (!(odd != nullptr ? odd->has_snapshots_folder() : context_.vault.is_shared()) &&
          std::ranges::any_of(source_.parts(), is_in_shared_folder));
}

bool Director::is_slow_host(const net::Peer& node) const {
  return node != context_.transport.self() && node.bytes() == lessons_.slow_host();
}

std::vector<net::Peer> Director::present_nodes() const {
  const sched::Roster& roster = tree_.roster();
  std::vector<net::Peer> all;
  for (size_t place = 0; place < roster.size(); ++place) {
    if (place == 0 || roster.is_present(place)) all.push_back(roster.at(place));
  }
  return all;
}

Time Director::place(Time now) {
  const std::vector<net::Peer> all = present_nodes();
  if (all.size() > nodes_seen_) last_joined_ = now;
  nodes_seen_ = std::max(nodes_seen_, all.size());
  std::vector<net::Peer> nodes = all;
  std::erase_if(nodes, std::bind_front(&Director::is_poor_host, this));
  policy::Placement placement = place_on(source_, nodes);
  if (!placement.fits && nodes.size() < all.size()) {
    lessons_.clear_unfit_hosts();
    nodes = all;
    placement = place_on(source_, nodes);
  }
  // Started tasks cannot leave their host.
  if (std::vector<net::Peer> quick = nodes;
      std::erase_if(quick, std::bind_front(&Director::is_slow_host, this)) > 0) {
    if (policy::Placement without = place_on(source_, quick); without.fits && without.wait == Duration{}) {
      nodes = std::move(quick);
      placement = std::move(without);
    }
  }
  lacks_room_ = !placement.fits || placement.wait > 1s;
  if (!placement.fits) {
    load_obstacle_ =
        make_obstacle(wire::Obstacle::OUT_OF_REACH, "the nodes have too little memory for its parts");
    return endure_hindrance(now);
  }
  load_obstacle_.reset();
  if (const Time end = last_joined_ + placement.wait; now < end && hindered_ < placement.wait) return end;
  if (const Time end = tree_.start() + policy::wait_for_successors(placement.excess_bytes, cost_.threads);
      now < end && hindered_ == Duration{})
    return end;

  wire::Restore& restore = *spec_.mutable_restore();
  restore.set_folder(source_.folder());
  restore.set_key_ranges(source_.key_ranges());
  restore.set_crowded_share(placement.crowded_share);
  restore.set_slow_node(lessons_.slow_host());
  for (const size_t host : placement.hosts) restore.add_hosts(nodes[host].bytes());
  for (const auto& [part, node, bytes] : placement.annexes) {
    wire::Restore::Annex& annex = *restore.add_annexes();
    annex.set_part(part);
    annex.set_node(nodes[node].bytes());
    annex.set_bytes(bytes);
  }
  std::vector<uint64_t> part_bytes;
  for (store::SnapshotPart part : source_.parts()) {
    part_bytes.push_back(part.heap_bytes());
    part.clear_bytes();
    *restore.add_parts() = std::move(part);
  }
  gathering_.loading().set_source(source_);
  fullest_bytes_ = std::ranges::max(part_bytes);
  context_.store.resume_result(job_, source_.output());
  has_few_hosts_ = std::set(placement.hosts.begin(), placement.hosts.end()).size() < part_bytes.size();
  spdlog::info("job {} goes back to a snapshot of {} parts", job_.hex(), part_bytes.size());
  spdlog::debug("they have {} bytes, and go to nodes {}", fmt::join(part_bytes, " "),
                fmt::join(placement.hosts, " "));
  state_ = State::kLoading;
  announce(kLoadingEpoch);
  return now;
}

Time Director::load(Time now, bool is_running) {
  const wire::Loaded loaded = gathering_.loading().outcome();
  if (loaded.has_obstacle()) {
    on_obstacle(loaded.obstacle());
    return now;
  }
  std::set<std::string> missing(spec_.restore().hosts().begin(), spec_.restore().hosts().end());
  for (const wire::Restore::Annex& annex : spec_.restore().annexes()) missing.insert(annex.node());
  for (const std::string& host : loaded.hosts()) missing.erase(host);
  if (missing.empty()) {
    spdlog::debug("the snapshot has been loaded");
    departures_.forget_farewells();
    state_ = State::kResting;
    announce(kLoadingEpoch);
    committed_cut_at_ = cut_at_ = rested_since_ = now;
    earliest_cut_ = now + (now - tree_.start());
    return now;
  }

  if (!is_running) return kNever;
  loading_since_ = std::min(loading_since_, now);
  missing_since_ = loaded.is_under_way() ? kNever : std::min(missing_since_, now);
  const auto has_left = [&](const std::string& host) {
    return !tree_.roster().is_present(tree_.roster().place_of(net::Peer::from_bytes(host)).value_or(0));
  };
  const Time end =
      loaded.is_under_way()
          ? loading_since_ + policy::patience_with_hindrances(duration_of(source_.work_seconds()))
      : std::ranges::any_of(missing, has_left) ? now
                                               : missing_since_ + kPatienceWithLink;
  if (now < end) return end;
  lessons_.mutable_unfit_hosts()->Add(missing.begin(), missing.end());
  on_obstacle(make_obstacle(wire::Obstacle::UNFIT_HOST,
                            loaded.is_under_way() ? "a node took too long to load its part"
                                                  : "a node was lost before it had loaded its part"));
  return now;
}

void Director::on_obstacle(wire::Obstacle obstacle) {
  state_ = State::kHindered;
  if (obstacle.kind() == wire::Obstacle::UNFIT_HOST && !obstacle.host().empty())
    lessons_.add_unfit_hosts(obstacle.host());
  if (obstacle.kind() == wire::Obstacle::DAMAGE) pass_over();
  load_obstacle_ = std::move(obstacle);
  has_news_ = true;
}

void Director::pass_over() {
  state_ = State::kFailed;
  lessons_.add_passed_over(source_rank_);
}

bool Director::lacks_keeper() const {
  return load_obstacle_ && load_obstacle_->kind() == wire::Obstacle::NO_KEEPER;
}

bool Director::is_patient() const {
  const Duration work = duration_of(source_.work_seconds());
  if (lacks_keeper()) return duration_of(lessons_.keeperless_seconds()) < policy::patience_with_keepers(work);
  const bool is_hosts = load_obstacle_ && load_obstacle_->kind() == wire::Obstacle::UNFIT_HOST;
  return hindered_ < (is_hosts ? policy::patience_with_hosts(work) : policy::patience_with_hindrances(work));
}

Time Director::endure_hindrance(Time now) {
  const Time end = tree_.start() + policy::hindered_run_length(hindered_);
  if (is_patient() && now < end) return end;
  state_ = State::kGivenBack;
  if (!is_patient()) pass_over();
  hindered_ += now - tree_.start();
  if (lacks_keeper())
    lessons_.set_keeperless_seconds(lessons_.keeperless_seconds() + seconds(now - tree_.start()));
  return kNever;
}

bool Director::excuse_want_of_room(Time now) {
  if (!has_few_hosts_ || commits_ > 0 || !is_patient()) return false;
  hindered_ += now - tree_.start();
  return true;
}

std::string Director::reason_to_end() const {
  if (has_moved_) return context_.settings.name + ", which ran its main, was far slower than the other nodes";
  if (!load_obstacle_) return recalled_since_;
  return (state_ == State::kFailed ? "a snapshot was passed over: " : "its snapshot had to wait: ") +
         load_obstacle_->reason();
}

void Director::announce(uint32_t epoch) {
  wire::Cut cut;
  cut.set_epoch(epoch);
  cut.set_may_join(state_ != State::kLoading);
  cut.set_settled_epoch(settled_epoch_);
  cut.set_probes(slowness_.probes());
  if (epoch > kLoadingEpoch) files_.describe(cut);
  tree_.set_cut(cut);
  has_news_ = true;
}

void Director::on_counted(const store::Stats& own, const store::Stats& all, Time now) {
  const uint64_t bytes = fullest_bytes_in(own, all);
  fullest_bytes_ = has_just_begun(now) ? std::max(fullest_bytes_, bytes) : bytes;
  note_counters(own, all);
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
  const sched::Roster& roster = tree_.roster();
  const bool crosses_link = roster.size() > 1 && !context_.vault.is_shared();
  return policy::parting_patience(
      duration_of(source_.work_seconds()) + (now - tree_.start()), now - committed_cut_at_, cost_,
      fullest_bytes_, crosses_link ? context_.transport.estimate(roster.at(1)).bytes_per_second : 0);
}

// One that is under way will do.
void Director::part() {
  parting_epoch_ = state_ == State::kResting ? next_epoch() : tree_.cut().epoch();
  if (state_ == State::kResting) gathering_.ask_for_cut();
}

Time Director::next_cut(Time now) const {
  // A test's own grows too, or a long run would do little else.
  constexpr int kAgeParts = 8;
  const Duration age = rested_since_ - tree_.start();
  const std::optional<Duration>& least = context_.settings.snapshots.interval;
  const Duration interval =
      least ? std::max(*least, age / kAgeParts)
            : policy::snapshot_interval(age, cost_, fullest_bytes_, departures_.record(now));
  const Time usual = std::max(earliest_cut_, cut_at_ + interval * back_off_);
  // One that came a little before the last chance would leave no time for that.
  const Time chance = least ? kNever : last_chance();
  const Time due =
      departures_.earliest_cut(std::max(rested_since_, chance < usual + interval / 2 ? chance : usual));
  return std::min(due, latest_cut());
}

Time Director::latest_cut() const {
  const Duration asked = bounded_duration(spec_.limits().snapshot_seconds());
  if (context_.settings.snapshots.interval && asked == Duration{}) return kNever;
  // The time counts from the last that was committed, unless they keep failing.
  const Time since = fruitless_cuts_ <= kMostUnexplainedCuts ? committed_cut_at_ : cut_at_;
  return since + policy::longest_snapshot_interval(asked, cost_);
}

Time Director::end_of_wait_for_lull() const {
  if (!kLulls || has_lull_ || next_epoch() == parting_epoch_) return lull_awaited_since_;
  const Duration patience =
      policy::patience_for_lull(gathering_.is_cut_wanted() ? Duration{} : lull_awaited_since_ - cut_at_);
  // A test's own interval should still meet open exchanges.
  const Duration most = context_.settings.snapshots.interval.value_or(patience);
  return std::min(lull_awaited_since_ + std::min(patience, most), latest_cut());
}

// For a cut to be committed before the next loss, if that is worth its cost.
Time Director::last_chance() const {
  const Time loss = departures_.next_loss();
  if (loss == kNever || !obstacle_.empty()) return kNever;
  const policy::SnapshotCost& known = cost_.spent ? cost_ : first_cost_;
  const Time cut =
      loss - policy::lead_before_loss(known, fullest_bytes_, loss - committed_cut_at_) - last_wait_for_lull_;
  return cut - rested_since_ >= known.evaluators && cut > cut_at_ + cost_.elapsed ? cut : kNever;
}

Time Director::rest(Time now) {
  const Time due =
      gathering_.is_cut_wanted() ? std::min(next_cut(now), cut_at_ + kLeastWantedInterval) : next_cut(now);
  if (lull_awaited_since_ == kNever) {
    if (now < due) return due;
    lull_awaited_since_ = now;
    has_lull_ = false;
    wishes_lull_ = now < end_of_wait_for_lull();
  }
  if (const Time end = end_of_wait_for_lull(); now < end) return end;
  last_wait_for_lull_ = now - std::exchange(lull_awaited_since_, kNever);
  state_ = State::kCutting;
  cut_at_ = now;
  spdlog::debug("a cut begins, after {:.2f} s of work", seconds(work_so_far(now)));
  announce(next_epoch());
  return now;
}

void Director::commit(wire::Gathered gathered, Time now) {
  cost_ = {.evaluators = duration_of(gathered.cost_seconds()),
           .heap_bytes = fullest_bytes_,
           .threads = cost_.threads,
           .is_first = commits_ == 0 && !is_restored()};
  cost_.spent = spent_ += cost_.evaluators;
  has_lost_base_ = has_lost_base_ || gathered.has_lost_base();
  if (gathered.is_worth_repeating() && fruitless_cuts_ < kMostUnexplainedCuts) gathering_.ask_for_cut();
  if (!gathered.obstacle().empty() || gathered.is_interrupted()) return end_cut(gathered.obstacle(), now);
  auto& parts = *gathered.mutable_parts();
  detour_ = gathered.detour();
  offered_sound_ = is_closed(gathered);
  offered_doubtful_ = !offered_sound_ || !detour_.empty();
  // A table's shards go by places, so each part should come to the place that it had.
  std::vector<std::pair<size_t, store::SnapshotPart*>> places;
  for (store::SnapshotPart& part : parts)
    places.emplace_back(tree_.roster().place_of(net::Peer::from_bytes(part.writer())).value_or(SIZE_MAX),
                        &part);
  std::ranges::sort(places);

  store::SnapshotSlot slot;
  slot.set_number(slot_);
  slot.set_rank(gathered.epoch());
  store::Snapshot& snapshot = *slot.mutable_snapshot();
  snapshot.set_folder(store::bytes_of(job_));
  snapshot.set_purpose(purpose_);
  snapshot.set_key_name(context_.vault.key_name());
  for (const auto& [place, part] : places) *snapshot.add_parts() = std::move(*part);
  leave_out_room_of_leavers(snapshot);
  snapshot.set_printed_bytes(source_.printed_bytes() + gathering_.own_summary().output_bytes());
  snapshot.set_key_ranges(source_.key_ranges() + tree_.roster().size());
  snapshot.set_troubles(probation_ > 0 ? troubles_ - 1 : troubles_);
  snapshot.set_is_doubtful(offered_doubtful_);
  snapshot.set_work_seconds(source_.work_seconds() + seconds(cut_at_ - tree_.start()));
  if (commits_ == 0) {
    first_cost_ = cost_;
    first_cost_.elapsed = now - cut_at_;
  }
  snapshot.set_first_pause_seconds(seconds(first_cost_.evaluators));
  snapshot.set_first_elapsed_seconds(seconds(first_cost_.elapsed));
  snapshot.set_first_heap_bytes(first_cost_.heap_bytes);
  offered_work_ = duration_of(snapshot.work_seconds());
  offered_ = outline_of(snapshot);
  offered_heap_bytes_ = 0;
  for (const store::SnapshotPart& part : snapshot.parts()) offered_heap_bytes_ += part.heap_bytes();
  cost_.replica_bytes = snapshot.ByteSizeLong() + snapshot.printed_bytes() % store::kChunkBytes;
  if (!files_.offer(snapshot, gathered.epoch())) {
    announce(tree_.cut().epoch());
    return end_cut("", now);
  }
  uses_own_disks_ = !detour_.empty() || std::ranges::any_of(snapshot.parts(), is_on_own_disks);
  has_lone_copy_ = tree_.roster().size() > 1 && std::ranges::any_of(snapshot.parts(), has_lone_copy);
  state_ = State::kCommitting;
  context_.store.commit_snapshot(job_, std::move(slot), [answers = answers_](std::string refusal) {
    answers->refusal = std::move(refusal);
  });
}

// A commit that failed may have been stored all the same, so its slot stays the next.
void Director::on_committed(Time now) {
  if (files_.commit(slot_)) announce(tree_.cut().epoch());
  ++commits_;
  heap_bytes_ = offered_heap_bytes_;
  saved_work_ = offered_work_;
  spdlog::debug("a {} snapshot has been committed", offered_sound_ ? "sound" : "doubtful");
  unsound_commits_ = offered_sound_ ? 0 : unsound_commits_ + 1;
  if (offered_sound_) {
    sound_work_ = saved_work_;
    sound_call_age_ = call_age_;
    fallback_ = std::move(offered_);
  }
  if (!offered_sound_ && unsound_commits_ % policy::kDoubtsPerCensus == 0) gathering_.order_census(now);
  has_moved_ = tree_.cut().epoch() == moving_epoch_;
  lessons_.set_slow_host(has_moved_ ? context_.transport.self().bytes() : "");
  hindered_ = {};
  lessons_.clear_shuns_doubts();
  lessons_.clear_unfit_hosts();
  lessons_.clear_keeperless_seconds();
  has_lost_base_ = false;
  committed_cut_at_ = cut_at_;
  is_in_doubt_ = is_in_doubt_ && offered_doubtful_;
  if (probation_ > 0) --probation_;
  if (probation_ == 0 && !offered_doubtful_) slot_ = 1 - slot_;
}

void Director::end_cut(std::string obstacle, Time now) {
  // Also after a failure, or files would fill the folder while nothing can be committed.
  context_.keeper.remove_unkept(job_, files_.kept(next_epoch()), /*also_if_shared=*/true);
  ++fruitless_cuts_;
  cost_.elapsed = obstacle.empty() ? now - cut_at_ : Duration{};
  rested_since_ = now;
  back_off_ = !obstacle.empty() && obstacle == obstacle_ ? kBackOff : 1;
  if (!obstacle.empty() && obstacle != obstacle_)
    spdlog::info("job {} has no new snapshot: {}", job_.hex(), obstacle);
  obstacle_ = std::move(obstacle);
  has_news_ = has_news_ || tree_.cut().epoch() == parting_epoch_;
  const bool is_last = has_moved_ || tree_.cut().epoch() >= last_epoch_;
  state_ = is_last || answer_notices(commits_ > 0 && committed_cut_at_ == cut_at_, now) ? State::kHandedOver
                                                                                        : State::kResting;
}

void Director::hand_over() { last_epoch_ = next_epoch(); }

// It is empty if there is none.
std::string Director::wait_to_explain(Time now) const {
  if (load_obstacle_) return state_ == State::kFailed ? "" : load_obstacle_->reason();
  if (!obstacle_.empty()) return "its last snapshot failed: " + obstacle_;
  if (fruitless_cuts_ > kMostUnexplainedCuts) return "its last snapshot failed: nodes keep coming and going";
  if (now - cut_at_ < std::max(kLongestUnexplainedWait, 2 * cost_.elapsed)) return "";
  switch (state_) {
    case State::kListing:
      return "the replicas have not answered";
    case State::kPlacing:
      return "its parts would only just fit, and more nodes may join";
    case State::kLoading:
      return "its nodes are still loading it";
    case State::kCutting:
      return "its next snapshot still waits for a node's part";
    case State::kCommitting:
      return "its next snapshot still waits for the replicas";
    default:
      return "";
  }
}

void Director::describe(store::Stats& stats, store::Progress& progress, Time now) const {
  auto& more = *stats.mutable_more();
  more["rollbacks"] = static_cast<double>(rollbacks_);
  more["snapshots"] = static_cast<double>(commits_);
  more["snapshot_bytes"] = static_cast<double>(heap_bytes_);
  more["snapshot_seconds"] = seconds(spent_);
  const Duration sure_work = has_lost_base_ ? 0s : unsound_commits_ > 0 ? sound_work_ : saved_work_;
  progress.set_snapshot_age_seconds(seconds(now - committed_cut_at_ + saved_work_ - sure_work));
  progress.set_parting_seconds(tree_.state() == JobTree::State::kRunning ? seconds(parting_patience(now))
                                                                         : 0);
  progress.set_is_root_slow(has_moved_);
  progress.set_hindered_seconds(seconds(hindered_));
  *progress.mutable_lessons() = lessons_;
  // A run that the root ends for a reason of the job's own is no loss either.
  const bool ends_in_order =
      tree_.state() != JobTree::State::kRunning && state_ != State::kRecalled && !departures_.has_lost_any();
  departures_.describe(*progress.mutable_lessons(), ends_in_order || state_ == State::kHandedOver,
                       commits_ > 0 ? std::nullopt : std::optional(now - std::min(now, evaluates_since_)),
                       now);
  if (!unreadable_since_.empty())
    stats.mutable_log()->insert(
        0, fmt::format("lazuli: a snapshot was passed over, because {}\n", unreadable_since_));
  const std::string wait = wait_to_explain(now);
  if (is_restoring()) {
    progress.set_waits_for_store(true);
    if (!wait.empty()) stats.add_notes("the job waits to go back to its snapshot: " + wait);
  }
  if (is_restoring() || tree_.state() != JobTree::State::kRunning) return;
  if (!wait.empty()) {
    stats.add_notes("the job's progress would not outlive its nodes, since " + wait);
  } else if (uses_own_disks_) {
    stats.add_notes(fmt::format("the job's progress would not outlive {} ",
                                has_lone_copy_ ? "one of its nodes' disks, since no other takes a copy, and"
                                               : "all of its nodes' disks, since") +
                    (detour_.empty() ? "they have no --snapshots folder"
                                     : "the --snapshots folder cannot be used: " + detour_));
  }
}

}  // namespace lazuli::node
