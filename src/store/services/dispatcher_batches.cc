// How the dispatcher starts batches, deals rows to them, and follows those of its peers: see Note [Batches].
//
// A batch starts in place of a row whose turn has come. So it has the queue's rules, and the replicas' turns.
// Every row that the pool has as batched is in the list of some batch.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "store/batch.h"
#include "store/services/dispatcher.h"

namespace lazuli::store {
namespace {

constexpr size_t kMostDealtBytes = size_t{256} << 10;
// A batch reports at least once a period.
constexpr int kSilentPeriods = 3;

// A deal takes at most half of the batch's part of the free rows, so that a slow node ends with the rest.
size_t most_to_reserve(size_t free_rows, size_t lanes, size_t threads) {
  return free_rows * lanes / (2 * threads);
}

}  // namespace

// A row that has had a root, a crash or a hold of its own is not among the next rows. A replica that is short
// of room, or has lost the page, starts the rows one by one.
bool Dispatcher::starts_batch(const Job& job) {
  const Sweep* sweep = sweep_of(job.id);
  return sweep != nullptr && sweep->next_rows.contains(row_number(job.id)) && job.crashes.empty() &&
         sweep->pool.suits_batches(batch_patience(queue_.threads())) && queue_.has_guess(job.id) &&
         pages_.find(*job.record, row_number(job.id)) != nullptr;
}

// It needs no probe. If a paused node finds the order late, it runs a few rows again.
Task<> Dispatcher::order_batch(Job& job, net::Peer node, Lease lease, CodeService::Code code) {
  const size_t lanes = queue_.lanes_for(job.id, node, now());
  if (lanes == 0) co_return;
  const Hash sweeps_id = submission_of(job.id);
  Sweep& sweep = sweeps_.at(sweeps_id);
  const Hash id = Hash::of(fmt::format("{}{}", sweeps_id.view(), lease.first_start()));
  const Duration period = batch_period(roster_.nodes().size());
  const double row_seconds = sweep.pool.mean_seconds();
  Request request;
  BatchOrder& order = *request.mutable_run_batch();
  order.set_batch(bytes_of(id));
  order.set_period_ms(period / 1ms);
  order.set_patience_ms(batch_patience(queue_.threads()) / 1ms);
  order.set_row_seconds(row_seconds);
  lease.set_attempt(attempt_in_batch(peers_.self()));
  *order.mutable_rows() = order_for(job, lease, code->bundle);
  order.mutable_rows()->set_job(bytes_of(sweeps_id));
  turns_.on_first_root(job.record->coordinator(), peers_.self(), now() - job.needy_since.value_or(now()),
                       now());

  // The node asks for more rows once it knows its own pace.
  Batch& batch = add_batch(id, sweeps_id, node, lanes);
  const size_t free_rows = sweep.pool.free_rows() + sweep.next_rows.size();
  job.tending = false;
  deal_row(batch, row_number(job.id), *order.mutable_rows()->mutable_followers());
  deal(batch, lanes + std::min(lanes, most_to_reserve(free_rows, lanes, queue_.threads())),
       *order.mutable_rows());
  order.set_lanes(lanes);
  for (const Hash& other : queue_.end_turns_for(id, now())) rpc_.executor().spawn(end_turn(jobs_.at(other)));
  resting_.set(true);

  if ((co_await rpc_.call(node, request, kOrderTimeout)).running()) {
    ++assignments_;
  } else {
    shun(node);
    drop_batches([&](const Hash& other, const Batch& /*batch*/) { return other == id; }, {});
  }
}

Dispatcher::Batch& Dispatcher::add_batch(const Hash& id, const Hash& sweep, const net::Peer& node,
                                         size_t lanes) {
  queue_.add_batch(id, sweep, *sweeps_.at(sweep).record, node, lanes, now());
  const Time silent_at = now() + kSilentPeriods * batch_period(roster_.nodes().size());
  return batches_.emplace(id, Batch{sweep, node, net::Watch(rpc_.transport(), node), silent_at})
      .first->second;
}

bool Dispatcher::claim(const Hash& id, Sweep& sweep, uint32_t row) {
  using State = RowPool::State;
  if (sweep.next_rows.contains(row)) {
    const auto next = jobs_.find(row_id(id, row));
    if (next == jobs_.end() || next->second->tending || !next->second->crashes.empty()) return false;
    queue_.remove(next->first, std::nullopt);
    jobs_.erase(next);
    sweep.next_rows.erase(row);
  } else if (sweep.pool.state(row) != State::kFree && sweep.pool.state(row) != State::kAwaited) {
    return false;
  }
  sweep.pool.set(row, State::kBatched);
  return true;
}

bool Dispatcher::deal_row(Batch& batch, uint32_t number, Followers& dealt) {
  Sweep& sweep = sweeps_.at(batch.sweep);
  const Row* row = pages_.find(*sweep.record, number);
  if (row == nullptr || !claim(batch.sweep, sweep, number)) return false;
  *dealt.add_rows() = *row;
  dealt.add_numbers(number);
  batch.rows.push_back(number);
  return true;
}

// Until the order has that many. The rows that wait in the queue come first.
void Dispatcher::deal(Batch& batch, size_t count, RootOrder& order) {
  Sweep& sweep = sweeps_.at(batch.sweep);
  Followers& dealt = *order.mutable_followers();
  size_t bytes = 0;
  for (auto next = sweep.next_rows.begin();
       std::cmp_less(dealt.rows_size(), count) && bytes < kMostDealtBytes;) {
    const bool is_queued = next != sweep.next_rows.end();
    const std::optional<uint32_t> row = is_queued ? *next++ : sweep.pool.first_free();
    if (row && deal_row(batch, *row, dealt)) {
      bytes += dealt.rows().rbegin()->ByteSizeLong();
    } else if (!is_queued) {
      break;
    }
  }
  // Each row has a first start of its own.
  order.set_first_start(next_first_start());
  last_first_start_ += dealt.rows_size();
}

bool Dispatcher::may_deal(const Hash& batch, const Hash& id, const Sweep& sweep) const {
  const auto revocation = revoked_.find(sweep.record->user());
  return merger_.serving() && !queue_.is_surplus(batch) && now() >= sweep.defers_until &&
         !ledger_.is_held(id) &&
         (revocation == revoked_.end() || !is_revoked(*sweep.record, revocation->second));
}

Reply Dispatcher::on_batch_report(const net::Peer& node, const BatchReport& report) {
  const Hash id = Hash::from_bytes(report.batch());
  const Hash sweeps_id = Hash::from_bytes(report.sweep());
  const auto sweep = sweeps_.find(sweeps_id);
  if (report.lanes() > 0 && (sweep == sweeps_.end() || ledger_.is_held(sweeps_id)))
    doubt_batch(sweeps_id, node);
  if (sweep == sweeps_.end()) return {};

  const bool is_new = !batches_.contains(id);
  Batch& batch = is_new ? add_batch(id, sweeps_id, node, report.lanes()) : batches_.at(id);
  if (batch.sweep != sweeps_id) refuse("the batch is of another sweep");
  batch.silent_at = now() + kSilentPeriods * std::chrono::milliseconds(report.period_ms());
  take_rows(batch, report, is_new);
  if (std::exchange(batch.running, report.running()) > report.lanes() || !report.returned().empty())
    resting_.set(true);
  queue_.on_batch_report(id, report);
  if (report.is_over()) {
    queue_.remove(id, std::nullopt);
    batches_.erase(id);
    return {};
  }

  Reply reply;
  if (report.wanted() == 0 || !may_deal(id, sweeps_id, sweep->second)) return reply;
  const size_t free_rows = sweep->second.pool.free_rows() + sweep->second.next_rows.size();
  const size_t most = report.wanted_at_once() + most_to_reserve(free_rows, report.lanes(), queue_.threads());
  deal(batch, std::min<size_t>(report.wanted(), most), *reply.mutable_deal());
  reply.mutable_deal()->set_user_breadth(queue_.planned_breadth(sweep->second.record->user()));
  if (reply.deal().followers().rows().empty()) reply.clear_deal();
  return reply;
}

void Dispatcher::take_rows(Batch& batch, const BatchReport& report, bool is_new) {
  Sweep& sweep = sweeps_.at(batch.sweep);
  std::vector<uint32_t> rows(report.rows().begin(), report.rows().end());
  std::erase_if(rows, [&](uint32_t row) { return !sweep.pool.has(row); });
  std::ranges::sort(rows);
  for (const uint32_t row : batch.rows) {
    if (!std::ranges::binary_search(rows, row)) sweep.pool.release(row, now(), RowPool::kGrace);
  }
  for (const uint32_t row : report.returned()) sweep.pool.release(row, now(), {});

  const uint64_t coordinator = sweep.record->coordinator();
  const size_t dealer = report.dealer() % kReplicas;
  if (is_new && dealer != peers_.self() && !sweep.next_rows.empty()) {
    const auto first = jobs_.find(row_id(batch.sweep, *sweep.next_rows.begin()));
    const Time ready = first == jobs_.end() ? now() : first->second->needy_since.value_or(now());
    turns_.on_first_root(coordinator, dealer, now() - ready, now());
  }
  bool has_new_rows = false;
  for (const uint32_t row : rows) has_new_rows = claim(batch.sweep, sweep, row) || has_new_rows;
  batch.rows = std::move(rows);
  // Two dealers would deal the same rows.
  const Turns::Order order = Turns::from(coordinator);
  if (has_new_rows && std::ranges::find(order, dealer) < std::ranges::find(order, peers_.self()))
    sweep.defers_until = now() + Turns::kTurn;
}

void Dispatcher::drop_batches(const std::function<bool(const Hash&, const Batch&)>& is_lost, Duration grace) {
  std::erase_if(batches_, [&](const auto& entry) {
    const auto& [id, batch] = entry;
    if (!is_lost(id, batch)) return false;
    for (const uint32_t row : batch.rows) sweeps_.at(batch.sweep).pool.release(row, now(), grace);
    queue_.remove(id, std::nullopt);
    resting_.set(true);
    return true;
  });
}

// For a row that has been held or cancelled by itself.
void Dispatcher::close_batch_with(const Hash& row) {
  const Sweep* sweep = sweep_of(row);
  if (sweep == nullptr || sweep->pool.state(row_number(row)) != RowPool::State::kBatched) return;
  for (const auto& [id, batch] : batches_) {
    if (batch.sweep == submission_of(row) && std::ranges::count(batch.rows, row_number(row)) > 0)
      stop(batch.node, batch.sweep, 0);
  }
}

void Dispatcher::doubt_batches(const Hash& sweep) {
  for (const auto& [id, batch] : batches_) {
    if (batch.sweep == sweep) doubt_batch(sweep, batch.node);
  }
}

void Dispatcher::doubt_batch(const Hash& sweep, const net::Peer& node) {
  const auto [nodes, is_new] = doubted_batches_.try_emplace(sweep);
  nodes->second.insert(node);
  if (is_new) rpc_.executor().spawn(close_batches_if_stopped(sweep));
}

// A replica that is behind must not keep closing them. If this fails, the next report has it tried again.
Task<> Dispatcher::close_batches_if_stopped(Hash sweep) {
  bool is_stopped = false;
  try {
    const JobView seen = co_await read_job(quorum_, sweep);
    const bool is_lost = !seen.job && seen.view.certain() && !sweeps_.contains(sweep);
    is_stopped = seen.deleted || seen.outcome || is_lost || means_held(seen.hold_rank);
  } catch (const StoreError& error) {
    spdlog::debug("sweep {}: {}", sweep.hex(), error.what());
  }
  const std::set<net::Peer> nodes = std::move(doubted_batches_.extract(sweep).mapped());
  if (!is_stopped) co_return;
  for (const net::Peer& node : nodes) stop(node, sweep, 0);
}

}  // namespace lazuli::store
