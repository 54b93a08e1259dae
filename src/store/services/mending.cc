#include "store/services/mending.h"

#include <spdlog/spdlog.h>

#include "store/chunks.h"

namespace lazuli::store {
namespace {

constexpr Duration kSlice = 5s;

std::vector<std::string> keys_of(const Manifest& manifest, const Hash& folder) {
  std::set<std::string> keys;
  for (const std::string& hash : all_chunks(manifest)) keys.insert(key_of(Kind::kChunk, folder, hash));
  return {keys.begin(), keys.end()};
}

bool is_for_lost_parts(const Outcome& outcome) {
  return outcome.kind() == Outcome::CLUSTER_FAILURE &&
         (outcome.error().find(kLostInputMessage) != std::string::npos ||
          outcome.error().find(kLostProgramMessage) != std::string::npos);
}

}  // namespace

Task<bool> has_lost_chunks(Quorum& quorum, const Manifest& manifest) {
  if (manifest.chunks().empty() && manifest.written().pages().chunks().empty()) co_return false;
  const std::vector<std::string> keys = keys_of(manifest, Hash::from_bytes(manifest.folder()));
  const View view = co_await quorum.read_summaries(keys);
  if (view.records.size() == keys.size()) co_return false;
  view.require_certain();
  co_return true;
}

Task<Mended> mend_chunks(Quorum& quorum, const Manifest& manifest, Hash folder, Hash spare) {
  const std::string prefix = key_of(Kind::kChunk, folder);
  std::vector<std::string> keys = keys_of(manifest, folder);
  if (keys.empty()) co_return Mended::kWhole;
  const View view = co_await quorum.read_summaries(keys);
  std::map<std::string, size_t> copies;
  for (const std::vector<Record>& held : view.held) {
    for (const Record& summary : held) ++copies[summary.key()];
  }
  std::erase_if(keys, [&](const std::string& key) { return copies[key] >= kMajority; });
  if (keys.empty()) co_return Mended::kWhole;
  const Time end = quorum.now() + kSlice;
  for (; !keys.empty() && quorum.now() < end; keys.pop_back()) {
    std::optional<Record> chunk = co_await quorum.fetch(keys.back());
    if (!chunk) chunk = co_await quorum.fetch(key_of(Kind::kChunk, spare, keys.back().substr(prefix.size())));
    if (!chunk) co_return Mended::kLost;
    co_await quorum.write(chunk_record(folder, std::move(*chunk->mutable_value())));
  }
  // A write into a deleted folder succeeds, and stores nothing.
  if (co_await has_tombstone(quorum, folder)) co_return Mended::kLost;
  co_return keys.empty() ? Mended::kWhole : Mended::kPartly;
}

bool has_failed_for_lost_parts(const JobView& seen) {
  return seen.outcome && is_for_lost_parts(*seen.outcome);
}

Task<Mended> take_back_failed_rows(Ledger& ledger, Quorum& quorum, Hash sweep) {
  const Time end = quorum.now() + kSlice;
  for (const Record& summary : ledger.scan(prefix_with_rows(Kind::kOutcome, sweep))) {
    if (outcome_kind(summary) != Outcome::CLUSTER_FAILURE ||
        !is_for_lost_parts(ledger.get_as<Outcome>(summary.key()).value_or(Outcome())))
      continue;
    const Hash row = folder_of(summary.key());
    const JobView seen = co_await read_job(quorum, row);
    if (!seen.job || !has_failed_for_lost_parts(seen)) continue;
    // All rows need the same parts, so if one cannot run, none can.
    if (!co_await take_back(quorum, row, seen)) break;
    if (quorum.now() >= end) co_return Mended::kPartly;
  }
  co_return Mended::kWhole;
}

Task<bool> take_back_lost_result(Quorum& quorum, Hash id, const JobView& seen) {
  if (!co_await has_lost_chunks(quorum, seen.outcome.value().result())) co_return false;
  co_return co_await take_back(quorum, id, seen);
}

Task<bool> take_back(Quorum& quorum, Hash id, const JobView& seen) {
  const JobRecord& job = seen.job.value();
  const Outcome& outcome = seen.outcome.value();
  if (co_await has_lost_chunks(quorum, with_pages(job.input(), job.rows()))) co_return false;
  if (job.program().empty()) {
    if (!co_await quorum.fetch(key_of(Kind::kProgram, Hash::from_bytes(job.input().folder()))))
      co_return false;
  }
  for (const DataVersion& data : job.data()) {
    const std::optional<Record> listed =
        co_await quorum.fetch(key_of(Kind::kChunk, Hash::from_bytes(data.folder()), data.hash()));
    if (!listed) co_return false;
    auto manifest = decode<Manifest>(listed->value());
    manifest.set_folder(data.folder());
    if (co_await has_lost_chunks(quorum, manifest)) co_return false;
  }
  if (co_await has_tombstone(quorum, id)) co_return false;
  // It would have that outcome, and not run.
  if (is_row(id) && seen.view.find(Kind::kOutcome, submission_of(id)) != nullptr) co_return false;

  // The job has its limits anew.
  if (seen.lease) {
    Lease lease;
    lease.set_attempt(seen.lease->attempt() + kReplicas);
    lease.set_node(seen.lease->node());
    lease.set_node_name(seen.lease->node_name());
    lease.set_starts(seen.lease->starts());
    lease.set_cpu_seconds(cpu_seconds_of_all_runs(outcome.stats()));
    lease.set_is_over(true);
    lease.set_lost_result(true);
    co_await quorum.write(lease_record(id, lease));
  }
  co_await quorum.write(outcome_record(id, round_of(*seen.view.find(Kind::kOutcome, id)) + 1, {}));
  spdlog::warn("job {} had lost a part of its result or input, and runs again", id.hex());
  co_return true;
}

}  // namespace lazuli::store
