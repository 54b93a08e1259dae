// The store is a map from keys to records. Of two records with one key, the one with the higher rank stays,
// then the one with the higher checksum. So writes commute, and replicas need no leader to agree.
//
// A key is a kind, a folder's id and a suffix. A tombstone removes all else in its folder, for good.
// A sweep's removes the folders of its rows too: see Note [Rows].
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/hash.h"
#include "store/records.pb.h"
#include "store/row_ids.h"

namespace lazuli::store {

// clang-format off
enum class Kind : char {  // Folder          Suffix            Rank            Value
  kJob = 'J',             // job                               ballot          JobRecord
  kJobProposal = 'R',     // job                               ballot          JobRecord
  kProgram = 'P',         // upload                            0               Program
  kLease = 'L',           // job                               attempt, revision   Lease
  kOutcome = 'O',         // job                               round, kind     Outcome
  kTrace = 'T',           // job                               attempt         bytes
  kPreview = 'V',         // job             see remains.h     size in bytes   Manifest, of an unsaved result
  kPrinted = 'X',         // job                               its longest preview's size
  kSnapshot = 'Z',        // job             a slot            attempt, epoch  Snapshot, until it is deleted
  kChunk = 'C',           // job or upload   the chunk's hash  0               bytes
  kUpload = 'I',          // upload                            condemned       Upload
  kTombstone = 'D',       // job or upload                     0               A job's user, key, upload
  kModule = 'M',          // module's name   a hash            version         ModuleRecord
  kData = 'K',            // data's name     a hash            1 once deleted  DataVersion
  kPush = 'N',            // user's name     a hash            1 once ended    ModuleRecord, until then
  kPromise = 'B',         // question or job                   ballot
  kProposal = 'A',        // question                          ballot          an answer
  kDecision = 'W',        // question                          ballot          the answer
  kUser = 'U',            // user's name                       2 serial + revoked   User
  kSerial = 'S',          // user's name, or job               the last given out
  kAllowance = 'G',       // user's name     a part            serial          Allowance
  kHold = 'Y',            // job                               2 serial + held
  kFeed = 'F',            // job             the name's hash   0               DataVersion
  kSource = 'Q',          // job                               0               A job's user, witnesses: see Note [Feeds]
  kMark = 'H',            // Only release 0.5.0 wrote these, and nothing reads them.
  kEpoch = 'E',           // 0                                 a time: see Note [Clocks]
};
// clang-format on

inline constexpr std::array kBuriedKinds = {
    Kind::kJob,      Kind::kProgram, Kind::kLease,   Kind::kOutcome,     Kind::kTrace,    Kind::kPreview,
    Kind::kChunk,    Kind::kUpload,  Kind::kPromise, Kind::kJobProposal, Kind::kProposal, Kind::kDecision,
    Kind::kSnapshot, Kind::kPrinted, Kind::kHold,    Kind::kSerial,      Kind::kFeed,     Kind::kSource};

inline std::string prefix_of(Kind kind) { return {static_cast<char>(kind)}; }
std::string key_of(Kind kind, const Hash& folder, std::string_view suffix = {});
bool is_key(std::string_view key);
inline Kind kind_of(std::string_view key) { return static_cast<Kind>(key.front()); }
inline Hash folder_of(std::string_view key) { return Hash::from_bytes(key.substr(1, sizeof(Hash))); }
// The one that would remove the folder.
inline std::string tombstone_key(const Hash& folder) {
  return key_of(Kind::kTombstone, submission_of(folder));
}
// Of the keys of that kind in the folder, and in those of its rows.
inline std::string prefix_with_rows(Kind kind, const Hash& folder) {
  return key_of(kind, folder).substr(0, 1 + (is_sweep(folder) ? kSweepPrefixBytes : sizeof(Hash)));
}
// Whether those of that kind are too many to be erased with the folder's tombstone: see Note [Graves].
inline bool lingers(Kind kind, const Hash& folder) {
  return kind == Kind::kChunk ||
         (is_sweep(folder) &&
          (kind == Kind::kLease || kind == Kind::kOutcome || kind == Kind::kTrace || kind == Kind::kPreview ||
           kind == Kind::kPrinted || kind == Kind::kSnapshot || kind == Kind::kHold));
}

// Note [Taking back]
// After a restore, or the loss of two disks, a saved result may lack chunks. Programs are pure, so the job
// can make them again. Its outcome is then replaced by one of kind NONE, which means that it has not ended.
// That begins a new round, all of whose outcomes outrank those of the last. So is a failure for want of an
// input, once a repeat has brought that back.
inline constexpr uint64_t kRanksInRound = 8;
// These take an outcome's record, which may be a summary.
inline Outcome::Kind outcome_kind(const Record& outcome) {
  return static_cast<Outcome::Kind>(outcome.rank() % kRanksInRound);
}
inline uint64_t round_of(const Record& outcome) { return outcome.rank() / kRanksInRound; }

// Of a job's kHold and its sweep's, the one of higher rank counts. Their serials come from one series.
inline bool means_held(uint64_t rank) { return rank % 2 == 1; }

// How much of a disk is free: see kReserveBytes.
enum class Room : uint8_t { kLast, kReserve, kPlenty };

// The least room in which a replica takes the record, which may be a summary.
Room room_needed(const Record& record);
inline bool is_bulky(Kind kind) {
  return kind == Kind::kChunk || kind == Kind::kProgram || kind == Kind::kTrace || kind == Kind::kPreview ||
         kind == Kind::kSnapshot;
}

// No job's state is wrong for want of it.
inline bool is_hint(Kind kind) { return kind == Kind::kLease || kind == Kind::kPrinted; }

Record make_record(std::string key, uint64_t rank, std::string value);
// An upload's.
Record tombstone(const Hash& folder);
bool is_intact(const Record& record);
// Both may be summaries.
bool supersedes(const Record& record, const Record& other);

}  // namespace lazuli::store
