#include "store/services/witness_service.h"

#include "store/chunks.h"

namespace lazuli::store {
namespace {

constexpr uint64_t kMaxCopiedBytes = 4 * kChunkBytes;
// A sound third replica is seldom further behind.
constexpr Duration kUsualLag = 20ms;

// Without its result, the job makes it again: see Note [Taking back].
std::vector<std::string> bulky_keys(const JobRecord& job, const Manifest& result) {
  std::vector<std::string> keys;
  for (const Manifest* manifest : {&result, &job.input()}) {
    if (stored_bytes_of(*manifest) > kMaxCopiedBytes) continue;
    for (const std::string& hash : all_chunks(*manifest))
      keys.push_back(key_of(Kind::kChunk, Hash::from_bytes(manifest->folder()), hash));
  }
  if (job.program().empty()) keys.push_back(key_of(Kind::kProgram, Hash::from_bytes(job.input().folder())));
  return keys;
}

// One that is behind gets a job's outcome before the rest. Call it only if all three have just answered.
Task<bool> all_hold(Quorum& quorum, std::set<std::string> keys) {
  Request request;
  request.mutable_read()->mutable_keys()->Assign(keys.begin(), keys.end());
  request.mutable_read()->set_wants_summaries(true);
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    const Reply reply = co_await quorum.call(replica, request);
    if (reply.records_size() != std::ssize(keys)) co_return false;
  }
  co_return true;
}

size_t holders_of(const Record& record, const View& view) {
  return std::ranges::count_if(view.held, [&](const std::vector<Record>& held) {
    return std::ranges::any_of(
        held, [&](const Record& own) { return own.key() == record.key() && !supersedes(record, own); });
  });
}

bool has_later_job(const View& view, const Testimony& testimony) {
  const auto present = view.get<JobRecord>(Kind::kJob, Hash::from_bytes(testimony.subject()));
  return present && !std::ranges::equal(present->witnesses(), testimony.witnesses());
}

}  // namespace

// One that counts as up may be silent, or have no room for the record or for its chunks.
Task<bool> WitnessService::is_on_all(std::string key) {
  for (bool has_waited = false; !quorum_.lacks_third(); has_waited = true) {
    const View view = co_await quorum_.read_from_all({key});
    if (view.held.size() < kReplicas || view.has_full_disk()) break;
    if (view.records.contains(key) && holders_of(view.records.at(key), view) == kReplicas) co_return true;
    if (has_waited) break;
    co_await executor_.sleep(kUsualLag);
  }
  co_return false;
}

Task<Reply> WitnessService::copy_of(Hash job) {
  Reply reply;
  reply.mutable_standing()->set_loss_alarm(ledger_.note().loss_alarm());
  // There may be a million, and one that is lost runs again.
  if (is_row(job)) co_return reply;
  const bool is_outcome_on_all = co_await is_on_all(key_of(Kind::kOutcome, job));
  const JobView seen = co_await read_job(quorum_, job);
  if (!seen.job || !seen.outcome) co_return reply;
  const std::vector<std::string> parts = bulky_keys(*seen.job, seen.outcome->result());
  std::set<std::string> rest(parts.begin(), parts.end());
  rest.insert(key_of(Kind::kJob, job));
  if (is_outcome_on_all && co_await all_hold(quorum_, rest)) co_return reply;
  // They are given back in this order, so that the job does not run again.
  for (const std::string& key : parts) {
    if (std::optional<Record> record = ledger_.get(key)) {
      *reply.add_records() = std::move(*record);
      continue;
    }
    // This may be the replica that is full.
    View view = co_await quorum_.read({key});
    if (view.records.contains(key)) *reply.add_records() = std::move(view.records.at(key));
  }
  for (const Kind kind : {Kind::kOutcome, Kind::kJob}) *reply.add_records() = *seen.view.find(kind, job);
  co_return reply;
}

Task<Reply> WitnessService::hear(const Testimony& testimony) {
  for (const Record& record : testimony.records()) {
    if (!is_key(record.key())) refuse("a record is malformed");
  }
  const Hash job = Hash::from_bytes(testimony.subject());
  std::set<std::string> keys{key_of(Kind::kJob, job), key_of(Kind::kOutcome, job), tombstone_key(job),
                             key_of(Kind::kOutcome, submission_of(job))};
  std::set<std::string> bulky;
  for (const Record& record : testimony.records())
    (is_bulky(kind_of(record.key())) ? bulky : keys).insert(record.key());
  const View view = co_await quorum_.read_from_all({keys.begin(), keys.end()});
  Reply reply;
  if (view.records.contains(tombstone_key(job))) co_return reply;
  if (!testimony.records().empty() && has_later_job(view, testimony)) co_return reply;
  if (view.find(Kind::kOutcome, job) == nullptr && view.find(Kind::kOutcome, submission_of(job)) == nullptr) {
    view.require_certain();
    // An alarm that came after the outcome has told of its loss, and may have been accepted since.
    if (!testimony.has_loss_alarm() || view.loss_alarm() < next_alarm(testimony.loss_alarm()))
      loss_alarm_.raise();
    reply.set_results_may_be_lost(true);
  }
  reply.mutable_standing()->set_loss_alarm(std::max(view.loss_alarm(), ledger_.note().loss_alarm()));
  View parts;
  if (!bulky.empty()) parts = co_await quorum_.read_summaries({bulky.begin(), bulky.end()});
  reply.set_more(!bulky.empty() && view.has_full_disk());
  for (const Record& record : testimony.records()) {
    if (bulky.contains(record.key())) {
      if (parts.records.contains(record.key())) continue;
    } else {
      const size_t holders = holders_of(record, view);
      if (holders < kReplicas) reply.set_more(true);
      if (holders > 0) continue;
    }
    if (!is_intact(record)) {
      reply.set_more(true);
      reply.add_wanted(record.key());
      break;
    }
    co_await quorum_.write(record);
  }
  if (!reply.more() && !bulky.empty()) reply.set_more(!co_await all_hold(quorum_, bulky));
  co_return reply;
}

}  // namespace lazuli::store
