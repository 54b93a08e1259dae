#include "simulation/scenario.h"

#include <algorithm>
#include <array>
#include <set>

#include "machine/failure.h"
#include "memo/audit.h"
#include "policy/eager.h"
#include "policy/losses.h"
#include "simulation/cluster.h"
#include "simulation/observer.h"
#include "simulation/scratch_vault.h"

namespace lazuli::simulation {
namespace {

// Long enough for a job to be evaluated many times over, and to wait out any timer.
constexpr Duration kPatience = 10min;
// Unlike a limit on processor time, it is the same on every machine.
constexpr uint64_t kMaxEvents = 4'000'000;
constexpr size_t kMaxFaults = 6;
constexpr size_t kMaxSpills = 256;
constexpr size_t kMaxLeaks = 64;
constexpr size_t kEventsPerLeak = 32;
constexpr size_t kMaxChores = 64;
constexpr size_t kEventsPerChore = 64;
constexpr size_t kEventsPerInterrupt = 2;
constexpr size_t kMaxCollections = 512;
constexpr size_t kMaxNodes = 12;
constexpr size_t kMaxEvaluators = 4;

// One that the last scenario left would make this one depend on it.
void use_up_interrupt() {
  struct : machine::Host {
    std::optional<std::string_view> input_chunk(uint64_t /*index*/) override { return ""; }
  } host;
  machine::Machine machine(
      {.heap = {.nursery_bytes = 4096, .limit_bytes = size_t{1} << 20, .evaluators = kMaxEvaluators}}, host);
  for (size_t evaluator = kMaxEvaluators; evaluator-- > 0;) {
    heap::set_this_evaluator(evaluator);
    machine.run(machine.spawn({}));
  }
}

class Scenario {
 public:
  // `clean_time` is for kOneKill, which comes at any moment of it.
  Scenario(uint64_t seed, const Shape& shape, Faults faults, Duration clean_time = {})
      : random_(seed),
        shape_(shape),
        faults_(faults),
        clean_time_(clean_time),
        options_(with_snapshots(choose_cluster(), seed)),
        cluster_(seed, options_, shape_.program) {}

  Verdict run(const Announce& announce);

 private:
  size_t below(size_t bound) { return random_() % bound; }
  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  [[nodiscard]] bool has_rollbacks() const {
    return faults_ == Faults::kRollbacks || faults_ == Faults::kRollbacksAndAny;
  }
  ClusterOptions choose_cluster();
  ClusterOptions with_snapshots(ClusterOptions options, uint64_t seed) const;
  // Returns whether the job has been answered, or has gone wrong.
  bool run_until(Time deadline) {
    return cluster_.run_until_answered(deadline, [&] { return !on_event(); });
  }
  void inject_faults();
  void inject_fault();
  void kill_one();
  void roll_back();
  void lose_spills();
  void spill(size_t node, size_t keeper, const std::function<machine::BalingPlan()>& plan);
  void lose_root();
  std::string_view harm(size_t victim, size_t other);
  void collect_early(size_t victim, uint32_t one_in);
  void shed(size_t victim);
  void collect(size_t node);
  void leave(size_t victim);
  bool on_event();
  void look_for_dead_hosts();
  void do_chore(size_t node, size_t other);
  void heal();
  [[nodiscard]] std::string check_counters() const;
  bool jobs_are_gone();

  std::mt19937_64 random_;
  const Shape& shape_;
  Faults faults_;
  Duration clean_time_;
  ScratchVault vault_;
  ClusterOptions options_;
  Cluster cluster_;
  Observer observer_{cluster_};
  std::set<size_t> paused_;
  std::set<size_t> draining_;
  std::set<node::RunId> restoring_runs_;
  std::set<node::RunId> runs_with_dead_hosts_;
  size_t leaks_left_ = 0;
  size_t chores_left_ = below(2) * below(kMaxChores);
  bool is_interrupted_ = below(2) == 0;  // As a real node is by its timer, also while it evaluates ahead.
  // A weak task is dropped only by a major collection, which a small heap seldom has.
  size_t collections_left_ = below(3) == 0 ? kMaxCollections : 0;
  size_t events_per_collection_ = one_of<size_t>({2, 8, 32});
  Verdict verdict_;
};

// It starts jobs on two nodes, so that a few nodes show what waves do.
const Switch kSmallWaves("small_waves", false);

ClusterOptions Scenario::choose_cluster() {
  ClusterOptions options{.nodes = 2 + below(below(4) == 0 ? kMaxNodes - 1 : 4),
                         .nodes_per_machine = 1 + below(3)};
  options.network.max_delay = one_of<Duration>({100us, 300us, 2ms});
  options.network.stall_probability = one_of({0.0, 0.0, 0.02});
  options.settings.memory_limit_bytes = shape_.memory_bytes;
  options.settings.nursery_bytes = one_of<size_t>({2 << 10, 16 << 10, 128 << 10});
  options.settings.packet_bytes = one_of<size_t>({0, 0, 1, 64, 512});
  options.settings.safe_points_per_run = one_of<uint64_t>({50, 200});
  if (below(3) == 0) options.settings.large_job_nodes = 1;
  if (kSmallWaves) options.settings.waves = {.first_nodes = 2, .seconds_for_each_node = 0.001};
  options.slice = one_of<Duration>({200us, 2ms, 10ms});
  if (below(2) == 0) {
    for (size_t node = 0; node < options.nodes; ++node)
      options.evaluators.push_back(1 + below(kMaxEvaluators));
  }
  return options;
}

ClusterOptions Scenario::with_snapshots(ClusterOptions options, uint64_t seed) const {
  std::mt19937_64 random(seed * 3 + 1);
  node::SnapshotSettings& settings = options.settings.snapshots;
  const int slices = (has_rollbacks() ? 1 : 16) << random() % 6;
  settings.interval = shape_.has_snapshots ? options.slice.value_or(0s) * slices * shape_.length : 24h;
  options.settings.disk_bytes = seed % 3 == 0 ? 0 : size_t{1} << (14 + seed % 11);
  if (random() % 2 == 0) return options;
  settings.vault = vault_.options();
  settings.small_part_bytes = size_t{64} << random() % 8;
  // There a job must outlive all of its nodes.
  settings.vault.is_shared = faults_ == Faults::kRollbacks || random() % 2 == 0;
  return options;
}

Verdict Scenario::run(const Announce& announce) {
  use_up_interrupt();
  net::SimNetwork& network = cluster_.network();
  verdict_.story =
      fmt::format("{} on {} nodes, evaluators [{}], nursery {}, packets {}, slice {} us:", shape_.name,
                  options_.nodes, fmt::join(options_.evaluators, " "), options_.settings.nursery_bytes,
                  options_.settings.packet_bytes, options_.slice.value_or(0s) / 1us);
  if (announce) announce(verdict_.story);
  if (below(8) == 0) cluster_.node(below(options_.nodes))->spoil_blocks();
  if (below(3) == 0) {
    for (size_t node = 0; node < options_.nodes; ++node)
      cluster_.node(node)->share_loop(one_of<Duration>({0us, 100us, 2ms}));
  }
  cluster_.submit();
  const Time start = network.now();
  if (faults_ == Faults::kAny) inject_faults();
  if (faults_ == Faults::kOneKill) kill_one();
  if (has_rollbacks()) roll_back();
  if (faults_ == Faults::kLostSpills) lose_spills();
  run_until(network.now() + one_of<Duration>({0s, 500ms, 3s, 15s}));
  heal();

  const bool has_ended = run_until(network.now() + kPatience);
  verdict_.time = network.now() - start;
  verdict_.stats = cluster_.status().stats();
  verdict_.fingerprint = network.fingerprint();
  if (!observer_.disagreement().empty()) {
    verdict_.problem = observer_.disagreement();
  } else if (verdict_.events > kMaxEvents) {
    verdict_.problem = fmt::format("the job took over {} events", kMaxEvents);
  } else if (!has_ended) {
    verdict_.problem = fmt::format("the job never ended ({})", cluster_.standstills());
  } else if (const Answer& answer = cluster_.answer(); answer != shape_.answer) {
    verdict_.problem = fmt::format("wrong answer: output '{}', error '{}'", answer.output, answer.error);
  } else if (!network.run_until([&] { return jobs_are_gone(); }, network.now() + kPatience)) {
    verdict_.problem = "a node never let go of the job";
  } else {
    verdict_.problem = check_counters();
  }
  return verdict_;
}

void Scenario::inject_faults() {
  const Time start = cluster_.network().now();
  const Duration gap = options_.slice.value_or(0s) * one_of({10, 40, 150}) * shape_.length;
  const size_t count = 1 + below(kMaxFaults);
  while (verdict_.faults < count && !run_until(cluster_.network().now() + Duration(below(gap.count())))) {
    verdict_.story += fmt::format(" at {} us", (cluster_.network().now() - start) / 1us);
    inject_fault();
  }
}

void Scenario::kill_one() {
  const Duration delay(below(clean_time_.count() + 1));
  // Shedding gives up recipes, and what has been deposited has none.
  chores_left_ = 0;
  if (run_until(cluster_.network().now() + delay)) return;
  const std::optional<size_t> root = cluster_.root();
  if (!root) return;
  const size_t victim = (*root + 1 + below(cluster_.size() - 1)) % cluster_.size();
  cluster_.network().crash(cluster_.address(victim));
  verdict_.story += fmt::format(" at {} us {} crashes;", delay / 1us, victim);
  verdict_.faults = 1;
  verdict_.must_be_repaired = shape_.keeps_recipes;
}

void Scenario::roll_back() {
  net::SimNetwork& network = cluster_.network();
  const Time start = network.now();
  const Duration interval = options_.settings.snapshots.interval.value_or(0s);
  const bool has_others = faults_ == Faults::kRollbacksAndAny;
  const auto pass_time = [&](Duration most) {
    return run_until(network.now() + Duration(below(most.count())));
  };
  if (!has_others) chores_left_ = 0;
  for (size_t left = 1 + below(kMaxFaults); left > 0; --left) {
    const uint64_t wanted = 1 + below(4);
    for (const Time end = network.now() + 3s + 8 * interval; cluster_.snapshots() < wanted;) {
      if (pass_time(interval + 1ms) || (!has_others && network.now() > start + kPatience)) return;
      if (has_others && below(8) == 0 && verdict_.faults < 3 * kMaxFaults) inject_fault();
      if (has_others && network.now() > end) break;
    }
    if (pass_time(interval + 1ms)) return;
    verdict_.story += fmt::format(" at {} us", (network.now() - start) / 1us);
    lose_root();
    if (has_others && !pass_time(20ms)) inject_fault();
  }
}

void Scenario::lose_spills() {
  net::SimNetwork& network = cluster_.network();
  const Time start = network.now();
  const Duration gap = options_.slice.value_or(0s) * one_of({2, 6, 20}) * shape_.length;
  const auto pass_time = [&] { return run_until(network.now() + Duration(below(gap.count()))); };
  for (size_t spills = 0; spills < kMaxSpills && verdict_.faults < kMaxFaults && !pass_time(); ++spills) {
    const size_t node = below(cluster_.size());
    const size_t keeper = (node + 1 + below(cluster_.size() - 1)) % cluster_.size();
    if (cluster_.heaps(node).empty() || cluster_.heaps(keeper).empty()) continue;
    spill(node, keeper, [&] { return machine::BalingPlan{size_t{1024} << below(7), SIZE_MAX}; });
    if (pass_time()) return;
    ++verdict_.faults;
    verdict_.story += fmt::format(" at {} us {} loses {};", (network.now() - start) / 1us, node, keeper);
    for (const SimWorker* worker : cluster_.node(node)->workers()) worker->damage_disk();
    network.suspect(cluster_.address(keeper), cluster_.address(node));
  }
}

void Scenario::spill(size_t node, size_t keeper, const std::function<machine::BalingPlan()>& plan) {
  graph::GlobalHeap& heap = *cluster_.heaps(node).front();
  const net::Peer peer = cluster_.network().transport(cluster_.address(keeper)).self();
  heap.bale(plan);
  heap.deposit({&peer, 1});
  cluster_.network().transport(cluster_.address(node)).wake();
}

// The next run may have fewer nodes, or more.
void Scenario::lose_root() {
  ++verdict_.faults;
  const std::optional<size_t> root = cluster_.root();
  const bool loses_all = below(3) == 0;
  size_t alive = 0;
  for (size_t node = 0; node < cluster_.size(); ++node) {
    if (cluster_.node(node) == nullptr || paused_.contains(node)) continue;
    loses_all || node == root ? cluster_.network().crash(cluster_.address(node)) : static_cast<void>(++alive);
  }
  const size_t fresh = loses_all ? 1 + below(6) : alive == 0 || below(2) == 0 ? 1 : 0;
  for (size_t node = 0, started = 0; started < fresh; ++node) {
    if (node < cluster_.size() && cluster_.node(node) != nullptr) continue;
    draining_.erase(node);
    cluster_.start_node(node);
    ++started;
  }
  verdict_.story += fmt::format(" {} and {} start;", loses_all ? "all crash" : "the root crashes", fresh);
}

void Scenario::inject_fault() {
  ++verdict_.faults;
  const size_t victim = below(cluster_.size());
  const size_t other = (victim + 1 + below(cluster_.size() - 1)) % cluster_.size();
  verdict_.story += fmt::format(" {}{} ({})", victim, cluster_.root() == victim ? ", the root," : "", other);
  verdict_.story += fmt::format(" {};", harm(victim, other));
}

std::string_view Scenario::harm(size_t victim, size_t other) {
  net::SimNetwork& network = cluster_.network();
  const net::Address address = cluster_.address(victim);
  if (paused_.erase(victim) > 0) return network.resume(address), "resumes";
  if (cluster_.node(victim) == nullptr) return cluster_.start_node(victim), "restarts";
  switch (below(18)) {
    case 0:
    case 1:
      return network.crash(address), "crashes";
    case 2:
      return network.power_off(address), "loses power";
    case 3:
      paused_.insert(victim);
      return network.pause(address), "pauses";
    case 4:
      return network.isolate(address), "is cut off";
    case 5:
      return network.cut_one_way(address, cluster_.address(other)), "cannot send to the other";
    case 6:
    case 7:
      if (cluster_.node(other) == nullptr) return "is spared";
      return network.suspect(address, cluster_.address(other)), "suspects the other";
    case 8:
      return cluster_.start_node(cluster_.size()), "is joined by a new node";
    case 9:
      draining_.insert(victim);
      cluster_.node(victim)->node().drain(cluster_.network().now());
      return network.transport(address).wake(), "drains";
    case 10:
      network.crash(address);
      return cluster_.start_node(victim), "crashes and restarts at once";
    case 11:
      for (SimWorker* worker : cluster_.node(victim)->workers())
        below(2) == 0 ? worker->fill_disk() : worker->damage_disk();
      return shed(victim), "sheds, and its disk fails";
    case 12:
      return shed(victim), "sheds copies and recipes";
    case 13:
    case 14:
      leaks_left_ = 1 + below(kMaxLeaks);
      return "and the others begin to collect early";
    case 15:
      return leave(victim), "leaves its runs";
    default:
      return collect_early(victim, 1 + below(4)), "collects early";
  }
}

void Scenario::collect_early(size_t victim, uint32_t one_in) {
  for (graph::GlobalHeap* heap : cluster_.heaps(victim)) heap->drop_references(random_(), one_in);
}

void Scenario::shed(size_t victim) {
  for (graph::GlobalHeap* heap : cluster_.heaps(victim)) heap->shed();
  cluster_.network().transport(cluster_.address(victim)).wake();
}

void Scenario::collect(size_t node) {
  for (graph::GlobalHeap* heap : cluster_.heaps(node)) {
    heap->collect();
    --collections_left_;
    return cluster_.network().transport(cluster_.address(node)).wake();
  }
}

// As an orphan does, or a node that cannot load the code. Few jobs here last until an orphan's patience ends.
void Scenario::leave(size_t victim) {
  for (const auto& [run, job] : cluster_.node(victim)->node().jobs()) {
    if (!job->is_root() && !job->is_over()) job->leave(cluster_.network().now());
  }
  cluster_.network().transport(cluster_.address(victim)).wake();
}

// Many small losses, so that values are lost while others are being repaired.
bool Scenario::on_event() {
  if (leaks_left_ > 0 && below(kEventsPerLeak) == 0) {
    --leaks_left_;
    collect_early(below(cluster_.size()), 2 + below(8));
  }
  if (chores_left_ > 0 && below(kEventsPerChore) == 0)
    do_chore(below(cluster_.size()), below(cluster_.size()));
  if (collections_left_ > 0 && below(events_per_collection_) == 0) collect(below(cluster_.size()));
  if (is_interrupted_ && below(kEventsPerInterrupt) == 0)
    machine::Machine::interrupt(below(2) * below(kMaxEvaluators));
  if (faults_ == Faults::kRollbacks) look_for_dead_hosts();
  return ++verdict_.events <= kMaxEvents && observer_.on_event();
}

// A root may choose a node whose death it has yet to hear of. That restore is begun again.
void Scenario::look_for_dead_hosts() {
  const std::optional<size_t> root = cluster_.root();
  if (!root) return;
  for (const auto& [run, job] : cluster_.node(*root)->node().jobs()) {
    if (!job->is_root() || !job->spec().has_restore()) continue;
    if (!restoring_runs_.insert(run).second) continue;
    for (const std::string& bytes : job->spec().restore().hosts()) {
      const net::Peer host = net::Peer::from_bytes(bytes);
      if (!cluster_.network().alive(host.address) ||
          cluster_.network().transport(host.address).self() != host)
        runs_with_dead_hosts_.insert(run);
    }
  }
}

// What larger heaps would call for. None is a fault, so none may cause a repair.
void Scenario::do_chore(size_t node, size_t other) {
  if (cluster_.heaps(node).empty() || cluster_.heaps(other).empty() || paused_.contains(node)) return;
  --chores_left_;
  switch (below(3)) {
    case 0:
      return cluster_.heaps(node).front()->begin_census();
    case 1:
      return spill(node, other, [&] {
        const size_t bytes = size_t{128} << below(8);
        return machine::BalingPlan{.bale_bytes = bytes,
                                   .most_loose_bytes = size_t{1} << (11 + below(10)),
                                   .makes_parcels = bytes <= 256 && node % 2 == 0};
      });
    default:
      return shed(node);
  }
}

// Dead nodes stay dead, unless no other is left.
void Scenario::heal() {
  leaks_left_ = 0;
  cluster_.network().heal();
  for (const size_t node : paused_) cluster_.network().resume(cluster_.address(node));
  for (size_t node = 0; node < cluster_.size(); ++node) {
    if (cluster_.node(node) != nullptr && !draining_.contains(node)) return;
  }
  cluster_.start_node(cluster_.size());
}

bool Scenario::jobs_are_gone() {
  for (size_t index = 0; index < cluster_.size(); ++index) {
    if (cluster_.node(index) != nullptr && !cluster_.node(index)->node().jobs().empty()) return false;
  }
  return true;
}

std::string Scenario::check_counters() const {
  const store::Stats& stats = verdict_.stats;
  if (stats.max_block_sends() > node::BlockExchange::kMaxCopies) return "a block was sent too often";
  if (faults_ == Faults::kRollbacks && shape_.keeps_recipes && shape_.answer.error != machine::kLoopMessage) {
    if (stats.restarts() > 0) return "it had a snapshot, and yet started from main";
    if (store::counter(stats, "rollbacks") >
        static_cast<double>(verdict_.faults + runs_with_dead_hosts_.size()))
      return "a snapshot led to a failure";
  }
  if (verdict_.faults > 0) return "";
  // These two switches are there to repeat evaluations.
  const bool may_repeat = policy::kEager || memo::kAudit;
  if (const std::optional<std::string> line = repeated_entry(stats.log()); line && !may_repeat)
    return fmt::format("without a fault, '{}' was logged twice", *line);
  if (stats.more().at("detours") > 0) return "without a fault, a fetch followed a route";
  if (stats.repairs() + later_runs(stats) + (may_repeat ? 0 : stats.duplicate_evaluations()) == 0) return "";
  return fmt::format("without a fault: {} repairs, {} restarts, {} duplicate evaluations", stats.repairs(),
                     later_runs(stats), stats.duplicate_evaluations());
}

}  // namespace

Verdict run_scenario(uint64_t seed, const Shape& shape, Faults faults, const Announce& announce) {
  if (faults == Faults::kMixed) {
    constexpr std::array kMixture{Faults::kNone, Faults::kOneKill, Faults::kAny, Faults::kAny, Faults::kAny};
    faults = kMixture.at(std::mt19937_64(~seed)() % kMixture.size());
  }
  // Few of these jobs are old enough to choose to go back. A single kill is there to try the repairs.
  using enum Switch::Setting;
  const bool is_forced = std::mt19937_64(seed + 7)() % 3 == 0;
  policy::kGoingBack.set(faults == Faults::kOneKill ? kOff : is_forced ? kOn : kDefault);
  if (faults != Faults::kOneKill) return Scenario(seed, shape, faults).run(announce);
  Verdict clean = Scenario(seed, shape, Faults::kNone).run(announce);
  return clean.problem.empty() ? Scenario(seed, shape, faults, clean.time).run(announce) : clean;
}

}  // namespace lazuli::simulation
