#include "store/services/data_service.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "store/services/user_service.h"

namespace lazuli::store {
namespace {

bool may_use(const std::string& user, const DataVersion& data) {
  return data.is_shared() || data.owner() == user;
}

[[noreturn]] void reject_absent(const DataVersion& wanted) {
  if (wanted.version() == 0) reject("there is no data {}", wanted.name());
  reject("there is no data {}={}", wanted.name(), wanted.version());
}

[[noreturn]] void reject_deleted(const DataVersion& data) {
  reject("data {}={} has been deleted", data.name(), data.version());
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
      co_return reply_with(co_await find(user, request.find()));
    case DataRequest::kList:
      if (request.lists_pending()) co_return co_await list_to_remove(identity, request);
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

Task<std::vector<DataService::Entry>> DataService::own_entries(const DataVersion* series) {
  if (!co_await merger_.catch_up()) throw_uncertain();
  const uint64_t life = ledger_.life();
  std::vector<Entry> found;
  for (const Record& summary :
       ledger_.scan(series == nullptr ? prefix_of(Kind::kData) : key_of(Kind::kData, series_id(*series)))) {
    if (const std::optional<Record> record = ledger_.get(summary.key()))
      found.push_back({decode<DataVersion>(record->value()), *record});
  }
  if (ledger_.life() != life) throw_uncertain();
  std::ranges::sort(found, {}, [](const Entry& entry) {
    return std::tuple(entry.data.name(), entry.data.owner(), entry.data.version());
  });
  co_return found;
}

Task<std::vector<DataService::Entry>> DataService::entries(const DataVersion* series) {
  const std::vector<Entry> found = co_await own_entries(series);
  // A write that failed may have left one here alone.
  for (const Entry& entry : found) {
    if (!ledger_.is_shared(entry.record.key())) co_await quorum_.write(entry.record);
  }
  co_return found;
}

Task<std::optional<DataService::Entry>> DataService::look_up(DataVersion wanted) {
  if (wanted.version() == 0) {
    std::vector<Entry> found = co_await entries(&wanted);
    std::erase_if(found, [](const Entry& entry) { return entry.is_deleted(); });
    if (found.empty()) co_return std::nullopt;
    co_return found.back();
  }
  const std::string key = data_key(wanted);
  const View view = co_await quorum_.read({key});
  view.require_certain();
  if (view.records.empty()) co_return std::nullopt;
  co_await quorum_.write_back(view);
  const Record& record = view.records.at(key);
  co_return Entry{decode<DataVersion>(record.value()), record};
}

Task<DataVersion> DataService::find(std::string user, DataVersion wanted) {
  std::vector<std::string> owners{user};
  if (const std::string sharer = co_await sharer_of(wanted.name()); !sharer.empty() && sharer != user)
    owners.push_back(sharer);
  std::vector<Entry> found;
  for (const std::string& owner : owners) {
    if (!wanted.owner().empty() && owner != wanted.owner()) continue;
    DataVersion series = co_await series_of(owner, wanted.name());
    series.set_version(wanted.version());
    if (const std::optional<Entry> entry = co_await look_up(series)) found.push_back(*entry);
  }
  if (found.empty()) reject_absent(wanted);
  // A number that meant the user's own bytes never comes to mean another's.
  const Entry& first = found.front();
  if (first.is_deleted()) reject_deleted(first.data);
  if (!may_use(user, first.data)) reject_unshared(first.data);
  if (const Entry& last = found.back(); found.size() > 1 && !last.is_deleted() && last.data.is_shared()) {
    reject(
        "{0} names both your data and some that {1} has shared: say which, as {0}=user:{2} or {0}=user:{1}",
        wanted.name(), last.data.owner(), user);
  }
  co_return first.data;
}

Task<DataVersion> DataService::attach(std::string user, DataVersion wanted, bool inherits) {
  if (wanted.is_in_own_names() && wanted.owner() != user &&
      wanted.owner() != co_await sharer_of(wanted.name()))
    reject_absent(wanted);
  const std::optional<Entry> entry = co_await look_up(wanted);
  if (!entry) reject_absent(wanted);
  if (entry->is_deleted() && !inherits) reject_deleted(wanted);
  if (!may_use(user, entry->data)) reject_unshared(entry->data);
  co_return entry->data;
}

Task<Reply> DataService::read(const net::Identity& identity, const DataRequest::Read& request) {
  DataVersion data = request.data();
  if (!identity.is_member() && request.job().empty()) {
    data = co_await attach(identity.user, data, /*inherits=*/false);
  } else if (!identity.is_member()) {
    const JobView seen = co_await read_job(quorum_, Hash::from_bytes(request.job()));
    const bool is_fed = data.folder() == submission_of(Hash::from_bytes(request.job())).view();
    if (!seen.job || seen.job->user() != identity.user ||
        (!is_fed && std::ranges::count(seen.job->data(), data.folder(), &DataVersion::folder) == 0))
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
  for (const Entry& entry : co_await entries(nullptr)) {
    if (!entry.is_deleted() && (name.empty() || entry.data.name() == name) &&
        (identity.is_member() || may_use(identity.user, entry.data)))
      *reply.add_data_versions() = entry.data;
  }
  co_return reply;
}

// Deleted versions count too, so that a deletion which is repeated never takes another user's data.
Task<std::string> DataService::only_owner(std::string name) {
  std::set<std::string> owners{co_await former_owner_of(name)};
  for (const Entry& entry : co_await own_entries(nullptr)) {
    if (entry.data.name() == name) owners.insert(entry.data.owner());
  }
  for (const Reservation& reserved : reservations()) {
    if (reserved.data().name() == name) owners.insert(reserved.data().owner());
  }
  owners.erase("");
  if (owners.empty() || owners.contains(std::string(kOperator))) co_return std::string(kOperator);
  if (owners.size() > 1)
    reject("{} have put data named {}: say whose with --user", fmt::join(owners, " and "), name);
  co_return *owners.begin();
}

Task<Reply> DataService::list_to_remove(const net::Identity& identity, const DataRequest& request) {
  const std::string& name = request.list();
  const uint64_t only_version = request.version_to_remove();
  std::string owner = acting_user(identity, request.user());
  if (identity.is_member() && request.user().empty()) owner = co_await only_owner(name);
  const DataVersion series = co_await series_of(owner, name);
  Reply reply;
  std::set<uint64_t> landed;
  for (const Entry& entry : co_await own_entries(&series)) {
    landed.insert(entry.data.version());
    // The mark of a deletion that failed may be here alone.
    if (!entry.is_deleted()) {
      *reply.add_data_versions() = entry.data;
    } else if (!ledger_.is_shared(entry.record.key())) {
      co_await quorum_.write(entry.record);
    }
  }
  // Each number that is taken leads to the next, since those of format 1 are found only by counting.
  std::set<uint64_t> numbers = co_await reserved_numbers(series);
  numbers.insert(1);
  while (!numbers.empty()) {
    const uint64_t version = numbers.extract(numbers.begin()).value();
    if (!landed.contains(version)) {
      const std::optional<DataVersion> pending = co_await numbered(series, version);
      if (!pending) continue;
      if (co_await uploads_.may_become(*pending)) *reply.add_data_versions() = *pending;
    }
    numbers.insert(version + 1);
  }
  // The user is then told whose those are.
  if (reply.data_versions().empty() && !identity.is_member()) co_return co_await list(identity, name);
  for (const DataVersion& data : reply.data_versions()) {
    if (only_version == 0 || data.version() == only_version)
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
    data = co_await numbered(wanted, wanted.version());
  }
  if (!data) reject_absent(wanted);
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
