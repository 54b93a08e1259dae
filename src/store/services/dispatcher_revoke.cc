// How the dispatcher cancels the jobs of a revoked user. The revocation itself cancels those that exist. The
// patrol cancels those whose commits were under way, and the rest if the revocation was cut short.
#include "store/services/dispatcher.h"

namespace lazuli::store {
namespace {

Task<> tell_success(Task<> task, Future<bool> done) { done.set(co_await succeeds(std::move(task))); }

// A row that has been cancelled alone has an outcome of the same rank, which must stay.
Task<> write_if_open(Quorum& quorum, std::vector<Record> outcomes) {
  std::vector<std::string> keys;
  for (const Record& outcome : outcomes) keys.push_back(outcome.key());
  const View view = co_await quorum.read_summaries(std::move(keys));
  std::erase_if(outcomes, [&](const Record& outcome) { return view.records.contains(outcome.key()); });
  if (!outcomes.empty()) co_await quorum.write(std::move(outcomes));
}

std::string revocation_of(const JobRecord& job) {
  return fmt::format("the credential of {} was revoked", job.user());
}

}  // namespace

bool Dispatcher::seems_revoked(const Job& job) const {
  const auto found = revoked_.find(job.record->user());
  return found != revoked_.end() && is_revoked(*job.record, found->second);
}

Task<> Dispatcher::await_last_snapshots(Hash id) {
  if (!is_sweep(id)) co_return co_await await_last_snapshot(id);
  std::vector<Future<bool>> parted;
  for (const JobPointer& row : rows_of(id))
    rpc_.executor().spawn(tell_success(await_last_snapshot(row->id), parted.emplace_back(rpc_.executor())));
  for (const Future<bool>& done : parted) co_await done;
}

// The rows' own outcomes only add what their roots have last reported.
Task<> Dispatcher::cancel_sweep(Hash id, std::string reason) {
  co_await await_last_snapshots(id);
  Outcome outcome;
  outcome.set_kind(Outcome::CANCELLED);
  outcome.set_error(std::move(reason));
  std::vector<Record> records;
  for (const JobPointer& row : rows_of(id)) {
    if (!row->root) continue;
    Outcome own = outcome;
    own.set_root(row->root->lease.node_name());
    *own.mutable_stats() = row->root->stats();
    records.push_back(outcome_record(row->id, 0, own));
  }
  // A replica that is behind would otherwise read all the rows again at each patrol.
  if (!co_await settle(quorum_, id, std::move(outcome))) co_return end(id);
  if (!records.empty()) co_await succeeds(write_if_open(quorum_, std::move(records)));
}

Task<> Dispatcher::cancel(JobPointer job) {
  if (is_row(job->id)) co_return co_await cancel_sweep(submission_of(job->id), revocation_of(*job->record));
  co_await await_last_snapshot(job->id);
  Outcome outcome;
  outcome.set_kind(Outcome::CANCELLED);
  outcome.set_error(revocation_of(*job->record));
  if (job->root) *outcome.mutable_stats() = job->root->stats();
  co_await settle(quorum_, job->id, std::move(outcome));
}

// The revocation may be on this replica alone.
Task<> Dispatcher::cancel_if_revoked(Job& job) {
  // One row cancels the whole sweep.
  const auto is_before = [&](const JobPointer& row) { return row->tending && row->id < job.id; };
  if (is_row(job.id) && std::ranges::any_of(rows_of(submission_of(job.id)), is_before)) co_return;
  const UserView seen = co_await read_user(quorum_, job.record->user());
  seen.view.require_certain();
  co_await quorum_.write_back(seen.view);
  if (!job.ended && is_revoked(*job.record, seen.user)) co_await cancel(jobs_.at(job.id));
}

Task<> Dispatcher::cancel_jobs(User revocation) {
  if (!co_await merger_.catch_up() || !is_loaded_) throw_uncertain();
  std::vector<Future<bool>> cancelled;
  const auto is_covered = [&](const JobRecord& job) {
    return job.user() == revocation.name() && is_revoked(job, revocation);
  };
  const auto begin = [&](Task<> task) {
    rpc_.executor().spawn(tell_success(std::move(task), cancelled.emplace_back(rpc_.executor())));
  };
  for (const auto& [id, job] : jobs_) {
    if (!is_row(id) && is_covered(*job->record)) begin(cancel(job));
  }
  for (const auto& [id, sweep] : sweeps_) {
    if (is_covered(*sweep.record)) begin(cancel_sweep(id, revocation_of(*sweep.record)));
  }
  for (const Future<bool>& done : cancelled) {
    if (!co_await done)
      unavailable("{} is revoked, but their jobs could not all be cancelled yet", revocation.name());
  }
}

}  // namespace lazuli::store
