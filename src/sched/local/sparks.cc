#include "sched/local/sparks.h"

#include <algorithm>
#include <array>
#include <utility>

namespace lazuli::sched {
namespace {

constexpr size_t kProbes = 8;

}  // namespace

Sparks::Sparks(heap::Heap& heap, size_t evaluators) : heap_(heap) {
  for (size_t evaluator = 0; evaluator < evaluators; ++evaluator) stores_.emplace_back(evaluator);
  heap_.add_roots(this);
}

Sparks::~Sparks() { heap_.remove_roots(this); }

Sparks::Latched::Latched(Sparks& sparks, Store& store) : sparks_(sparks), store_(&store) {
  store.latch.lock();
  store.is_open.store(false, std::memory_order_relaxed);
}

Sparks::Latched::Latched(Sparks& sparks, Store& store, std::try_to_lock_t /*tag*/)
    : sparks_(sparks),
      store_(store.is_open.load(std::memory_order_relaxed) && store.latch.try_lock() ? &store : nullptr) {
  if (store_ != nullptr) store.is_open.store(false, std::memory_order_relaxed);
}

Sparks::Latched::~Latched() {
  if (store_ == nullptr) return;
  const size_t before = store_->size.load(std::memory_order_relaxed);
  const size_t size = store_->queue.size();
  store_->size.store(size, std::memory_order_relaxed);
  store_->bytes.store(store_->queue.bytes(), std::memory_order_relaxed);
  if (before == 0 && size > 0) ++sparks_.stocked_;
  if (before > 0 && size == 0) --sparks_.stocked_;
  if (size == 0) store_->stocked_at.store({}, std::memory_order_relaxed);
  store_->is_open.store(size > 0, std::memory_order_relaxed);
  store_->latch.unlock();
}

void Sparks::add_made(std::span<const machine::Spark> made, const Rank& parent, uint64_t serial,
                      const SparkQueue::Origin& origin, const OpenLists& lists) {
  Store& store = own();
  const Latched queue(*this, store);
  if (queue->size() == 0) store.stocked_at.store(origin.made_at, std::memory_order_relaxed);
  for (size_t first = 0; first < made.size(); first += store.scratch.size()) {
    const uint32_t depth_words = made[first].depth_words;
    store.scratch.clear();
    for (size_t i = first; i < made.size() && made[i].depth_words == depth_words; ++i)
      store.scratch.push_back({made[i].thunk, Rank::step(depth_words, serial + i), made[i].code});
    queue->add(parent.child(depth_words, serial + first, lists.of_spark(depth_words)), store.scratch, origin);
  }
}

void Sparks::add(const Rank& rank, Value thunk, const SparkQueue::Origin& origin) {
  if (!SparkQueue::is_waiting(thunk)) return;
  const SparkQueue::Spark spark{thunk, rank.steps.back(), thunk.header().low()};
  Latched(*this, own())->add(rank, {&spark, 1}, origin);
}

Sparks::Taken Sparks::take_first(const Latched& queue, const Group& group) {
  Taken taken{group.thunk(), group.rank(), group.key()};
  own().scratch.clear();
  queue->cut(group, 1, own().scratch);
  return taken;
}

std::optional<Sparks::Taken> Sparks::take_own() {
  if (size_of(heap::this_evaluator()) == 0) return std::nullopt;
  const Latched queue(*this, own());
  const Group* group = queue->earliest();
  return group == nullptr ? std::nullopt : std::optional(take_first(queue, *group));
}

std::optional<Sparks::Taken> Sparks::take(const Wish& wish) {
  if (empty()) return std::nullopt;
  const auto find_own = [&](const Latched& queue) {
    const Group* group = queue->earliest(wish.accept);
    return group != nullptr && (wish.before == nullptr || group->rank().is_before(*wish.before)) ? group
                                                                                                 : nullptr;
  };
  if (wish.ripe_after && stores_.size() > 1) {
    std::optional<Rank> before = wish.before == nullptr ? std::nullopt : std::optional(*wish.before);
    if (const Latched queue(*this, own(), std::try_to_lock); queue) {
      if (const Group* group = find_own(queue)) before = group->rank();
    }
    if (std::optional<Taken> taken = steal_earlier(wish, std::move(before))) return taken;
  }
  if (size_of(heap::this_evaluator()) > 0) {
    const Latched queue(*this, own());
    if (const Group* group = find_own(queue)) return take_first(queue, *group);
  }
  return wish.before == nullptr ? steal_any(wish) : std::nullopt;
}

// It compares a few queues. Those who find early work make early sparks, so the news spreads.
std::optional<Sparks::Taken> Sparks::steal_earlier(const Wish& wish, std::optional<Rank> before) {
  Store& thief = own();
  const auto find = [&](const Latched& queue) {
    return queue->earliest([&](const Group& group) {
      return group.made_at() <= wish.now - *wish.ripe_after && wish.accept(group);
    });
  };
  std::optional<size_t> best;
  const size_t front = front_.load(std::memory_order_relaxed);
  std::array<size_t, kProbes> victims{front, thief.last_victim};
  for (size_t& victim : std::span(victims).subspan(2)) victim = thief.random() % stores_.size();
  for (auto* victim = victims.begin(); victim != victims.end(); ++victim) {
    if (&stores_[*victim] == &thief || std::find(victims.begin(), victim, *victim) != victim) continue;
    if (stores_[*victim].stocked_at.load(std::memory_order_relaxed) > wish.now - *wish.ripe_after) continue;
    const Latched queue(*this, stores_[*victim], std::try_to_lock);
    const Group* group = queue ? find(queue) : nullptr;
    if (group == nullptr || (before && !group->rank().is_before(*before))) continue;
    before = group->rank();
    best = *victim;
  }
  if (!best) return std::nullopt;
  if (*best != front) front_.store(*best, std::memory_order_relaxed);
  return steal(*best, wish, [&](const Latched& queue) {
    const Group* group = find(queue);
    return group != nullptr && (wish.before == nullptr || group->rank().is_before(*wish.before)) ? group
                                                                                                 : nullptr;
  });
}

std::optional<Sparks::Taken> Sparks::steal_any(const Wish& wish) {
  const size_t first = own().random() % stores_.size();
  for (size_t i = 0; i < stores_.size() && !empty(); ++i) {
    const size_t victim = (first + i) % stores_.size();
    if (victim == heap::this_evaluator()) continue;
    if (std::optional<Taken> taken =
            steal(victim, wish, [&](const Latched& queue) { return queue->shallowest(wish.accept); }))
      return taken;
  }
  return std::nullopt;
}

std::optional<Sparks::Taken> Sparks::steal(size_t victim, const Wish& wish,
                                           absl::FunctionRef<const Group*(const Latched&)> find) {
  Store& thief = own();
  {
    const Latched queue(*this, stores_[victim], std::try_to_lock);
    const Group* group = queue ? find(queue) : nullptr;
    if (group == nullptr) return std::nullopt;
    thief.batch_rank = group->rank();
    thief.batch_origin = {wish.now, {}, group->is_borrowed()};
    queue->cut(*group, std::max<size_t>(wish.batch(*group), 1), thief.batch);
  }
  thief.last_victim = victim;
  std::ranges::reverse(thief.batch);
  return take_batched();
}

std::optional<Sparks::Taken> Sparks::take_batched() {
  Store& store = own();
  while (!store.batch.empty()) {
    const SparkQueue::Spark spark = store.batch.back();
    store.batch.pop_back();
    if (!SparkQueue::is_waiting(spark.thunk)) continue;
    store.batch_rank.steps.back() = spark.step;
    return Taken{spark.thunk, store.batch_rank, {spark.code, store.batch_rank.depth_words}};
  }
  return std::nullopt;
}

bool Sparks::share_batch(Store& store) {
  if (store.batch.empty()) return false;
  std::ranges::reverse(store.batch);
  Latched(*this, store)->add(store.batch_rank, store.batch, store.batch_origin);
  store.batch.clear();
  return true;
}

size_t Sparks::size() const {
  size_t size = 0;
  for (size_t evaluator = 0; evaluator < stores_.size(); ++evaluator) size += size_of(evaluator);
  return size;
}

size_t Sparks::bytes() const {
  size_t bytes = 0;
  for (size_t evaluator = 0; evaluator < stores_.size(); ++evaluator) bytes += bytes_of(evaluator);
  return bytes;
}

uint64_t Sparks::wasted() const {
  uint64_t wasted = 0;
  for (const Store& store : stores_) wasted += store.queue.wasted();
  return wasted;
}

const Sparks::Group* Sparks::earliest(Filter accept) {
  const Group* best = nullptr;
  for (Store& store : stores_) {
    const Group* group = Latched(*this, store)->earliest(accept);
    if (group != nullptr && (best == nullptr || group->rank().is_before(best->rank()))) best = group;
  }
  return best;
}

const Sparks::Group* Sparks::shallowest(Filter accept) {
  const Group* best = nullptr;
  for (Store& store : stores_) {
    const Group* group = Latched(*this, store)->shallowest(accept);
    if (group == nullptr) continue;
    // Of one list, the rest is better than a batch that an evaluator has taken.
    if (best == nullptr || std::pair(group->rank().depth_words, best->size()) <
                               std::pair(best->rank().depth_words, group->size()))
      best = group;
  }
  return best;
}

void Sparks::take(const Group& group, size_t count, std::vector<SparkQueue::Spark>& out) {
  Latched(*this, stores_[group.evaluator()])->take(group, count, out);
}

void Sparks::sweep_part(const heap::Collector& collector, size_t evaluator) {
  share_batch(stores_[evaluator]);
  if (size_of(evaluator) > 0) Latched(*this, stores_[evaluator])->sweep(collector);
}

}  // namespace lazuli::sched
