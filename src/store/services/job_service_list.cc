// How the job service lists jobs.
#include "base/bytes.h"
#include "store/services/job_service.h"

namespace lazuli::store {
namespace {

constexpr size_t kListPageJobs = 256;
constexpr size_t kListPageBytes = size_t{4} << 20;

bool is_by_name(const Page& page) { return !page.key().empty() || !page.id_prefix().empty(); }

bool wants(const Page& page, JobState state) {
  return page.states().empty() || std::ranges::count(page.states(), state) > 0;
}

std::optional<Outcome> brief_outcome_in(const Record* record) {
  if (record == nullptr || outcome_kind(*record) == Outcome::NONE) return std::nullopt;
  auto brief = decode<BriefOutcome>(record->value());
  Outcome outcome;
  outcome.set_kind(brief.kind());
  outcome.mutable_result()->Swap(brief.mutable_result());
  outcome.set_error(brief.error());
  outcome.mutable_stats()->set_run_seconds(brief.stats().run_seconds());
  outcome.set_root(brief.root());
  return outcome;
}

// What the next page has in `after`.
std::string cursor_at(const JobIndex::Place& place) {
  ByteWriter out;
  out.word(place.first);
  out.hash(place.second);
  return std::string(out.view());
}

JobIndex::Place place_after(const Page& page) {
  if (page.after().empty()) return JobIndex::kAfterAll;
  ByteReader in(page.after());
  const uint64_t unix_ms = in.word();
  return {unix_ms, in.hash()};
}

}  // namespace

// In the order of their ids.
Task<std::vector<Hash>> JobService::find_named(const net::Identity& identity, const Page& page,
                                               Reply& reply) {
  std::vector<Hash> ids;
  const Hash after = place_after(page).second;
  if (page.key().empty()) {
    for (const Record& summary :
         ledger_.scan(prefix_of(Kind::kJob) + page.id_prefix(), key_of(Kind::kJob, after), kListPageJobs))
      ids.push_back(folder_of(summary.key()));
    reply.set_more(ids.size() == kListPageJobs);
    co_return ids;
  }
  co_await index_.update();
  for (const Record& summary : co_await index_.keys().find(identity, page.key())) {
    const Hash id = folder_of(summary.key());
    if (kind_of(summary.key()) == Kind::kJob) {
      if (id > after) ids.push_back(id);
    } else if (const auto deleted = ledger_.get_as<JobRecord>(summary.key());
               deleted && may_see(identity, *deleted)) {
      reply.add_users_of_deleted(deleted->user());
      reply.add_ids_of_deleted(bytes_of(id));
    }
  }
  reply.set_has_forgotten_keys(index_.keys().has_forgotten_keys(identity));
  std::ranges::sort(ids);
  co_return ids;
}

// It may keep an unfinished job whose state is not wanted.
std::vector<Hash> JobService::find_newest(const net::Identity& identity, const Page& page,
                                          Reply& reply) const {
  const size_t most =
      page.most_jobs() == 0 ? kListPageJobs : std::min<size_t>(page.most_jobs(), kListPageJobs);
  std::vector<Hash> ids;
  index_.visit_before(place_after(page), [&](const JobIndex::Place& place, const JobIndex::Entry& job) {
    if ((!identity.is_member() && *job.user != identity.user) ||
        (page.has_user() && *job.user != page.user()) || (page.has_label() && job.label != page.label()))
      return true;
    const std::optional<JobState> state = job.final_state();
    if (state ? wants(page, *state)
              : wants(page, QUEUED) || (wants(page, HELD) && is_held(place.second)) ||
                    (wants(page, RUNNING) && !dispatcher_.is_waiting(place.second)))
      ids.push_back(place.second);
    return ids.size() < most;
  });
  reply.set_more(ids.size() == most);
  return ids;
}

Task<Reply> JobService::list(const net::Identity& identity, const Page& page) {
  Reply reply;
  // The page must be made in the life that has caught up.
  reply.set_incomplete(!co_await merger_.catch_up());
  const uint64_t life = ledger_.life();
  std::vector<Hash> ids;
  if (is_by_name(page)) ids = co_await find_named(identity, page, reply);
  if (!is_by_name(page) || std::ranges::any_of(ids, is_sweep)) co_await index_.update();
  if (life != ledger_.life()) unavailable("a replica's disk is damaged");
  if (!is_by_name(page)) ids = find_newest(identity, page, reply);

  std::vector<Record> unshared;
  size_t bytes = 0;
  for (const Hash& id : ids) {
    if (bytes >= kListPageBytes) {
      reply.set_more(true);
      break;
    }
    reply.set_next_page(cursor_at({is_by_name(page) ? 0 : index_.find(id)->submitted_unix_ms, id}));
    const auto job = ledger_.get_as<JobRecord>(key_of(Kind::kJob, id));
    if (!job || !may_see(identity, *job)) continue;
    const std::optional<Record> stored = ledger_.get(key_of(Kind::kOutcome, id));
    const std::optional<Outcome> outcome =
        (page.is_brief() ? brief_outcome_in : outcome_in)(stored ? &*stored : nullptr);
    const auto lease = outcome ? std::nullopt : ledger_.get_as<Lease>(key_of(Kind::kLease, id));
    // Those reads may have met its deletion.
    if (ledger_.has(Kind::kTombstone, id)) continue;
    if (stored && !ledger_.is_shared(stored->key())) unshared.push_back(*stored);
    JobStatus& status = *reply.add_jobs() = status_of(id, *job, lease, outcome);
    status.mutable_stats()->clear_log();
    status.mutable_stats()->clear_profile();
    bytes += status.ByteSizeLong();
  }
  if (!unshared.empty()) co_await share_outcomes(reply, std::move(unshared));
  co_await share_ends_of_sweeps(reply);
  if (reply.incomplete()) co_await drop_uncertain(reply);
  const auto unwanted = std::ranges::remove_if(
      *reply.mutable_jobs(), [&](const JobStatus& job) { return !wants(page, job.state()); });
  reply.mutable_jobs()->erase(unwanted.begin(), unwanted.end());
  co_return reply;
}

// Where full disks have no room for one, its job is shown as a look-up would, or else is left out.
Task<> JobService::share_outcomes(Reply& page, std::vector<Record> unshared) {
  if (co_await succeeds(quorum_.write(unshared))) co_return;
  for (const Record& outcome : unshared) {
    const Hash id = folder_of(outcome.key());
    JobView seen = co_await read_job(quorum_, id);
    const bool is_safe = co_await succeeds(write_back(quorum_, id, seen));
    if (!is_safe && !seen.view.has_full_disk()) unavailable("a majority of the replicas is unreachable");
    auto& jobs = *page.mutable_jobs();
    const auto listed = std::ranges::find(jobs, id.view(), &JobStatus::id);
    if (is_safe && seen.job && seen.view.certain(seen.job->witnesses())) {
      *listed = status_of(id, *seen.job, seen.lease, seen.outcome);
      listed->mutable_stats()->clear_log();
    } else {
      jobs.erase(listed);
      if (!seen.deleted) page.set_incomplete(true);
    }
  }
}

// Likewise for the outcomes of their rows.
Task<> JobService::share_ends_of_sweeps(Reply& page) {
  auto& jobs = *page.mutable_jobs();
  for (auto listed = jobs.begin(); listed != jobs.end();) {
    const Hash id = Hash::from_bytes(listed->id());
    try {
      if (is_sweep(id) && is_finished(listed->state()) && !co_await succeeds(share_rows(id))) {
        const auto sweep = ledger_.get_as<JobRecord>(key_of(Kind::kJob, id));
        if (!sweep) throw_uncertain();
        // An outcome of its own has ended it, whatever becomes of its rows'.
        const bool is_ended_whole =
            ledger_.has_ended(id) && state_of(ledger_.outcome_of(id)) == listed->state();
        if (!is_ended_whole && co_await has_open_row(quorum_, id, *sweep)) {
          if (ledger_.has_ended(id)) throw_uncertain();
          listed->set_state(RUNNING);
        }
      }
      ++listed;
    } catch (const StoreError&) {
      listed = jobs.erase(listed);
      page.set_incomplete(true);
    }
  }
}

Task<> JobService::drop_uncertain(Reply& page) {
  std::vector<std::string> tombstones;
  for (const JobStatus& job : page.jobs())
    tombstones.push_back(key_of(Kind::kTombstone, Hash::from_bytes(job.id())));
  View view = co_await quorum_.read(std::move(tombstones));
  // A list also denies outcomes.
  for (Standing& answer : view.answers) answer.clear_is_heir();
  const auto dropped = std::ranges::remove_if(*page.mutable_jobs(), [&](const JobStatus& status) {
    const Hash id = Hash::from_bytes(status.id());
    const auto job = ledger_.get_as<JobRecord>(key_of(Kind::kJob, id));
    return !job || view.find(Kind::kTombstone, id) != nullptr || !may_show(view, *job);
  });
  page.mutable_jobs()->erase(dropped.begin(), dropped.end());
}

}  // namespace lazuli::store
