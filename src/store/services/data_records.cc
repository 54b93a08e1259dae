#include "store/services/data_records.h"

#include <algorithm>
#include <set>

#include "base/bytes.h"

namespace lazuli::store {

std::string data_key(const DataVersion& data) {
  return key_of(Kind::kData, data_name_id(data.name()), Hash::of(std::to_string(data.version())).view());
}

Record data_record(const DataVersion& data, uint64_t rank) {
  return make_record(data_key(data), rank, data.SerializeAsString());
}

Task<bool> DataKeepers::is_kept(DataVersion data) {
  const std::string key = data_key(data);
  const View view = co_await quorum_.read({key});
  if (!view.records.contains(key) || view.records.at(key).rank() != kDeletedData) {
    view.require_certain();
    co_return true;
  }
  co_await quorum_.write_back(view);
  for (uint64_t generation = 0;; ++generation) {
    std::vector<Hash> keepers = co_await keepers_of(data, generation);
    if (keepers.empty()) co_return false;
    if (co_await is_any_left(std::move(keepers))) co_return true;
  }
}

Task<> DataKeepers::release(DataVersion data) {
  if (!co_await is_kept(data)) co_await quorum_.write(tombstone(Hash::from_bytes(data.folder())));
}

Task<std::vector<Hash>> DataKeepers::keepers_of(const DataVersion& data, uint64_t generation) {
  const Question question{Hash::of(fmt::format("=keepers/{}/{}", data.folder(), generation))};
  ByteWriter list;
  if (const std::optional<Record> decided = ledger_.get(key_of(Kind::kDecision, question.id))) {
    list.raw(decided->value());
  } else {
    if (!co_await merger_.catch_up()) throw_uncertain();
    const uint64_t life = ledger_.life();
    std::set<Hash> seen;
    for (const Kind kind : {Kind::kJob, Kind::kJobProposal}) {
      for (const Record& summary : ledger_.scan(prefix_of(kind))) {
        if (!seen.insert(folder_of(summary.key())).second) continue;
        const auto job = ledger_.get_as<JobRecord>(summary.key());
        if (job && std::ranges::count(job->data(), data.folder(), &DataVersion::folder) > 0)
          list.hash(folder_of(summary.key()));
      }
    }
    // A damaged record may have been a keeper's.
    if (ledger_.life() != life) throw_uncertain();
  }
  const std::string decided = (co_await decider_.decide(question, std::string(list.view()))).value();
  std::vector<Hash> keepers;
  for (ByteReader in(decided); !in.done();) keepers.push_back(in.hash());
  co_return keepers;
}

Task<bool> DataKeepers::is_any_left(std::vector<Hash> jobs) {
  std::ranges::partition(jobs, [&](const Hash& job) { return !ledger_.has(Kind::kTombstone, job); });
  for (const Hash& job : jobs) {
    const View view = co_await quorum_.read({key_of(Kind::kTombstone, job)});
    if (view.records.empty()) {
      view.require_certain();
      co_return true;
    }
    co_await quorum_.write_back(view);
  }
  co_return false;
}

}  // namespace lazuli::store
