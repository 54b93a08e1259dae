#include "sched/remote/sowing.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <iterator>
#include <utility>

#include "policy/sowing.h"
#include "sched/scheduler.h"

namespace lazuli::sched {
namespace {

// A spark that keeps less is not worth a loan in every walk. The growth may even be the list of such sparks.
constexpr double kLeastBytesPerSpark = 16 << 10;
constexpr float kMostSparksPerPlot = 256;
// Room for a few of the largest plots, since the size of a tree is only guessed.
constexpr size_t kLeastLimitBytes = size_t{128} << 20;

// Where a task that was not sown begins its plots. Those of many such tasks must not all begin on one node.
// Nor may the lists of a task that makes one after another, whose weights say nothing of their order.
float first_number(const Rank& rank, size_t nodes) {
  constexpr uint64_t kMostSparksOfDescent = 64;
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  uint64_t hash = rank.serial() < kMostSparksOfDescent ? 0 : rank.serial();
  for (const uint64_t step : std::span(rank.steps).first(rank.steps.size() - 1))
    hash = (std::rotl(hash, 32) ^ step) * kOddMultiplier;
  return static_cast<float>(((hash * kOddMultiplier) >> 32) % nodes);
}

// Whether all that a spark reaches is little, and here. Otherwise the growth may be of a lazy structure that
// the sparks share, which stops, and which every node needs.
bool is_self_contained(Value spark) {
  constexpr size_t kMostObjects = 256;
  absl::flat_hash_set<uint64_t> seen{spark.bits};
  for (std::vector<Value> pending{spark}; !pending.empty();) {
    const Value object = pending.back();
    pending.pop_back();
    if (!object.is_evaluated() && !object.header().is_thunk()) return false;
    for (const Value field : object.pointers()) {
      const Value value = follow(field);
      if (!value.is_immediate() && seen.insert(value.bits).second) pending.push_back(value);
      if (seen.size() > kMostObjects) return false;
    }
  }
  return true;
}

}  // namespace

void Sowing::set_roster(const Roster& roster, std::vector<net::Peer> nodes, const net::Peer& self) {
  nodes_ = std::move(nodes);
  self_ = self;
  is_root_ = roster.root() == self;
  all_nodes_ = nodes_.size() + roster.whole_size() - roster.size();
  absl::erase_if(declining_, [&](const net::Peer& node) { return std::ranges::count(nodes_, node) == 0; });
  if (std::exchange(sown_, roster.sown()) == roster.sown()) return;
  scheduler_.ballast().on_sown();
  believe(static_cast<double>(sown_.tree_bytes));
}

void Sowing::set_declines(const net::Peer& node, bool declines) {
  declines ? void(declining_.insert(node)) : void(declining_.erase(node));
}

// A lone spark should take about as long as it has waited for the other half. Its maker may have run for far
// less, if another thread has taken that over. Growth before a spark was made says nothing of it.
double Sowing::likely_bytes(const Group& group) const {
  if (group.made_at() > meter_.spurt().began_at) return 0;
  const bool is_lone = group.size() + group.gone() == 1 && !group.is_borrowed();
  const Duration waited = scheduler_.clock().read(group.made_at()) - group.made_at();
  const double bytes =
      meter_.spurt().bytes_per_second * seconds(is_lone ? waited : scheduler_.likely_time(group));
  return bytes < kLeastBytesPerSpark ? 0 : bytes;
}

// No node sees all of the tree, so the largest guess is the best.
void Sowing::believe(double tree_bytes) {
  const std::optional<float> plot = policy::plot_weight(tree_bytes, all_nodes_);
  if (!plot) return;
  plot_ = scheduler_.worked() < believes_until_ ? std::min(plot_, *plot) : *plot;
  believes_until_ = scheduler_.worked() + policy::kBeliefTime;
  is_due_ = true;
}

// What grows before it begins to sow stays in one piece, so it does not wait for the first major collection.
void Sowing::estimate_plot() {
  double tree_bytes = 0;
  scheduler_.sparks().for_each_group([&](const Group& group) {
    // A spark that is sown also waits for other plots.
    const float weight = group.rank().weight.value();
    const double bytes = weight > 0 && group.rank().plot.weight == 0 ? likely_bytes(group) / weight : 0;
    if (bytes > tree_bytes && is_self_contained(group.thunk())) tree_bytes = bytes;
  });
  spdlog::trace("{} seems to grow a tree of {:.0f} MB, and {} it", self_.address.str(), tree_bytes / 1e6,
                meter_.keeps() == true ? "to keep" : "is not known to keep");
  if (!policy::plot_weight(tree_bytes, all_nodes_)) return;
  // Equal turns take no heed of room, and a plot that is begun cannot leave. So memory must be plentiful.
  const heap::Heap& heap = scheduler_.heap();
  const double all_room_bytes = static_cast<double>(all_nodes_) * static_cast<double>(heap.limit_bytes());
  if (!policy::kSowing.applies(heap.limit_bytes() >= kLeastLimitBytes &&
                               heap.old_bytes() < heap.limit_bytes() / 2 && tree_bytes < all_room_bytes / 2))
    return;
  if (!policy::kSowing.applies(meter_.keeps() == true)) {
    if (!meter_.keeps()) scheduler_.heap().request_collection(/*major=*/true);
    return;
  }
  if (sown_.count > 0) believe(tree_bytes);
  if (!is_root_ || !policy::kSowing.applies(scheduler_.keeps_trees())) return;
  constexpr double kMostBytes = 1e18;
  const Duration worked = scheduler_.worked();
  if (worked >= std::exchange(is_same_tree_until_, worked + policy::kGapBetweenTrees))
    news_ = static_cast<uint64_t>(std::min(tree_bytes, kMostBytes));
}

bool Sowing::is_growing_plot() const {
  for (size_t evaluator = 0; evaluator < scheduler_.evaluators(); ++evaluator) {
    const TaskRecord* task = scheduler_.tasks().held_by(evaluator);
    if (task != nullptr && task->rank.plot.weight > 0) return true;
  }
  return false;
}

// A major collection would find all the plots alive, and keep the other nodes waiting.
bool Sowing::watch_heap(Time now) {
  heap::Heap& heap = scheduler_.heap();
  const bool has_grown = meter_.measure(heap.statistics(), scheduler_.all_worked(), now);
  const bool has_news = (meter_.judge(heap.statistics()) || has_grown) && meter_.spurt().bytes > 0;
  const bool keeps = meter_.keeps() == true;
  if (heap.lasting_bytes() == 0) untraced_bytes_ = 0;
  if (has_grown && keeps && heap.old_bytes() < heap.limit_bytes() / policy::kLimitPerUntraced &&
      is_growing_plot()) {
    heap.note_lasting(meter_.spurt().bytes);
    untraced_bytes_ += meter_.spurt().bytes;
  }
  if ((has_news || policy::kSowing.is_forced()) && (is_root_ || sown_.count > 0)) estimate_plot();
  return has_news && keeps && sown_.count > 0;
}

std::optional<Rank> Sowing::plan(const Group& group, bool has_measured) {
  const Rank& own = group.rank();
  const float weight = own.weight.value();
  // One that is borrowed, and has a plot, has reached it.
  float plot = own.plot.weight > 0 ? (group.is_borrowed() ? 0 : own.plot.weight)
                                   : (scheduler_.worked() < believes_until_ ? plot_ : 0);
  if (!Rank::fills(weight * std::min(static_cast<float>(group.size()), kMostSparksPerPlot), plot)) plot = 0;
  if (has_measured && !group.is_borrowed() && group.size() == 1) {
    // Here its wait may be for other plots.
    const double bytes =
        meter_.spurt().bytes_per_second * seconds(scheduler_.tasks().ran_since(group.stamp()));
    const std::optional<float> finer =
        policy::finer_plot_weight(weight, std::min(bytes, likely_bytes(group)));
    if (finer && (plot == 0 || *finer < plot)) plot = *finer;
  }
  if (plot == 0 || !scheduler_.ballast().is_free_to_go(group.thunk(), group.sibling())) return std::nullopt;
  Rank rank = own;
  if (plot != own.plot.weight) rank.plot = {plot, first_number(own, nodes_.size()) + weight / plot};
  rank.plot.number += static_cast<float>(group.gone()) * rank.plots();
  return rank;
}

void Sowing::step(Time now) {
  if (!policy::kSowing || nodes_.size() < 2) return;
  const bool has_measured = watch_heap(now);
  if (sown_.count == 0) return;
  if ((!is_due_.exchange(false) && !has_measured) || !policy::kSowing.applies(!scheduler_.is_wasteful(now)))
    return;
  std::vector<std::pair<const Group*, Rank>> planned;
  scheduler_.sparks().for_each_group([&](const Group& group) {
    if (std::optional<Rank> rank = plan(group, has_measured)) planned.emplace_back(&group, std::move(*rank));
  });
  // All are taken first, since one that is dealt to this node may join another's group.
  std::vector<std::vector<Value>> taken;
  for (const auto& [group, rank] : planned) {
    std::vector<SparkQueue::Spark> sparks;
    scheduler_.sparks().take(*group, group->size(), sparks);
    std::ranges::transform(sparks, std::back_inserter(taken.emplace_back()), &SparkQueue::Spark::thunk);
  }
  for (size_t i = 0; i < planned.size(); ++i) sow(planned[i].second, taken[i], now);
}

// The first of a list does not speak for all: some of their parts may have grown already.
void Sowing::sow(const Rank& rank, std::span<const Value> thunks, Time now) {
  std::vector<Value> seeds;
  for (size_t i = 0; i < thunks.size(); ++i) {
    if (i == 0 || scheduler_.ballast().is_free_to_go(thunks[i], thunks.front())) {
      seeds.push_back(thunks[i]);
    } else if (!scheduler_.leave_for_data(rank.sibling(i), thunks[i], thunks.front())) {
      scheduler_.sparks().add(rank.sibling(i), thunks[i], {now, {}, /*is_borrowed=*/true});
    }
  }
  sparks_sown_ += seeds.size();
  deal(rank, seeds, /*keeps_first=*/false, now);
}

void Sowing::receive(const Rank& rank, std::span<const Value> thunks, Time now) {
  deal(rank, thunks, /*keeps_first=*/true, now);
}

void Sowing::deal(const Rank& rank, std::span<const Value> thunks, bool keeps_first, Time now) {
  const auto parts = [&](size_t each) { return (thunks.size() + each - 1) / each; };
  const auto most = static_cast<float>(thunks.size() + 1);
  size_t each = std::max<size_t>(std::lround(std::min(1 / rank.plots(), most)), 1);
  if (keeps_first && thunks.size() <= each) return keep(rank, thunks, now);
  while (nodes_.size() > Roster::kLarge && parts(each) > policy::kMostRanges) each *= 2;
  for (size_t first = 0; first < thunks.size(); first += each) {
    const Rank own = rank.sibling(first);
    const std::span<const Value> range = thunks.subspan(first, std::min(each, thunks.size() - first));
    const net::Peer* node = keeps_first && first == 0 ? nullptr : node_of(own);
    node == nullptr ? deal(own, range, /*keeps_first=*/true, now) : scheduler_.send_sown(*node, own, range);
  }
}

// Other nodes wait for the sparks of one that has more than one plot.
void Sowing::keep(const Rank& rank, std::span<const Value> thunks, Time now) {
  const bool has_more = Rank::fills(rank.weight.value() / 2, rank.plot.weight);
  for (size_t i = 0; i < thunks.size(); ++i) {
    if (!has_more || !scheduler_.unfold(rank.sibling(i), thunks[i], now))
      scheduler_.sparks().add(rank.sibling(i), thunks[i], {now, {}, /*is_borrowed=*/true});
  }
}

const net::Peer* Sowing::node_of(const Rank& rank) const {
  if (sown_.count == 0) return nullptr;
  const net::Peer& node = nodes_[static_cast<size_t>(std::llround(rank.plot.number)) % nodes_.size()];
  return node == self_ || declining_.contains(node) ? nullptr : &node;
}

}  // namespace lazuli::sched
