#include "store/records/sqlite_files.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sqlite3.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/file.h"
#include "base/temporary_folder.h"
#include "base/time.h"

namespace lazuli::store {
namespace {

constexpr int kVersionWithSystemCalls = 3;
constexpr int kMaxTries = 16;
// A drive may take seconds over each read of a bad sector.
constexpr Duration kPatience = 1s;

struct Methods {
  sqlite3_io_methods patient;  // First, so that a file leads to the rest.
  const sqlite3_io_methods* usual;
};

sqlite3_vfs* usual_vfs() {
  static sqlite3_vfs* const vfs = sqlite3_vfs_find(nullptr);
  return vfs;
}

int read_patiently(sqlite3_file* file, void* bytes, int size, sqlite3_int64 offset) {
  const auto read = reinterpret_cast<const Methods*>(file->pMethods)->usual->xRead;
  const int earlier_failure = errno;
  const Time deadline = now() + kPatience;
  for (int tries = 1;; ++tries) {
    const int code = read(file, bytes, size, offset);
    if (code == SQLITE_OK || code == SQLITE_IOERR_SHORT_READ) {
      // SqliteTable tells failed reads from damage by it.
      errno = earlier_failure;
      return code;
    }
    if (tries == kMaxTries || now() >= deadline) return code;
  }
}

int open_patiently(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* file, int flags, int* flags_used) {
  static std::mutex mutex;
  static std::map<const sqlite3_io_methods*, Methods> known;
  const int code = usual_vfs()->xOpen(usual_vfs(), name, file, flags, flags_used);
  if (code != SQLITE_OK) return code;
  const std::scoped_lock lock(mutex);
  const auto [entry, is_new] = known.try_emplace(file->pMethods, *file->pMethods, file->pMethods);
  if (is_new) entry->second.patient.xRead = &read_patiently;
  file->pMethods = &entry->second.patient;
  return code;
}

// The first to open a database clears the log's index by cutting it to three bytes, a size that no other of
// SQLite's files is given. Zeros say the same.
int truncate_or_clear(int descriptor, off_t size) {
  constexpr off_t kClearedIndexBytes = 3;
  if (struct stat file{};
      size == kClearedIndexBytes && fstat(descriptor, &file) == 0 && file.st_size > size) {
    const std::string zeros(file.st_size, '\0');
    if (pwrite(descriptor, zeros.data(), zeros.size(), 0) == file.st_size) return 0;
  }
  return ftruncate(descriptor, size);
}

}  // namespace

const char* replica_vfs() {
  static const char* const name = [] {
    static sqlite3_vfs vfs = *usual_vfs();
    vfs.zName = "lazuli";
    vfs.xOpen = &open_patiently;
    const auto replacement = reinterpret_cast<sqlite3_syscall_ptr>(&truncate_or_clear);
    if (vfs.iVersion < kVersionWithSystemCalls || vfs.xSetSystemCall == nullptr ||
        vfs.xSetSystemCall(&vfs, "ftruncate", replacement) != SQLITE_OK ||
        sqlite3_vfs_register(&vfs, 0) != SQLITE_OK) {
      throw Error("SQLite {} does not let a replica adapt its use of files", sqlite3_libversion());
    }
    return vfs.zName;
  }();
  return name;
}

std::optional<bool> does_log_index_keep_room() {
  constexpr size_t kIndexBytes = 64 << 10;  // Twice what SQLite would make.
  const char* const vfs = replica_vfs();
  try {
    const TemporaryFolder folder(std::filesystem::temp_directory_path() / "lazuli-sqlite-");
    const std::string name = absolute(folder.path() / "trial.db").string();
    replace_file(name + "-shm", std::string(kIndexBytes, '\0'));
    sqlite3* opened = nullptr;
    sqlite3_open_v2(name.c_str(), &opened, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, vfs);
    const std::unique_ptr<sqlite3, decltype(&sqlite3_close)> database(opened, &sqlite3_close);
    if (sqlite3_exec(opened, "PRAGMA synchronous = OFF; PRAGMA journal_mode = WAL; PRAGMA user_version",
                     nullptr, nullptr, nullptr) != SQLITE_OK) {
      return std::nullopt;
    }
    return std::filesystem::file_size(name + "-shm") == kIndexBytes;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

void make_log_index(const std::filesystem::path& database) {
  // Only an empty file takes the flag, and only such file systems know it.
  const Descriptor index(
      open((database.string() + "-shm").c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  int flags = 0;
  if (!index.valid() || ioctl(index.get(), FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_NOCOW_FL;
  ioctl(index.get(), FS_IOC_SETFLAGS, &flags);
}

}  // namespace lazuli::store
