#include "store/services/lost_jobs.h"

#include "store/repeats.h"

namespace lazuli::store {

Task<> clear_for_new_job(Quorum& quorum, const Epoch& epoch, std::string user, const Commit& commit,
                         const JobView& seen) {
  const Hash id = job_id(user, commit);
  const bool is_other_work = commit.is_origin_given() && origin_of(user, commit) != commit.origin();
  // No root outlives its epoch, so the alarm that began this one does not count.
  if (is_other_work && seen.view.loss_alarm() >= next_alarm(epoch.loss_alarm())) {
    refuse(
        "job {} may have been lost with two replicas' disks, and its data or modules have changed since: "
        "submit it with another --id",
        id.hex());
  }
  if (!seen.outcome || (seen.outcome->kind() == Outcome::SAVED && !is_other_work)) co_return;
  // See Note [Taking back]. This try has proposed nothing, so a failure must not be "unknown".
  const uint64_t round = round_of(*seen.view.find(Kind::kOutcome, id)) + 1;
  if (!co_await succeeds(quorum.write(outcome_record(id, round, {}))))
    unavailable("a majority of the replicas is unreachable");
}

}  // namespace lazuli::store
