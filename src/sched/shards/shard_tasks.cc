#include "sched/shards/shard_tasks.h"

#include <algorithm>
#include <utility>

#include "policy/owners.h"

namespace lazuli::sched {
namespace {

constexpr uint64_t kMostHops = 8;
// Long tasks take turns. All of a node's sources would so begin at once, and none could be shared. Those that
// `main` waits for hold up nothing else that it needs.
constexpr Duration kNeededShardIsLongAfter = 2s;

}  // namespace

// Stealing never moves a task that has been started. Guesses come after their maker's other shards.
std::vector<Stamp> ShardTasks::start(std::span<const Value> thunks, table::Role role, const Rank& maker) {
  const uint64_t depth = role == table::Role::kGuess ? 0 : 1;
  std::vector<Stamp> stamps;
  for (const Value thunk : thunks) {
    TaskRecord& task = tasks_.start(thunk, maker.child(depth, started_++), Urgency::kSpeculative);
    if (role != table::Role::kGuess && !Rank::awaited().is_before(maker))
      task.long_after = kNeededShardIsLongAfter;
    stamps.push_back(Tasks::stamp(task));
  }
  return stamps;
}

void ShardTasks::start_sources(std::span<const Value> thunks, OpenExchange& exchange) {
  exchange.unfinished += std::ssize(thunks);
  std::ranges::copy(start(thunks, exchange.role, exchange.rank), std::back_inserter(exchange.sources));
}

// The maker does not help. A source that came home would have no recipe, and would be lost with its input.
void ShardTasks::on_sources_ended(const std::shared_ptr<OpenExchange>& exchange, Time now) {
  if (exchange->plan->maker() == self_) return;
  const size_t place = exchange->plan->index_of(self_);
  if (place < exchange->plan->nodes().size() && policy::offers_help(now - exchange->opened_at))
    pass_on({exchange, place});
}

bool ShardTasks::on_offer(const std::shared_ptr<OpenExchange>& exchange, ByteReader& in) {
  const Offer offer{exchange, in.word(), in.word()};
  const std::span<const net::Peer> nodes = exchange->plan->nodes();
  if (offer.helper >= nodes.size() || nodes[offer.helper] == self_) return false;
  const bool may_lag = std::cmp_greater(exchange->unfinished.load(), machine_.evaluators());
  may_lag ? offers_.push_back(offer) : pass_on(offer);
  return may_lag;
}

void ShardTasks::answer_offers(Time now) {
  for (const Offer& offer : std::exchange(offers_, {}))
    if (!share(offer, now)) pass_on(offer);
}

void ShardTasks::pass_on(const Offer& offer) {
  const std::span<const net::Peer> nodes = offer.exchange->plan->nodes();
  const uint64_t hops = offer.hops + 1;
  if (hops > kMostHops || hops >= nodes.size()) return;
  ByteWriter out = begin_message(ShardMessage::kOffer);
  for (const uint64_t word : {offer.exchange->number, offer.helper, hops}) out.word(word);
  links_.send_about_shards(nodes[(offer.helper + hops) % nodes.size()], out.take(), net::Priority::kUrgent);
}

bool ShardTasks::share(const Offer& offer, Time now) {
  OpenExchange& exchange = *offer.exchange;
  std::vector<Value> waiting;
  for (const Stamp& stamp : exchange.sources) {
    const TaskRecord* record = tasks_.find(stamp.task);
    if (record == nullptr || Tasks::stamp(*record).serial != stamp.serial) continue;
    const machine::Task& task = machine_.task(stamp.task);
    if (task.state == machine::Task::State::Fresh && SparkQueue::is_waiting(follow(task.value)))
      waiting.push_back(follow(task.value));
  }
  // Until one has begun, a guess might take its target along.
  const size_t begun =
      exchange.sources.size() - std::min(exchange.sources.size(), exchange.shared + waiting.size());
  const size_t count =
      begun == 0 ? 0 : policy::sources_to_share({begun, waiting.size(), now - exchange.opened_at});
  if (count == 0) return false;
  const net::Peer& helper = exchange.plan->nodes()[offer.helper];
  ByteWriter out = begin_message(ShardMessage::kShare);
  out.word(exchange.number);
  out.raw(heap_.lend(std::span(waiting).last(count), helper));
  links_.send_about_shards(helper, out.take(), net::Priority::kUrgent);
  exchange.unfinished -= static_cast<int64_t>(count);
  exchange.shared += count;
  shared_ += count;
  return true;
}

}  // namespace lazuli::sched
