#include "store/records/folder.h"

#include <endian.h>
#include <fcntl.h>
#include <mntent.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <memory>

#include "base/file.h"
#include "base/file_identity.h"
#include "store/records/disk.h"

namespace lazuli::store {

namespace fs = std::filesystem;

namespace {

// The type of the innermost mount around the folder, or "" if the table cannot be read.
std::string file_system_of(const fs::path& folder, const fs::path& mounts) {
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent(mounts.c_str(), "re"), &endmntent);
  std::string type;
  size_t longest = 0;
  std::array<char, size_t{3} * PATH_MAX> line{};
  for (mntent entry{}; table && getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr;) {
    const fs::path point = entry.mnt_dir;
    if (std::ranges::mismatch(point, folder).in1 != point.end() || point.native().size() < longest) continue;
    longest = point.native().size();
    type = entry.mnt_type;
  }
  return type;
}

bool is_on_network(std::string_view type) {
  constexpr auto kTypes = std::to_array<std::string_view>(
      {"afs",   "beegfs",    "ceph",    "ceph-fuse", "cifs", "coda",          "daos",  "gcsfuse", "gfs2",
       "gpfs",  "glusterfs", "juicefs", "lustre",    "mfs",  "mountpoint-s3", "nfs",   "nfs4",    "ocfs2",
       "panfs", "pvfs2",     "rclone",  "s3fs",      "smb3", "smbfs",         "sshfs", "wekafs"});
  if (constexpr std::string_view kFuse = "fuse."; type.starts_with(kFuse)) type.remove_prefix(kFuse.size());
  return std::ranges::count(kTypes, type) > 0;
}

fs::path place_of(const fs::path& database) { return database.string() + ".place"; }

bool is_copy(const fs::path& database) {
  // The start of SQLite's header.
  struct Header {
    std::array<char, 18> before;
    std::array<char, 2> mode;
    std::array<char, 40> between;
    uint32_t big_endian_format;
  } header{};
  constexpr std::array<char, 2> kRollbackMode = {1, 1};
  const Descriptor opened(open(database.c_str(), O_RDONLY | O_CLOEXEC));
  if (pread(opened.get(), &header, sizeof header, 0) < 0) return false;
  if (header.mode == kRollbackMode) return true;
  // A replica of format 1 may have kept nothing beside its database.
  return be32toh(header.big_endian_format) > 1 && !is_there(database.parent_path() / kBallastName) &&
         !is_there(database.string() + "-wal") && !is_there(companion_of(database));
}

}  // namespace

Descriptor claim_folder(const fs::path& folder, const fs::path& mounts) {
  Descriptor claim(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (claim.get() < 0) throw Error("cannot open {}: {}", folder.string(), system_reason());
  if (const std::string type = file_system_of(canonical(folder), mounts); is_on_network(type)) {
    throw Error("{} is on a network file system ({}), where a replica could lose data: use a local disk",
                folder.string(), type);
  }
  if (flock(claim.get(), LOCK_EX | LOCK_NB) != 0) throw Error("another replica is using {}", folder.string());
  // SQLite syncs the folder, but not the entries that lead to it, of which any may be new.
  for (fs::path above = canonical(folder); above.has_relative_path();) {
    above = above.parent_path();
    const Descriptor opened(open(above.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (opened.valid() && fsync(opened.get()) != 0 && (errno == EIO || errno == ENOSPC))
      throw Error("cannot sync {}: {}", above.string(), system_reason());
  }
  return claim;
}

bool is_out_of_place(const fs::path& database) {
  constexpr size_t kMostBytes = 4096;
  const std::string identity = identity_of(database);
  return !identity.empty() && is_there(place_of(database)) &&
         read_file(place_of(database), kMostBytes) != identity;
}

void note_place(const fs::path& database) {
  const std::string identity = identity_of(database);
  try {
    if (identity.empty() || (is_there(place_of(database)) && !is_out_of_place(database))) return;
    save_file(place_of(database), identity, S_IRUSR | S_IWUSR);
  } catch (const Error&) {
    unlink(place_of(database).c_str());
  }
}

bool is_there(const fs::path& file) {
  if (access(file.c_str(), F_OK) == 0) return true;
  if (errno != ENOENT) throw Error("cannot look for {}: {}", file.string(), system_reason());
  return false;
}

void sync_path(const fs::path& path) {
  const Descriptor opened(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  // SQLite makes the one, and says what is wrong with the other.
  if (!opened.valid() && (errno == ENOENT || errno == EACCES)) return;
  if (!opened.valid() || fsync(opened.get()) != 0)
    throw Error("cannot sync {}: {}", path.string(), system_reason());
}

void rename_database(const fs::path& folder, const std::string& name) {
  for (const std::string_view suffix : kSuffixes) {
    const std::string from = (folder / kFileName).string().append(suffix);
    const std::string to = (folder / name).string().append(suffix);
    if (rename(from.c_str(), to.c_str()) != 0 && errno != ENOENT)
      throw Error("cannot rename {}: {}", from, system_reason());
  }
  sync_path(folder);
}

void abandon_database(const fs::path& folder) {
  unlink((folder / kSalvagingName).c_str());
  for (size_t number = 1;; ++number) {
    const std::string name = fmt::format("abandoned-{}-{}", number, kFileName);
    if (is_there(folder / name)) continue;
    rename_database(folder, name);
    // Without a database it means nothing, so it can go last.
    std::error_code ignored;
    return fs::rename(companion_of(folder / kFileName), companion_of(folder / name), ignored);
  }
}

void disown_copied_database(const fs::path& folder) {
  const fs::path database = folder / kFileName;
  if (!is_copy(database)) return;
  const Descriptor mark(open(copy_mark_of(database).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!mark.valid() || (unlink(companion_of(database).c_str()) != 0 && errno != ENOENT))
    throw DiskUnusable("cannot mark {} as a copy: {}", database.string(), system_reason());
}

}  // namespace lazuli::store
