#include "store/services/usage_service.h"

namespace lazuli::store {
namespace {

constexpr size_t kJobsBetweenPauses = 256;
constexpr Duration kPause = 100us;

JobStatus public_part(const JobStatus& status) {
  JobStatus part;
  part.set_user(status.user());
  part.set_state(status.state());
  part.set_submitted_unix_ms(status.submitted_unix_ms());
  part.mutable_stats()->set_run_seconds(status.stats().run_seconds());
  part.mutable_stats()->set_cpu_seconds(cpu_seconds_of_all_runs(status.stats()));
  part.mutable_progress()->set_nodes_working(status.progress().nodes_working());
  part.mutable_progress()->set_held_bytes(status.progress().held_bytes());
  return part;
}

}  // namespace

Task<Reply> UsageService::answer(const net::Identity& identity, const GetUsage& request) {
  Reply reply;
  reply.set_incomplete(!co_await merger_.catch_up());
  co_await index_.update();
  std::map<std::string, Usage::Account> users;
  if (request.jobs() == GetUsage::ALL) users = index_.users();
  std::vector<Hash> unfinished;
  index_.visit_before(JobIndex::kAfterAll, [&](const JobIndex::Place& place, const JobIndex::Entry& job) {
    if (!job.final_state()) {
      unfinished.push_back(place.second);
    } else if (request.jobs() == GetUsage::ALL) {
      Usage::Account& account = users[*job.user];
      account.set_jobs(account.jobs() + 1);
      account.set_cpu_seconds(account.cpu_seconds() + job.cpu_seconds);
    }
    return true;
  });
  std::erase_if(users, [](const auto& user) { return user.second.jobs() == 0; });
  reply.mutable_usage()->mutable_users()->insert(users.begin(), users.end());
  for (size_t done = 0; done < unfinished.size();) {
    count(unfinished[done], identity, *reply.mutable_usage());
    if (++done % kJobsBetweenPauses == 0) co_await executor_.sleep(kPause);
  }
  co_return reply;
}

void UsageService::count(const Hash& id, const net::Identity& identity, Usage& usage) {
  View held;
  for (Record& record : ledger_.get_together({key_of(Kind::kJob, id), key_of(Kind::kLease, id),
                                              key_of(Kind::kOutcome, id), key_of(Kind::kTombstone, id)}))
    held.add(std::move(record));
  const bool is_deleted = held.find(Kind::kTombstone, id) != nullptr;
  const auto job = held.get<JobRecord>(is_deleted ? Kind::kTombstone : Kind::kJob, id);
  // An upload's tombstone names no user.
  if (!job || job->user().empty()) return;
  Usage::Account& account = (*usage.mutable_users())[job->user()];
  account.set_jobs(account.jobs() + 1);
  account.set_cpu_seconds(account.cpu_seconds() + job->cpu_seconds());
  if (is_deleted) return;
  const JobStatus status =
      jobs_.status_of(id, *job, held.get<Lease>(Kind::kLease, id), outcome_in(held.find(Kind::kOutcome, id)));
  account.set_cpu_seconds(account.cpu_seconds() + cpu_seconds_of_all_runs(status.stats()));
  if (is_finished(status.state())) return;
  JobStatus& shown = *usage.add_unfinished() = public_part(status);
  if (!may_see(identity, *job)) return;
  shown.set_id(status.id());
  shown.set_main_file(status.main_file());
}

}  // namespace lazuli::store
