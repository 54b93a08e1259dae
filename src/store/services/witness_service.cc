#include "store/services/witness_service.h"

#include <spdlog/spdlog.h>

#include "store/services/user_records.h"
#include "store/testimonies.h"

namespace lazuli::store {
namespace {

constexpr uint64_t kMaxCopiedBytes = 4 * kChunkBytes;
constexpr size_t kSpareWitnesses = 3;
constexpr Duration kPatience = 1s;
// A sound third replica is seldom further behind.
constexpr Duration kUsualLag = 20ms;

// Without its result, the job makes it again: see Note [Taking back].
std::vector<std::string> bulky_keys(const JobRecord& job, const Manifest& result) {
  std::vector<std::string> keys;
  for (const Manifest* manifest : {&result, &job.input()}) {
    if (manifest->size_bytes() > kMaxCopiedBytes) continue;
    for (const std::string& hash : manifest->chunks())
      keys.push_back(key_of(Kind::kChunk, Hash::from_bytes(manifest->folder()), hash));
  }
  if (job.program().empty()) keys.push_back(key_of(Kind::kProgram, Hash::from_bytes(job.input().folder())));
  return keys;
}

// A testimony may be just what the replicas wait for.
void require_all_that_replicas_hold(View view) {
  for (Standing& answer : view.answers) answer.set_merged(answer.merged() || answer.awaits_nodes());
  view.require_certain();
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

// A tombstone may land at any time: see Note [Announcing]. Returns whether it can take no other job.
Task<bool> announce_deletion(Quorum& quorum, const Testimony& testimony) {
  const Hash job = Hash::from_bytes(testimony.subject());
  co_await quorum.write(announcement(job));
  const View view = co_await quorum.read({key_of(Kind::kJob, job)});
  require_all_that_replicas_hold(view);
  co_return !has_later_job(view, testimony);
}

}  // namespace

// One that counts as up may be silent, or have no room for the record or for its chunks.
Task<bool> WitnessService::is_on_all(std::string key) {
  for (bool has_waited = false; !quorum_.lacks_third(); has_waited = true) {
    const View view = co_await quorum_.read_from_all({key});
    if (view.held.size() < kReplicas || view.has_full_disk()) break;
    if (view.records.contains(key) && holders_of(view.records.at(key), view) == kReplicas) co_return true;
    if (has_waited) break;
    co_await rpc_.executor().sleep(kUsualLag);
  }
  co_return false;
}

Task<Reply> WitnessService::copy_of(Hash job) {
  Reply reply;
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

Task<> WitnessService::tell(std::vector<net::Peer> nodes, Request request) {
  std::vector<Future<Reply>> calls;
  calls.reserve(nodes.size());
  for (const net::Peer& node : nodes) calls.push_back(rpc_.call(node, request, kPatience));
  for (const Future<Reply>& call : calls) co_await call;
}

Task<> WitnessService::tell_deletion(std::vector<Record> tombstones, const JobView& seen) {
  Task<> telling = tell_unless_on_all(std::move(tombstones), seen);
  // Otherwise it is unlikely that a node has a copy of the job, and the client need not wait.
  if (quorum_.lacks_third() || seen.view.has_full_disk()) co_return co_await telling;
  rpc_.executor().spawn(std::move(telling));
}

Task<> WitnessService::tell_unless_on_all(std::vector<Record> tombstones, JobView seen) {
  try {
    if (co_await is_on_all(tombstones.front().key())) co_return;
  } catch (const StoreError& error) {
    spdlog::debug("{}", error.what());
  }
  const Hash job = folder_of(tombstones.front().key());
  Request request;
  request.mutable_keep()->set_subject(bytes_of(job));
  request.mutable_keep()->mutable_records()->Assign(tombstones.begin(), tombstones.end());
  // It may be on its way from one replica's list to another's.
  if (seen.lease) rpc_.notify(net::Peer::from_bytes(seen.lease->node()), request);
  std::vector<net::Peer> nodes;
  for (uint64_t turn = job.prefix() / 2; const auto& [node, state] : roster_.nodes()) {
    // After an earlier try, nothing says which was the root.
    if (turn++ % roster_.nodes().size() < kSpareWitnesses || !seen.outcome ||
        state.name() == seen.outcome->root())
      nodes.push_back(node);
  }
  co_await tell(std::move(nodes), std::move(request));
}

Task<> WitnessService::tell_change(const User& user) {
  Request request;
  const Record& end = *request.mutable_keep()->add_records() = user_record(user);
  request.mutable_keep()->set_subject(end.checksum());
  std::vector<net::Peer> nodes;
  for (const auto& [node, state] : roster_.nodes()) nodes.push_back(node);
  return tell(std::move(nodes), std::move(request));
}

Task<Reply> WitnessService::hear(const Testimony& testimony) {
  for (const Record& record : testimony.records()) {
    if (!is_key(record.key())) refuse("a record is malformed");
  }
  return begins_with(testimony, Kind::kUser) ? hear_of_credential(testimony.records(0))
                                             : hear_of_job(testimony);
}

// After a restore, the user may have been given a new credential with a lower serial.
Task<Reply> WitnessService::hear_of_credential(const Record& end) {
  const auto later = decode<User>(end.value());
  const UserView seen = co_await read_user(quorum_, later.name());
  for (const uint64_t ended : later.ended_serials()) {
    // Nobody holds the next serial, and every later credential has a higher one.
    if (seen.user.revoked() || (seen.user.serial() != ended && seen.user.serial() != ended + 1)) continue;
    User user = seen.user;
    user.set_serial(ended + 1);
    user.set_revoked(later.revoked() || later.last_revocation() > ended);
    co_await quorum_.write(user_record(user));
  }
  require_all_that_replicas_hold(seen.view);
  co_return Reply();
}

Task<Reply> WitnessService::hear_of_job(const Testimony& testimony) {
  const Hash job = Hash::from_bytes(testimony.subject());
  const bool is_deletion = begins_with(testimony, Kind::kTombstone);
  std::set<std::string> keys{key_of(Kind::kJob, job), key_of(Kind::kOutcome, job),
                             key_of(Kind::kTombstone, job)};
  std::set<std::string> bulky;
  for (const Record& record : testimony.records())
    (is_bulky(kind_of(record.key())) ? bulky : keys).insert(record.key());
  const View view = co_await quorum_.read_from_all({keys.begin(), keys.end()});
  Reply reply;
  if (const Record* grave = view.find(Kind::kTombstone, job); grave != nullptr && !is_deletion) {
    *reply.add_records() = *grave;
    co_return reply;
  }
  if (!testimony.records().empty() && has_later_job(view, testimony)) co_return reply;
  const bool is_lost = view.find(is_deletion ? Kind::kTombstone : Kind::kOutcome, job) == nullptr;
  if (is_lost) require_all_that_replicas_hold(view);
  if (is_lost && !is_deletion) {
    loss_alarm_.raise();
    reply.set_results_may_be_lost(true);
  }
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
    if (record.key() == key_of(Kind::kTombstone, job)) {
      if (!co_await announce_deletion(quorum_, testimony)) co_return Reply();
    }
    co_await quorum_.write(record);
  }
  if (!reply.more() && !bulky.empty()) reply.set_more(!co_await all_hold(quorum_, bulky));
  co_return reply;
}

}  // namespace lazuli::store
