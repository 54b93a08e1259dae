// The files in a replica's folder. Each function throws Error.
#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/descriptor.h"

namespace lazuli::store {

inline constexpr std::string_view kFileName = "store.db";
inline constexpr std::array<std::string_view, 3> kSuffixes = {"-shm", "-wal", ""};
inline constexpr std::string_view kBallastName = "ballast";
inline constexpr std::string_view kSalvagingName = "salvaging";

// Keeps every other process out while the result lives. Two replicas in one folder would count one copy
// twice. It refuses a folder on a network file system, where neither that lock nor SQLite's log is safe.
Descriptor claim_folder(const std::filesystem::path& folder,
                        const std::filesystem::path& mounts = "/proc/self/mounts");

// See Note [Epochs].
inline std::filesystem::path companion_of(const std::filesystem::path& database) {
  return database.string() + ".epoch";
}
// An empty file, which is there from when a database is seen to be a copy until it has a companion.
inline std::filesystem::path copy_mark_of(const std::filesystem::path& database) {
  return database.string() + ".copy";
}
// Gives that mark to a copied database, and removes its companion. A copy shows by a header that asks for no
// write-ahead log, or by being alone in its folder. Opening it ends both, so it must not have been opened.
void disown_copied_database(const std::filesystem::path& folder);

// Note [Places]
// Whole folders that are put back have all that the replicas' own had, so only the file system can tell them
// from a power cut. `store.db.place` has the identity of the database beside it. A database with another has
// been copied, and may be old. So it counts as refilling, and two such raise the alarm: see loss_alarm.h.
bool is_out_of_place(const std::filesystem::path& database);
// If that fails, the database has no place, and is never out of it. It throws nothing.
void note_place(const std::filesystem::path& database);

bool is_there(const std::filesystem::path& file);
// A file or a folder. Closing a database's descriptor drops SQLite's locks, so it must not be open.
void sync_path(const std::filesystem::path& path);

// These two need the database to be closed. The second keeps it as abandoned-N-store.db, which nothing reads
// or overwrites, and ends any salvage.
void rename_database(const std::filesystem::path& folder, const std::string& name);
void abandon_database(const std::filesystem::path& folder);

}  // namespace lazuli::store
