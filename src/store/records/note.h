// The one thing on a replica's disk that is not replicated: its format, whose data it is, and its past.
#pragma once

#include <optional>

#include "base/hash.h"
#include "store/records/disk.h"

namespace lazuli::store {

inline constexpr uint32_t kStoreFormatVersion = 1;

// Nothing if there is none, or more than one bit of it is wrong.
std::optional<DiskNote> read_note(std::string stored);
// As it is stored.
std::string note_naming(const Hash& cluster, DiskNote::Past past = DiskNote::UNKNOWN);

// Whether the note names the cluster. Throws DiskUnusable if it names another, or another format.
bool names_cluster(const std::string& stored, const Hash& cluster);
// Makes it so, or throws likewise.
void name_cluster(Table& table, const Hash& cluster, DiskNote::Past past);

}  // namespace lazuli::store
