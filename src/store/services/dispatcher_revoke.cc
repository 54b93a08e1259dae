// How the dispatcher cancels the jobs of a revoked user. The revocation itself cancels those that exist. The
// patrol cancels those whose commits were under way, and the rest if the revocation was cut short.
#include "store/services/dispatcher.h"

namespace lazuli::store {
namespace {

Task<> tell_success(Task<> task, Future<bool> done) { done.set(co_await succeeds(std::move(task))); }

}  // namespace

bool Dispatcher::seems_revoked(const Job& job) const {
  const auto found = revoked_.find(job.record.user());
  return found != revoked_.end() && is_revoked(job.record, found->second);
}

Task<> Dispatcher::cancel(JobPointer job) {
  co_await await_last_snapshot(job->id);
  Outcome outcome;
  outcome.set_kind(Outcome::CANCELLED);
  outcome.set_error(fmt::format("the credential of {} was revoked", job->record.user()));
  if (job->root) *outcome.mutable_stats() = job->root->stats();
  co_await settle(quorum_, job->id, std::move(outcome));
}

// The revocation may be on this replica alone.
Task<> Dispatcher::cancel_if_revoked(Job& job) {
  const UserView seen = co_await read_user(quorum_, job.record.user());
  seen.view.require_certain();
  co_await quorum_.write_back(seen.view);
  if (!job.ended && is_revoked(job.record, seen.user)) co_await cancel(jobs_.at(job.id));
}

Task<> Dispatcher::cancel_jobs(User revocation) {
  if (!co_await merger_.catch_up() || !is_loaded_) throw_uncertain();
  std::vector<Future<bool>> cancelled;
  for (const auto& [id, job] : jobs_) {
    if (job->record.user() == revocation.name() && is_revoked(job->record, revocation))
      rpc_.executor().spawn(tell_success(cancel(job), cancelled.emplace_back(rpc_.executor())));
  }
  for (const Future<bool>& done : cancelled) {
    if (!co_await done)
      unavailable("{} is revoked, but their jobs could not all be cancelled yet", revocation.name());
  }
}

}  // namespace lazuli::store
