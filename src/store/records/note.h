// The one thing on a replica's disk that is not replicated: its format, whose data it is, and its past.
#pragma once

#include <optional>
#include <random>

#include "base/hash.h"
#include "store/records/disk.h"

namespace lazuli::store {

// Every record of an earlier version means the same in this one. So a folder is migrated by raising its
// version, in the note and in the file's header at once, with the first write after it is known to be ours.
inline constexpr uint32_t kStoreFormatVersion = 7;

// Nothing if there is none, or more than one bit of it is wrong.
std::optional<DiskNote> read_note(std::string stored);
// As it is stored.
std::string note_naming(const Hash& cluster, DiskNote note);

enum class Opened : uint8_t { kWithRecords, kEmpty, kAfterDamage };
// The note of a folder that has just been opened. `held` is the one that the process had before.
DiskNote note_on_opening(const std::string& stored, Opened opened, const DiskNote& held,
                         std::mt19937_64& random);

// Whether the folder is live: see Note [Epochs]. It gives `note`, which is from note_on_opening, what the
// database's own note says of its history. If that is lost, the companion or the damaged files tell.
bool trace_pedigree(Table& table, Opened opened, const std::vector<std::string>& salvaged_notes,
                    const Hash& cluster, DiskNote& note);

// Whether the note names the cluster. Throws DiskUnusable if it names another, or a later format.
bool names_cluster(const std::string& stored, const Hash& cluster);
// Makes it so, or throws likewise. A live folder gets its companion first.
void name_cluster(Table& table, const Hash& cluster, const DiskNote& note, bool is_live);

}  // namespace lazuli::store
