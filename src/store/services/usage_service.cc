#include "store/services/usage_service.h"

namespace lazuli::store {
namespace {

constexpr size_t kPageRecords = 1024;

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
  const Kind kind = request.jobs() == GetUsage::DELETED ? Kind::kTombstone : Kind::kJob;
  const std::vector<Record> summaries = ledger_.scan(prefix_of(kind), request.after(), kPageRecords);
  reply.set_more(summaries.size() == kPageRecords);
  for (const Record& summary : summaries) {
    reply.set_next_page(summary.key());
    if (request.jobs() != GetUsage::UNFINISHED || !ledger_.has(Kind::kOutcome, folder_of(summary.key())))
      count(summary.key(), identity, *reply.mutable_usage());
  }
  co_return reply;
}

void UsageService::count(const std::string& key, const net::Identity& identity, Usage& usage) {
  const auto job = ledger_.get_as<JobRecord>(key);
  // An upload's tombstone names no user.
  if (!job || job->user().empty()) return;
  Usage::Account& account = (*usage.mutable_users())[job->user()];
  account.set_jobs(account.jobs() + 1);
  account.set_cpu_seconds(account.cpu_seconds() + job->cpu_seconds());
  if (kind_of(key) == Kind::kTombstone) return;
  const Hash id = folder_of(key);
  const JobStatus status = jobs_.status_of(id, *job, ledger_.get_as<Lease>(key_of(Kind::kLease, id)),
                                           ledger_.get_as<Outcome>(key_of(Kind::kOutcome, id)));
  account.set_cpu_seconds(account.cpu_seconds() + cpu_seconds_of_all_runs(status.stats()));
  if (is_finished(status.state())) return;
  JobStatus& shown = *usage.add_unfinished() = public_part(status);
  if (!may_see(identity, *job)) return;
  shown.set_id(status.id());
  shown.set_main_file(status.main_file());
}

}  // namespace lazuli::store
