// How a node runs a batch of rows: see Note [Batches].
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "store/batch.h"
#include "store/node_link_impl.h"
#include "store/row_ids.h"

namespace lazuli::store {
namespace {

// A batch starts no row while it has this much unsaved, and saves early once it has half.
constexpr size_t kMostUnsavedBytes = 4 * kChunkBytes;
constexpr size_t kMostUnsavedRows = 1024;
constexpr Duration kDealTimeout = 5s;

uint32_t number_of(const RootOrder& order) { return row_number(Hash::from_bytes(order.job())); }

}  // namespace

bool NodeLink::Impl::Batch::fills(size_t parts) const {
  return parts * unsaved_bytes >= kMostUnsavedBytes || parts * unsaved_roots.size() >= kMostUnsavedRows;
}

Request NodeLink::Impl::Batch::new_report() const {
  Request request;
  request.set_root_epoch(order.rows().epoch());
  BatchReport& report = *request.mutable_batch_report();
  report.set_batch(order.batch());
  report.set_sweep(order.rows().job());
  report.set_dealer(order.rows().attempt() % kReplicas);
  report.set_period_ms(order.period_ms());
  report.set_lanes(lanes);
  report.set_running(busy_lanes());
  report.mutable_rows()->Assign(begun.begin(), begun.end());
  for (const RowReserve::Entry& entry : reserve.entries()) report.add_rows(entry.number);
  if (last_row.run_seconds() > 0) *report.mutable_last_row() = last_row;
  report.set_is_over(lanes == 0 && report.rows().empty() && !is_asking);
  return request;
}

Task<> NodeLink::Impl::run_batch(net::Peer dealer, BatchOrder order) {
  const size_t lanes = order.lanes();
  RowReserve reserve(std::chrono::milliseconds(order.period_ms()), order.row_seconds());
  reserve.add(*order.mutable_rows(), lanes, lanes, executor_.now());
  const BatchPointer batch = batches_.emplace_back(
      std::make_shared<Batch>(Batch{std::move(order), net::Peer::any_at(dealer.address), std::move(reserve),
                                    Future<bool>(executor_), lanes}));
  batch->reports_at = executor_.now();
  while (true) {
    batch->resting = Future<bool>(executor_);
    const Time next = serve(batch);
    if (batch->lanes == 0 && batch->begun.empty() && !batch->is_asking) break;
    if (!batch->resting.ready()) batch->resting.set_after(next - executor_.now(), true);
    co_await batch->resting;
  }
  report(*batch, /*tells_dealer=*/true);
  std::erase(batches_, batch);
}

// Does all that is due, and returns when more will be.
Time NodeLink::Impl::serve(const BatchPointer& batch) {
  const Time now = executor_.now();
  const Duration patience = std::chrono::milliseconds(batch->order.patience_ms());
  const size_t lanes_before = batch->lanes;
  RowReserve& reserve = batch->reserve;
  while (!batch->running.empty() && batch->running.front()->started + patience <= now)
    part_with_oldest(*batch);
  const auto goes_on = [&] { return !batch->is_closed && !leaving_ && batch->lanes > 0; };
  while (goes_on() && batch->idle_lanes() > 0 && !reserve.entries().empty() && !batch->fills(1))
    start_row(batch);
  Time next = reserve.return_due(goes_on() ? now : kNever);

  if (goes_on() && !batch->is_asking && !batch->fills(1) && std::exchange(batch->may_ask, false)) {
    const size_t wanted = reserve.wanted(batch->lanes, batch->idle_lanes());
    batch->is_asking = wanted > 0;
    if (batch->is_asking) executor_.spawn(ask_for_rows(batch, wanted));
  }
  if (!goes_on() || (!batch->is_asking && !batch->fills(1))) batch->lanes -= batch->idle_lanes();

  const bool is_save_due = now >= batch->saves_at || batch->fills(2) || batch->lanes == 0;
  if (is_save_due && !batch->unsaved_roots.empty() && !std::exchange(batch->is_saving, true))
    executor_.spawn(save_rows(batch));
  if (now >= batch->reports_at || reserve.has_returned() || batch->lanes != lanes_before)
    report(*batch, /*tells_dealer=*/true);

  if (!batch->running.empty()) next = std::min(next, batch->running.front()->started + patience);
  return std::min({next, batch->reports_at, batch->is_saving ? kNever : batch->saves_at});
}

void NodeLink::Impl::start_row(const BatchPointer& batch) {
  const RowReserve::Entry entry = batch->reserve.take();
  RootOrder order = batch->order.rows();
  const Hash job = row_id(Hash::from_bytes(order.job()), entry.number);
  // A replica has started it here already.
  if (find(job)) return;
  order.set_job(bytes_of(job));
  order.mutable_arguments()->MergeFrom(entry.row.words());
  order.set_first_start(entry.first_start);
  auto lease = decode<Lease>(order.lease());
  lease.set_first_start(entry.first_start);
  order.set_lease(lease.SerializeAsString());
  batch->running.emplace_back(add_root(order))->batch = batch;
  batch->begun.insert(entry.number);
  listener_.run_root(order, executor_.now());
}

// The row goes on as an ordinary job, if it still runs, and takes its lane along.
void NodeLink::Impl::part_with_oldest(Batch& batch) {
  const RootPointer root = batch.running.front();
  batch.running.erase(batch.running.begin());
  batch.begun.erase(number_of(root->order));
  --batch.lanes;
  root->batch.reset();
  const Hash job = Hash::from_bytes(root->order.job());
  if (running(job) == root) report(job, *root, News::kRunning);
}

void NodeLink::Impl::close(Batch& batch) {
  if (std::exchange(batch.is_closed, true)) return;
  while (!batch.running.empty()) part_with_oldest(batch);
  batch.reports_at = executor_.now();
  batch.resting.set(true);
}

void NodeLink::Impl::close_batch_of(const Root& root) {
  if (const BatchPointer batch = root.batch.lock()) close(*batch);
}

void NodeLink::Impl::report(Batch& batch, bool tells_dealer) {
  Request request = batch.new_report();
  if (tells_dealer) {
    for (const uint32_t row : batch.reserve.take_returned())
      request.mutable_batch_report()->add_returned(row);
  }
  for (const net::Address& replica : caller_.replicas()) {
    if (tells_dealer || replica != batch.dealer.address) rpc_.notify(net::Peer::any_at(replica), request);
  }
  batch.reports_at = executor_.now() + batch.period();
}

// A dealer that does not answer deals nothing. The batch then runs dry, and another replica starts the next.
Task<> NodeLink::Impl::ask_for_rows(BatchPointer batch, size_t wanted) {
  Request request = batch->new_report();
  request.mutable_batch_report()->set_wanted(wanted);
  request.mutable_batch_report()->set_wanted_at_once(batch->idle_lanes());
  Reply reply = co_await rpc_.call(batch->dealer, request, kDealTimeout);
  batch->is_asking = false;
  batch->resting.set(true);
  const bool has_rows = reply.has_deal();
  batch->reserve.add(*reply.mutable_deal(), batch->lanes, batch->idle_lanes(), executor_.now());
  if (!has_rows) co_return;
  batch->order.mutable_rows()->set_user_breadth(reply.deal().user_breadth());
  report(*batch, /*tells_dealer=*/false);
}

void NodeLink::Impl::end_in_batch(const RootPointer& root, Outcome outcome) {
  const BatchPointer batch = root->batch.lock();
  root->ended = executor_.now();
  std::erase(batch->running, root);
  ++batch->finishing;
  executor_.spawn(finish_row(batch, root, std::move(outcome)));
}

Task<> NodeLink::Impl::finish_row(BatchPointer batch, RootPointer root, Outcome outcome) {
  slim(*outcome.mutable_stats() = totals(*root));
  try {
    if (outcome.kind() == Outcome::SAVED) {
      *outcome.mutable_result() = co_await root->result.value().finish();
      root->result.reset();
      (batch->last_row = outcome.stats()).clear_log();
      batch->last_row.clear_found();
    }
    Save& save = *batch->unsaved.add_saves();
    save.set_job(root->order.job());
    save.set_attempt(root->order.attempt());
    *save.mutable_outcome() = std::move(outcome);
    batch->unsaved_bytes += save.ByteSizeLong();
    batch->unsaved_roots.push_back(root);
    batch->saves_at = std::min(batch->saves_at, executor_.now() + batch->period());
  } catch (const StoreError& error) {
    spdlog::warn("the store refused the result of a row: {}", error.what());
    forget_row(*batch, root);
    close(*batch);
  }
  batch->reserve.learn(executor_.now() - root->started);
  --batch->finishing;
  batch->may_ask = true;
  batch->resting.set(true);
}

Task<> NodeLink::Impl::save_rows(BatchPointer batch) {
  const std::vector<RootPointer> rows = std::exchange(batch->unsaved_roots, {});
  Request request = rows.front()->new_request();
  request.mutable_save_rows()->Swap(&batch->unsaved);
  batch->unsaved_bytes = 0;
  batch->saves_at = kNever;
  batch->resting.set(true);
  bool is_stored = true;
  try {
    co_await caller_.call(std::move(request), ReplicaCaller::kForever);
  } catch (const StoreError& error) {
    spdlog::warn("the store refused the outcomes of {} rows: {}", rows.size(), error.what());
    is_stored = false;
    close(*batch);
  }
  for (const RootPointer& root : rows) {
    const Hash job = Hash::from_bytes(root->order.job());
    forget_row(*batch, root);
    if (!is_stored) continue;
    listener_.on_saved(job, executor_.now());
    if (!root->result || root->result->output().size_bytes() == 0) continue;
    ended_[job] = root;
    executor_.spawn(leave_remains(job, root));
  }
  batch->is_saving = false;
  batch->resting.set(true);
}

void NodeLink::Impl::forget_row(Batch& batch, const RootPointer& root) {
  const Hash job = Hash::from_bytes(root->order.job());
  batch.begun.erase(row_number(job));
  root->batch.reset();
  if (find(job) == root) roots_.erase(job);
}

}  // namespace lazuli::store
