// How the dispatcher runs a sweep: see Note [Rows] and Note [Batches].
//
// It puts the first few free rows in the queue, where they are jobs like any other. Every replica has the
// same leases and outcomes, and so the same rows there.
#include <spdlog/spdlog.h>

#include "store/services/dispatcher.h"

namespace lazuli::store {
namespace {

// More come with each round of the patrol, which is the rarer the more jobs there are.
constexpr size_t kUsualNextRows = 64;
constexpr size_t kJobsPerNextRow = 16;

}  // namespace

Dispatcher::Sweep* Dispatcher::sweep_of(const Hash& row) {
  const auto found = is_row(row) ? sweeps_.find(submission_of(row)) : sweeps_.end();
  return found != sweeps_.end() && found->second.pool.has(row_number(row)) ? &found->second : nullptr;
}

// If it is tracked already, it forgets the ends that the ledger does not bear out.
void Dispatcher::track_sweep(const Hash& id, const JobRecord& record) {
  RowPool pool(row_count(record.rows()));
  std::vector<Record> known_rows;
  try {
    if (ledger_.has_ended(id)) return;
    for (const Record& outcome : ledger_.scan(prefix_with_rows(Kind::kOutcome, id))) {
      const uint32_t row = row_number(folder_of(outcome.key()));
      if (pool.has(row) && outcome_kind(outcome) != Outcome::NONE) pool.set(row, RowPool::State::kEnded);
    }
    if (pool.has_ended()) return;
    for (const Kind kind : {Kind::kLease, Kind::kHold})
      std::ranges::move(ledger_.scan(prefix_with_rows(kind, id)), std::back_inserter(known_rows));
  } catch (const StoreError& error) {
    // As in track(). The patrol loads it again.
    spdlog::warn("sweep {}: {}", id.hex(), error.what());
    has_unstored_ends_ = true;
  }
  const auto [entry, is_new] =
      sweeps_.try_emplace(id, Sweep{std::make_shared<const JobRecord>(record), pool});
  feeder_.add(id, entry->second.record);
  RowPool& known = entry->second.pool;
  for (uint32_t row = 1; !is_new && pool.has(row); ++row) {
    if (known.state(row) == RowPool::State::kEnded) known.set(row, pool.state(row));
  }
  for (const Record& summary : known_rows) find_or_track(folder_of(summary.key()));
  resting_.set(true);
}

Dispatcher::JobPointer Dispatcher::find_or_track(const Hash& id) {
  if (const auto found = jobs_.find(id); found != jobs_.end()) return found->second;
  Sweep* sweep = sweep_of(id);
  if (sweep == nullptr || sweep->pool.state(row_number(id)) == RowPool::State::kEnded) return nullptr;
  sweep->pool.set(row_number(id), RowPool::State::kTracked);
  sweep->next_rows.insert(row_number(id));
  JobPointer job = track(id, sweep->record);
  // The ledger has its end, and on_stored() has yet to hear of it.
  if (!job) end_row(id, std::nullopt);
  return job;
}

void Dispatcher::queue_next_rows() {
  const size_t wanted =
      std::min(2 * queue_.threads() + 2, std::max(kUsualNextRows, jobs_.size() / kJobsPerNextRow));
  std::vector<Hash> rows;
  for (auto& [id, sweep] : sweeps_) {
    sweep.pool.free_overdue(now());
    while (sweep.next_rows.size() < wanted) {
      const std::optional<uint32_t> row = sweep.pool.first_free();
      if (!row) break;
      sweep.pool.set(*row, RowPool::State::kTracked);
      sweep.next_rows.insert(*row);
      rows.push_back(row_id(id, *row));
    }
  }
  for (const Hash& row : rows) find_or_track(row);
}

void Dispatcher::end_row(const Hash& id, const std::optional<Stats>& saved) {
  Sweep* sweep = sweep_of(id);
  if (sweep == nullptr) return;
  sweep->pool.set(row_number(id), RowPool::State::kEnded);
  sweep->next_rows.erase(row_number(id));
  if (saved) sweep->pool.learn(saved->run_seconds());
  if (sweep->pool.has_ended()) end_sweep(submission_of(id));
}

void Dispatcher::end_sweep(const Hash& id) {
  doubt_batches(id);
  drop_batches([&](const Hash& /*id*/, const Batch& batch) { return batch.sweep == id; }, {});
  sweeps_.erase(id);
  feeder_.remove(id);
  for (const JobPointer& row : rows_of(id)) end(row->id);
  for (auto waiter = awaiting_end_.lower_bound(id);
       waiter != awaiting_end_.end() && submission_of(waiter->first) == id; ++waiter)
    waiter->second.set(true);
}

std::vector<Dispatcher::JobPointer> Dispatcher::rows_of(const Hash& sweep) const {
  std::vector<JobPointer> rows;
  for (auto row = jobs_.upper_bound(sweep); row != jobs_.end() && submission_of(row->first) == sweep; ++row)
    rows.push_back(row->second);
  return rows;
}

// Adds the rows that are under way to those that have ended.
void Dispatcher::describe_sweep(const Hash& id, JobStatus& status) const {
  Progress& progress = *status.mutable_progress();
  std::set<net::Peer> roots;
  std::optional<Hash> first_waiting;
  for (const JobPointer& row : rows_of(id)) {
    if (queue_.is_waiting(row->id) && !first_waiting) first_waiting = row->id;
    if (!row->root) continue;
    Stats& stats = *status.mutable_stats();
    stats.set_cpu_seconds(stats.cpu_seconds() + cpu_seconds_of_all_runs(row->root->stats()));
    if (queue_.is_waiting(row->id) || row->is_held) continue;
    status.mutable_rows()->set_running(status.rows().running() + 1);
    const Progress& reported = row->root->report.progress();
    roots.insert(row->root->node);
    progress.set_nodes_working(std::max(progress.nodes_working(), reported.nodes_working()));
    progress.set_held_bytes(progress.held_bytes() + reported.held_bytes());
  }
  for (const auto& [batch_id, batch] : batches_) {
    if (batch.sweep != id || batch.running == 0) continue;
    status.mutable_rows()->set_running(status.rows().running() + batch.running);
    roots.insert(batch.node);
  }
  progress.set_nodes_working(std::max(progress.nodes_working(), roots.size()));
  if (status.rows().running() > 0) status.set_state(RUNNING);
  if (status.state() == QUEUED && first_waiting) progress.set_jobs_ahead(queue_.place_of(*first_waiting));
}

// `order` gets the row's words. The job fails if those are lost.
Task<> Dispatcher::add_words(Job& job, RootOrder& order) {
  const std::shared_ptr<const JobRecord> record = job.record;
  if (const Row* row = pages_.find(*record, row_number(job.id))) {
    *order.mutable_arguments() = row->words();
    co_return;
  }
  std::string loss;
  try {
    const int page = page_of(record->rows(), row_number(job.id));
    const RowPage own = co_await read_page(quorum_, *record, page);
    *order.mutable_arguments() =
        own.rows(static_cast<int>(row_number(job.id) - first_row_of(record->rows(), page))).words();
    co_return;
  } catch (const StoreError& error) {
    if (error.worth_retrying()) throw;
    loss = error.what();
  }
  co_await give_up(job, loss);
  reject("{}", loss);
}

}  // namespace lazuli::store
