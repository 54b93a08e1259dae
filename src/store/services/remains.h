// What a job that ends without a result keeps of its output. One thread. All throw StoreError.
//
// Three kinds of preview record say what it had printed. Each is a start of the same bytes.
//
//     the root's: all of it, written after the end, if the root lives until then
//     a place:    one chunk's hash, written with that chunk, under its index
//     gathered:   the longest that the places and the snapshots gave, written before the outcome
#pragma once

#include "store/records/quorum.h"

namespace lazuli::store {

inline constexpr uint32_t kSnapshotSlots = 2;
// A slot that has been emptied stays so. So each round has its own: see Note [Taking back].
std::string slot_key(const Hash& job, uint64_t round, uint32_t number);
Task<uint64_t> read_round(Quorum& quorum, Hash job);

Record place_record(const Record& chunk, uint64_t index, uint64_t plain_bytes);
std::string gathered_key(const Hash& job);
// With a record of its size, which even a replica that has no room for the preview takes.
std::vector<Record> preview_records(std::string key, const Manifest& output);
// Also stores it, if there is room.
Task<Manifest> gather_output(Quorum& quorum, Hash job);

}  // namespace lazuli::store
