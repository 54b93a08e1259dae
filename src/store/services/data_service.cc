#include "store/services/data_service.h"

#include <algorithm>

#include "store/services/user_service.h"

namespace lazuli::store {
namespace {

bool may_use(const std::string& user, const DataVersion& data) {
  return data.is_shared() || data.owner() == user;
}

[[noreturn]] void reject_unshared(const DataVersion& data) {
  reject("data {}={} belongs to {}, and is not shared", data.name(), data.version(), data.owner());
}

// Which upload has the number.
Question question_of(const std::string& name, uint64_t version) {
  return {data_name_id(fmt::format("{}={}", name, version))};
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
      co_return co_await list(identity, request.list());
    case DataRequest::kRemove:
      co_await remove(identity, request.remove());
      co_return Reply();
    default:
      refuse("the replica does not know that request");
  }
}

Task<std::vector<DataService::Entry>> DataService::entries(std::string name) {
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

Task<Reply> DataService::put(const net::Identity& identity, std::string user, DataRequest::Put request) {
  check_limits(request);
  (co_await quorum_.read({})).require_room();
  const Question ownership{data_name_id(request.name())};
  std::string owner = user;
  if (request.has_manifest()) {
    owner = (co_await decider_.decide(ownership, user)).value();
  } else if (const std::optional<Record> decided =
                 co_await quorum_.fetch(key_of(Kind::kDecision, ownership.id))) {
    owner = decided->value();
  }
  if (owner != user) reject("data {} belongs to {}", request.name(), owner);
  if (!request.has_manifest()) co_return Reply();

  const Hash folder = upload_folder(identity, request.manifest().folder());
  request.mutable_manifest()->clear_folder();
  const std::string manifest = request.manifest().SerializeAsString();
  DataVersion data;
  data.set_name(request.name());
  data.set_version(request.version());
  data.set_folder(bytes_of(folder));
  data.set_hash(bytes_of(Hash::of(manifest)));
  data.set_size_bytes(request.manifest().size_bytes());
  data.set_owner(owner);
  data.set_is_shared(request.is_shared());
  data.set_put_unix_ms(clock_.unix_ms());
  if (request.version() == 0) co_return co_await number(data);

  const Hash question = question_of(data.name(), data.version()).id;
  const std::optional<Record> numbered = co_await quorum_.fetch(key_of(Kind::kDecision, question));
  if (!numbered || numbered->value() != data.folder())
    refuse("version {} of {} has not been reserved", data.version(), data.name());
  co_await uploads_.stage(identity.user, chunk_record(folder, manifest));
  co_return reply_with(co_await uploads_.keep_as(data));
}

Task<Reply> DataService::number(DataVersion data) {
  const std::vector<Entry> found = co_await entries(data.name());
  uint64_t version = found.empty() ? 1 : found.back().data.version() + 1;
  // Putting the newest version again makes no new one, unless an earlier put may yet land above it.
  if (!found.empty() && !found.back().is_deleted() && found.back().data.hash() == data.hash() &&
      found.back().data.is_shared() == data.is_shared()) {
    const std::string next = key_of(Kind::kDecision, question_of(data.name(), version).id);
    if (!co_await quorum_.fetch(next)) co_return reply_with(found.back().data);
  }
  for (;; ++version) {
    const Question question = question_of(data.name(), version);
    if (co_await decider_.decide(question, data.folder()) == data.folder()) break;
  }
  Reply reply;
  reply.set_next_number(version);
  co_return reply;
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

Task<> DataService::remove(const net::Identity& identity, DataVersion wanted) {
  const DataVersion data = (co_await look_up(std::move(wanted))).data;
  if (!identity.is_member() && identity.user != data.owner())
    reject("data {} belongs to {}", data.name(), data.owner());
  co_await quorum_.write(data_record(data, kDeletedData));
  co_await keepers_.release(data);
}

Task<> DataService::sweep(const net::Identity& identity) {
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kData))) {
    if (summary.rank() != kDeletedData) continue;
    const auto data = ledger_.get_as<DataVersion>(summary.key());
    if (data && (identity.is_member() || identity.user == data->owner()) &&
        !ledger_.has(Kind::kTombstone, Hash::from_bytes(data->folder())))
      co_await keepers_.release(*data);
  }
}

}  // namespace lazuli::store
