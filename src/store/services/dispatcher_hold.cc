// How the dispatcher holds a job. A held job stays in the queue, and its turn never comes. If it has a root,
// that attempt is over, as when a job runs short of memory. So a release starts it from its last snapshot.
// The turn of a job that lacks a feed does not come either, but it keeps any root that a peer has given it.
#include <spdlog/spdlog.h>

#include "store/services/dispatcher.h"

namespace lazuli::store {

void Dispatcher::on_hold(const Hash& id) {
  close_batch_with(id);
  if (const JobPointer job = find_or_track(id)) follow_hold(*job);
  if (is_sweep(id)) {
    for (const JobPointer& row : rows_of(id)) follow_hold(*row);
    doubt_batches(id);
  }
  resting_.set(true);
}

void Dispatcher::follow_hold(Job& job) {
  try {
    job.is_held = ledger_.is_held(job.id);
    // Rows that are held one by one must not keep the others out of the queue.
    if (Sweep* sweep = sweep_of(job.id); sweep != nullptr && ledger_.has(Kind::kHold, job.id))
      sweep->next_rows.erase(row_number(job.id));
  } catch (const StoreError& error) {
    // As in track(). The patrol loads it again.
    spdlog::warn("job {}: {}", job.id.hex(), error.what());
    has_unstored_ends_ = true;
  }
  queue_.set_held(job.id, job.is_held || feeder_.awaited_by(job.id) != nullptr);
  set_aside(job);
}

Task<bool> Dispatcher::feeds_another(Hash id) {
  try {
    if (!co_await merger_.catch_up() || !is_loaded_) throw_uncertain();
    co_return co_await feeder_.is_needed(id);
  } catch (const StoreError& error) {
    unavailable("job {} {}: {}", id.hex(), kMustStayMessage, error.what());
  }
}

void Dispatcher::set_aside(Job& job) {
  if (job.is_held && job.root && !job.root->lease.is_over() && !std::exchange(job.is_reading_hold, true))
    rpc_.executor().spawn(set_aside_if_held(jobs_.at(job.id)));
}

// See Note [Final steps]. The time that it has run counts against its limit, and it keeps what it has learnt.
Task<> Dispatcher::set_aside_if_held(JobPointer job) {
  const uint64_t attempt = job->root.value().lease.attempt();
  bool is_held = false;
  try {
    const View view =
        co_await quorum_.read({key_of(Kind::kHold, job->id), key_of(Kind::kHold, submission_of(job->id))});
    if (means_held(hold_rank_in(view, job->id))) co_await quorum_.write_back(view);
    is_held = means_held(hold_rank_in(view, job->id));
  } catch (const StoreError& error) {
    spdlog::debug("job {}: {}", job->id.hex(), error.what());
  }
  job->is_reading_hold = false;
  const Root& root = job->root.value();
  if (!is_held || !job->is_held || job->ended || root.lease.attempt() != attempt || root.lease.is_over())
    co_return;
  take_back(*job, root.renewed_lease());
}

void Dispatcher::take_back(Job& job, Lease lease) {
  lease.set_is_over(true);
  lease.set_was_held(true);
  stop(job.root.value().node, job.id, lease.attempt());
  adopt(job, lease);
  store_lease(job, lease);
}

bool Dispatcher::holds_rows_singly(const Hash& sweep, uint32_t unended_rows) const {
  return unended_rows > 0 && std::ranges::count(rows_of(sweep), true, &Job::is_held) == unended_rows;
}

}  // namespace lazuli::store
