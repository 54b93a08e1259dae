#include "store/services/data_service.h"

#include <algorithm>
#include <set>

#include "store/services/user_service.h"

namespace lazuli::store {
namespace {

bool may_use(const std::string& user, const DataVersion& data) {
  return data.is_shared() || data.owner() == user;
}

[[noreturn]] void reject_unshared(const DataVersion& data) {
  reject("data {}={} belongs to {}, and is not shared", data.name(), data.version(), data.owner());
}

Reply reply_with(DataVersion data) {
  Reply reply;
  *reply.add_data_versions() = std::move(data);
  return reply;
}

}  // namespace

Task<Reply> DataService::answer(const net::Identity& identity, const DataRequest& request) {
  const std::string user = acting_user(identity, request.user());
  switch (request.body_case()) {
    case DataRequest::kPut:
      co_return co_await put(identity, user, request.put());
    case DataRequest::kRead:
      co_return co_await read(identity, request.read());
    case DataRequest::kFind:
      co_return reply_with(co_await attach(user, request.find(), /*inherits=*/false));
    case DataRequest::kList:
      if (request.lists_pending())
        co_return co_await list_to_remove(identity, request.list(), request.version_to_remove());
      co_return co_await list(identity, request.list());
    case DataRequest::kDiscard:
      co_await uploads_.withdraw(upload_folder(identity, request.discard()));
      co_return Reply();
    case DataRequest::kRemove:
      co_await remove(identity, request.remove());
      co_return Reply();
    default:
      refuse("the replica does not know that request");
  }
}

Task<std::vector<DataService::Entry>> DataService::own_entries(std::string name) {
  if (!co_await merger_.catch_up()) throw_uncertain();
  const uint64_t life = ledger_.life();
  std::vector<Entry> found;
  for (const Record& summary :
       ledger_.scan(name.empty() ? prefix_of(Kind::kData) : key_of(Kind::kData, data_name_id(name)))) {
    if (const std::optional<Record> record = ledger_.get(summary.key()))
      found.push_back({decode<DataVersion>(record->value()), *record});
  }
  if (ledger_.life() != life) throw_uncertain();
  std::ranges::sort(found, {},
                    [](const Entry& entry) { return std::pair(entry.data.name(), entry.data.version()); });
  co_return found;
}

Task<std::vector<DataService::Entry>> DataService::entries(std::string name) {
  const std::vector<Entry> found = co_await own_entries(std::move(name));
  // A write that failed may have left one here alone.
  for (const Entry& entry : found) {
    if (!ledger_.is_shared(entry.record.key())) co_await quorum_.write(entry.record);
  }
  co_return found;
}

Task<DataService::Entry> DataService::look_up(DataVersion wanted) {
  if (wanted.version() == 0) {
    std::vector<Entry> found = co_await entries(wanted.name());
    std::erase_if(
        found, [&](const Entry& entry) { return entry.is_deleted() || entry.data.name() != wanted.name(); });
    if (found.empty()) reject("there is no data {}", wanted.name());
    co_return found.back();
  }
  const std::string key = data_key(wanted);
  const View view = co_await quorum_.read({key});
  view.require_certain();
  if (view.records.empty()) reject("there is no data {}={}", wanted.name(), wanted.version());
  co_await quorum_.write_back(view);
  const Record& record = view.records.at(key);
  co_return Entry{decode<DataVersion>(record.value()), record};
}

Task<DataVersion> DataService::attach(std::string user, DataVersion wanted, bool inherits) {
  const Entry entry = co_await look_up(wanted);
  if (entry.is_deleted() && !inherits) reject("data {}={} has been deleted", wanted.name(), wanted.version());
  if (!may_use(user, entry.data)) reject_unshared(entry.data);
  co_return entry.data;
}

Task<Reply> DataService::read(const net::Identity& identity, const DataRequest::Read& request) {
  DataVersion data = request.data();
  if (!identity.is_member() && request.job().empty()) {
    data = co_await attach(identity.user, data, /*inherits=*/false);
  } else if (!identity.is_member()) {
    const JobView seen = co_await read_job(quorum_, Hash::from_bytes(request.job()));
    if (!seen.job || seen.job->user() != identity.user ||
        std::ranges::count(seen.job->data(), data.folder(), &DataVersion::folder) == 0)
      reject("the job does not have that data");
  }
  std::optional<Record> chunk = co_await quorum_.fetch(
      key_of(Kind::kChunk, Hash::from_bytes(data.folder()), Hash::from_bytes(request.hash()).view()));
  if (!chunk) reject("data {}={} is no longer in the store", data.name(), data.version());
  Reply reply;
  reply.add_data(std::move(*chunk->mutable_value()));
  co_return reply;
}

Task<Reply> DataService::list(const net::Identity& identity, std::string name) {
  Reply reply;
  for (const Entry& entry : co_await entries(std::move(name))) {
    if (!entry.is_deleted() && (identity.is_member() || may_use(identity.user, entry.data)))
      *reply.add_data_versions() = entry.data;
  }
  co_return reply;
}

Task<Reply> DataService::list_to_remove(const net::Identity& identity, std::string name,
                                        uint64_t only_version) {
  if (!identity.is_member() && identity.user != co_await owner_of(name))
    co_return co_await list(identity, name);
  Reply reply;
  std::set<uint64_t> landed;
  for (const Entry& entry : co_await own_entries(name)) {
    landed.insert(entry.data.version());
    // The mark of a deletion that failed may be here alone.
    if (!entry.is_deleted()) {
      *reply.add_data_versions() = entry.data;
    } else if (!ledger_.is_shared(entry.record.key())) {
      co_await quorum_.write(entry.record);
    }
  }
  for (uint64_t version = 1;; ++version) {
    if (landed.contains(version)) continue;
    const std::optional<DataVersion> pending = co_await numbered(name, version);
    if (!pending) break;
    if (co_await uploads_.may_become(*pending)) *reply.add_data_versions() = *pending;
  }
  for (const DataVersion& data : reply.data_versions()) {
    if (data.name() == name && (only_version == 0 || data.version() == only_version))
      co_await quorum_.write(announcement(Hash::from_bytes(data.folder())));
  }
  co_return reply;
}

Task<> DataService::remove(const net::Identity& identity, DataVersion wanted) {
  const std::optional<Record> landed = co_await quorum_.fetch(data_key(wanted));
  std::optional<DataVersion> data;
  if (landed) {
    data = decode<DataVersion>(landed->value());
  } else {
    data = co_await numbered(wanted.name(), wanted.version());
  }
  if (!data) reject("there is no data {}={}", wanted.name(), wanted.version());
  if (!identity.is_member() && identity.user != data->owner())
    reject("data {} belongs to {}", data->name(), data->owner());
  if (!landed) data = co_await uploads_.withdraw(Hash::from_bytes(data->folder()));
  if (!data || data_key(*data) != data_key(wanted)) co_return;
  co_await quorum_.write(data_record(*data, kDeletedData));
  co_await keepers_.release(*data);
}

std::vector<DataVersion> DataService::unreleased() {
  std::vector<DataVersion> found;
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kData))) {
    if (summary.rank() != kDeletedData) continue;
    const auto data = ledger_.get_as<DataVersion>(summary.key());
    if (data && !ledger_.has(Kind::kTombstone, Hash::from_bytes(data->folder()))) found.push_back(*data);
  }
  return found;
}

Task<> DataService::release_all() {
  for (const DataVersion& data : unreleased()) co_await keepers_.release(data);
}

Task<> DataService::sweep(const net::Identity& identity) {
  std::vector<DataVersion> deleted = unreleased();
  std::erase_if(deleted, [&](const DataVersion& data) {
    return !identity.is_member() && identity.user != data.owner();
  });
  if (deleted.empty()) co_return;
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kJobProposal))) {
    const Hash id = folder_of(summary.key());
    if (ledger_.has(Kind::kJob, id) ||
        std::ranges::none_of(deleted, [&](const DataVersion& data) { return keepers_.keeps(id, data); }))
      continue;
    if (const auto proposal = ledger_.get_as<JobRecord>(summary.key()))
      co_await succeeds(uploads_.finish_commit(id, *proposal));
  }
  for (const DataVersion& data : deleted) co_await keepers_.release(data);
}

}  // namespace lazuli::store
