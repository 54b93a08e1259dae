#include "store/records/record.h"

#include "base/bytes.h"

namespace lazuli::store {
namespace {

Hash checksum(const Record& record) {
  ByteWriter out;
  out.sized(record.key());
  out.word(record.rank());
  out.hash(Hash::of(record.value()));
  return Hash::of(out.view());
}

}  // namespace

std::string key_of(Kind kind, const Hash& folder, std::string_view suffix) {
  return prefix_of(kind).append(folder.view()).append(suffix);
}

bool is_key(std::string_view key) {
  return key.size() == 1 + sizeof(Hash) || key.size() == 1 + 2 * sizeof(Hash);
}

Room room_needed(const Record& record) {
  const Kind kind = kind_of(record.key());
  if (kind == Kind::kSnapshot && record.value().empty() && record.value_bytes() == 0) return Room::kLast;
  if (is_bulky(kind)) return Room::kPlenty;
  // It needs what its outcome does: see Note [Claims].
  if (kind == Kind::kProposal && record.key().size() > 1 + sizeof(Hash)) return Room::kReserve;
  const bool frees = kind == Kind::kTombstone || kind == Kind::kUser || kind == Kind::kUpload ||
                     kind == Kind::kSerial || kind == Kind::kHold || kind == Kind::kAllowance ||
                     kind == Kind::kEpoch || kind == Kind::kPromise || kind == Kind::kProposal ||
                     kind == Kind::kDecision || (kind == Kind::kData && record.rank() > 0) ||
                     (kind == Kind::kOutcome && outcome_kind(record) <= Outcome::CANCELLED);
  return frees ? Room::kLast : Room::kReserve;
}

Record make_record(std::string key, uint64_t rank, std::string value) {
  Record record;
  record.set_key(std::move(key));
  record.set_rank(rank);
  record.set_value(std::move(value));
  record.set_checksum(std::string(checksum(record).view()));
  return record;
}

Record tombstone(const Hash& folder) {
  JobRecord remains;
  remains.set_is_upload(true);
  return make_record(key_of(Kind::kTombstone, folder), 0, remains.SerializeAsString());
}

bool is_intact(const Record& record) { return record.checksum() == checksum(record).view(); }

bool supersedes(const Record& record, const Record& other) {
  if (record.rank() != other.rank()) return record.rank() > other.rank();
  return record.checksum() > other.checksum();
}

}  // namespace lazuli::store
