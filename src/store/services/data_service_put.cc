// How an upload becomes a version: see data_service.h.
#include "store/services/data_service.h"
#include "store/services/mending.h"
#include "store/services/user_records.h"
#include "store/services/version_floor.h"

namespace lazuli::store {
namespace {

// A number's answer is this and then a Reservation. In format 1 it was only the upload's folder.
constexpr std::string_view kReserved = "put:";

Question question_of(const DataVersion& series, uint64_t version) {
  return {series_id(series, fmt::format("={}", version))};
}

std::optional<Reservation> reservation_in(const Record& decision) {
  Reservation found;
  if (!decision.value().starts_with(kReserved) ||
      !found.ParseFromString(decision.value().substr(kReserved.size())) ||
      question_of(found.data(), found.data().version()).id != folder_of(decision.key()))
    return std::nullopt;
  return found;
}

bool is_equal(const DataVersion& one, const DataVersion& other) {
  return one.hash() == other.hash() && one.is_shared() == other.is_shared();
}

}  // namespace

Task<std::string> DataService::former_owner_of(std::string name) {
  DataVersion series;
  series.set_name(std::move(name));
  co_return (co_await quorum_.fetch(key_of(Kind::kDecision, series_id(series)))).value_or(Record()).value();
}

Task<std::string> DataService::sharer_of(std::string name) {
  if (std::string owner = co_await former_owner_of(name); !owner.empty()) co_return owner;
  co_return (co_await quorum_.fetch(key_of(Kind::kDecision, sharer_id(name)))).value_or(Record()).value();
}

Task<DataVersion> DataService::series_of(std::string owner, std::string name) {
  DataVersion series;
  series.set_is_in_own_names(owner != co_await former_owner_of(name));
  series.set_name(std::move(name));
  series.set_owner(std::move(owner));
  co_return series;
}

Task<std::optional<DataVersion>> DataService::numbered(DataVersion series, uint64_t version) {
  const Hash question = question_of(series, version).id;
  const std::optional<Record> decision = co_await quorum_.fetch(key_of(Kind::kDecision, question));
  if (!decision) co_return std::nullopt;
  if (const std::optional<Reservation> reserved = reservation_in(*decision)) co_return reserved->data();
  DataVersion data;
  data.set_name(series.name());
  data.set_version(version);
  data.set_folder(decision->value());
  data.set_owner(co_await former_owner_of(series.name()));
  co_return data;
}

std::vector<Reservation> DataService::reservations() {
  std::vector<Reservation> found;
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kDecision))) {
    const std::optional<Record> decision = ledger_.get(summary.key());
    if (std::optional<Reservation> reserved = decision ? reservation_in(*decision) : std::nullopt)
      found.push_back(std::move(*reserved));
  }
  return found;
}

Task<std::set<uint64_t>> DataService::reserved_numbers(DataVersion series) {
  if (!co_await merger_.catch_up()) throw_uncertain();
  const uint64_t life = ledger_.life();
  std::set<uint64_t> numbers;
  for (const Reservation& reserved : reservations()) {
    if (series_id(reserved.data()) == series_id(series)) numbers.insert(reserved.data().version());
  }
  if (ledger_.life() != life) throw_uncertain();
  co_return numbers;
}

// A new private name must not be one that already means another's data.
Task<> DataService::check_claim(const DataVersion& series, bool is_shared) {
  const std::string sharer = co_await sharer_of(series.name());
  if (sharer.empty() || sharer == series.owner()) co_return;
  if (!is_shared) {
    if (co_await look_up(series)) co_return;
    const std::optional<Entry> theirs = co_await look_up(co_await series_of(sharer, series.name()));
    if (!theirs || !theirs->data.is_shared()) co_return;
  }
  reject("the shared name {} belongs to {}", series.name(), sharer);
}

Task<Reply> DataService::put(const net::Identity& identity, std::string user, DataRequest::Put request) {
  check_limits(request);
  (co_await quorum_.read({})).require_room();
  Reservation wanted;
  DataVersion& data = *wanted.mutable_data() = co_await series_of(user, request.name());
  if (request.has_manifest() && request.is_shared() && data.is_in_own_names()) {
    const Question sharing{sharer_id(request.name())};
    if ((co_await sharer_of(request.name())).empty()) co_await decider_.decide(sharing, user);
  }
  if (!request.has_manifest() || request.is_shared()) co_await check_claim(data, request.is_shared());
  if (!request.has_manifest()) co_return Reply();

  if (!identity.is_member()) wanted.set_user_serial(identity.serial);
  data.set_version(request.version());
  data.set_folder(bytes_of(upload_folder(identity, request.manifest().folder())));
  request.mutable_manifest()->clear_folder();
  data.set_hash(bytes_of(Hash::of(request.manifest().SerializeAsString())));
  data.set_size_bytes(request.manifest().size_bytes());
  data.set_is_shared(request.is_shared());
  data.set_put_unix_ms(clock_.unix_ms());
  if (request.version() != 0) co_return co_await publish(identity, data, request.manifest());
  Reply reply;
  reply.set_next_number(co_await number(wanted));
  co_return reply;
}

Task<uint64_t> DataService::number(Reservation wanted) {
  DataVersion& data = *wanted.mutable_data();
  const std::vector<Entry> found = co_await entries(&data);
  const uint64_t floor = co_await version_floor(ledger_, quorum_);
  std::optional<DataVersion> highest;
  if (!found.empty() && !found.back().is_deleted() &&
      !ledger_.has(Kind::kTombstone, Hash::from_bytes(found.back().data.folder())))
    highest = found.back().data;
  data.set_version(found.empty() ? 1 : found.back().data.version() + 1);
  while (true) {
    if (const std::optional<DataVersion> taken = co_await numbered(data, data.version())) {
      if (taken->folder() == data.folder()) co_return data.version();
      if (co_await uploads_.may_become(*taken)) highest = taken;
      data.set_version(data.version() + 1);
    } else if (data.version() <= floor) {
      std::set<uint64_t> starts = co_await reserved_numbers(data);
      starts.insert(floor + 1);
      data.set_version(*starts.upper_bound(data.version()));
    } else if (highest && is_equal(*highest, data)) {
      const DataVersion equal = std::exchange(highest, std::nullopt).value();
      if (!co_await is_deletion_announced(quorum_, Hash::from_bytes(equal.folder()), {}))
        co_return equal.version();
    } else {
      const Question question = question_of(data, data.version());
      co_await decider_.decide(question, std::string(kReserved) + wanted.SerializeAsString());
    }
  }
}

// An empty reply has the client ask for a number again.
Task<Reply> DataService::publish(const net::Identity& identity, DataVersion data, Manifest manifest) {
  const std::optional<Record> landed = co_await quorum_.fetch(data_key(data));
  std::optional<DataVersion> version;
  if (landed) {
    version = decode<DataVersion>(landed->value());
  } else {
    version = co_await numbered(data, data.version());
  }
  if (!version || !is_equal(*version, data))
    refuse("version {} of {} has not been reserved", data.version(), data.name());
  co_await require_admitted(quorum_, identity);

  const bool is_own = version->folder() == data.folder();
  const Hash upload = Hash::from_bytes(data.folder());
  co_await uploads_.stage(identity.user, chunk_record(upload, manifest.SerializeAsString()));
  manifest.add_chunks(data.hash());
  const Mended mended = co_await mend_chunks(quorum_, manifest, Hash::from_bytes(version->folder()), upload);
  if (mended == Mended::kPartly) co_return reply_to_go_on();
  if (mended == Mended::kLost) {
    if (!co_await has_tombstone(quorum_, Hash::from_bytes(version->folder())))
      refuse("the store has lost a part of the upload: repeat the command");
    version.reset();
  } else if (!landed) {
    version = co_await uploads_.keep_as(*version);
  }
  if (!version && is_own) refuse("the upload was pruned before it had ended, or its name was deleted");
  if (!version || (!is_own && data_key(*version) != data_key(data))) co_return Reply();
  co_await quorum_.write(data_record(*version));
  Reply reply;
  *reply.add_data_versions() = *version;
  reply.set_is_repeat(!is_own);
  co_return reply;
}

Task<> DataService::end_puts(User user) {
  if (!co_await merger_.catch_up()) throw_uncertain();
  const uint64_t life = ledger_.life();
  std::vector<DataVersion> pending;
  std::vector<Record> landed;
  for (const Reservation& reserved : reservations()) {
    if (reserved.data().owner() != user.name() || reserved.user_serial() == 0 ||
        reserved.user_serial() >= user.serial())
      continue;
    if (std::optional<Record> record = ledger_.summary(data_key(reserved.data()))) {
      landed.push_back(std::move(*record));
    } else if (!ledger_.has(Kind::kTombstone, Hash::from_bytes(reserved.data().folder()))) {
      pending.push_back(reserved.data());
    }
  }
  if (ledger_.life() != life) throw_uncertain();
  for (const DataVersion& data : pending) {
    if (const std::optional<DataVersion> kept = co_await uploads_.withdraw(Hash::from_bytes(data.folder())))
      co_await quorum_.write(data_record(*kept));
  }
  co_await quorum_.write_back(landed);
}

}  // namespace lazuli::store
