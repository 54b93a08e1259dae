#include "store/services/data_records.h"

#include <algorithm>
#include <set>

#include "base/bytes.h"

namespace lazuli::store {
namespace {

Hash list_id(const DataVersion& data, uint64_t number) {
  return Hash::of(fmt::format("=keepers/{}/{}", data.folder(), number));
}

std::vector<Hash> jobs_in(std::string_view list) {
  std::vector<Hash> jobs;
  for (ByteReader in(list); !in.done();) jobs.push_back(in.hash());
  return jobs;
}

}  // namespace

Hash series_id(const DataVersion& data, std::string_view suffix) {
  const std::string start = data.is_in_own_names() ? "=data of " + data.owner() : "=data";
  return Hash::of(fmt::format("{}/{}{}", start, data.name(), suffix));
}

std::string data_key(const DataVersion& data) {
  return key_of(Kind::kData, series_id(data), Hash::of(std::to_string(data.version())).view());
}

Record data_record(const DataVersion& data, uint64_t rank) {
  return make_record(data_key(data), rank, data.SerializeAsString());
}

Task<bool> DataKeepers::is_deleted(const DataVersion& data) {
  const std::string key = data_key(data);
  const View view = co_await quorum_.read({key});
  if (!view.records.contains(key) || view.records.at(key).rank() != kDeletedData) {
    view.require_certain();
    co_return false;
  }
  co_await quorum_.write_back(view);
  co_return true;
}

Task<bool> DataKeepers::is_kept(DataVersion data) {
  if (!co_await is_deleted(data)) co_return true;
  co_return !(co_await read_lists(data)).has_empty();
}

Task<> DataKeepers::release(DataVersion data) {
  if (!co_await is_deleted(data)) co_return;
  if (!co_await merger_.catch_up()) throw_uncertain();
  for (Lists lists = co_await read_lists(data); !lists.has_empty(); ++lists.count) {
    if (std::ranges::any_of(lists.last, [&](const Hash& job) { return keeps(job, data); })) co_return;
    lists.last = co_await decide_list(data, lists.count);
  }
  co_await quorum_.write(tombstone(Hash::from_bytes(data.folder())));
}

Task<DataKeepers::Lists> DataKeepers::read_lists(const DataVersion& data) {
  Lists lists;
  for (; !lists.has_empty(); ++lists.count) {
    const Hash question = list_id(data, lists.count);
    const View view =
        co_await quorum_.read({key_of(Kind::kDecision, question), key_of(Kind::kPromise, question)});
    if (view.records.empty()) {
      view.require_certain();
      break;
    }
    if (const Record* decided = view.find(Kind::kDecision, question)) {
      lists.last = jobs_in(decided->value());
    } else {
      lists.last = co_await decide_list(data, lists.count);
    }
  }
  co_return lists;
}

Task<std::vector<Hash>> DataKeepers::decide_list(const DataVersion& data, uint64_t number) {
  const Question question{list_id(data, number)};
  co_await quorum_.write(make_record(key_of(Kind::kPromise, question.id), 0, {}));
  if (!co_await merger_.catch_up()) throw_uncertain();
  const uint64_t life = ledger_.life();
  ByteWriter list;
  for (const Hash& job : keepers_of(data)) list.hash(job);
  // A deletion that failed may have left a keeper's tombstone here alone.
  co_await quorum_.write_back(ledger_.scan(prefix_of(Kind::kTombstone)));
  // A damaged record may have been a keeper's.
  if (ledger_.life() != life) throw_uncertain();
  co_return jobs_in((co_await decider_.decide(question, std::string(list.view()))).value());
}

std::vector<Hash> DataKeepers::keepers_of(const DataVersion& data) {
  std::set<Hash> jobs;
  for (const Kind kind : {Kind::kJob, Kind::kJobProposal}) {
    for (const Record& summary : ledger_.scan(prefix_of(kind))) jobs.insert(folder_of(summary.key()));
  }
  std::erase_if(jobs, [&](const Hash& job) { return !keeps(job, data); });
  return {jobs.begin(), jobs.end()};
}

bool DataKeepers::keeps(const Hash& job, const DataVersion& data) {
  const bool exists = ledger_.has(Kind::kJob, job);
  const auto record = ledger_.get_as<JobRecord>(key_of(exists ? Kind::kJob : Kind::kJobProposal, job));
  if (!record || std::ranges::count(record->data(), data.folder(), &DataVersion::folder) == 0) return false;
  // A proposal that cannot stand loses its upload, even an empty one.
  return exists || !ledger_.has(Kind::kTombstone, Hash::from_bytes(record->input().folder()));
}

}  // namespace lazuli::store
