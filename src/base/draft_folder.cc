#include "base/draft_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>
#include <random>

#include "base/error.h"
#include "base/hash.h"

namespace lazuli {
namespace {

namespace fs = std::filesystem;

// Equal for two processes only if each sees the other's locks in the folder.
std::string scope_of_locks(const fs::path& folder) {
  std::string boot;
  struct stat status{};
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot) || stat(folder.c_str(), &status) != 0)
    boot = std::to_string(std::random_device()());
  return Hash::of(fmt::format("{} {}", boot, status.st_dev)).hex().substr(0, 12);
}

Descriptor open_folder(const fs::path& path) {
  return Descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

}  // namespace

DraftFolder::DraftFolder(const fs::path& start) {
  const fs::path parent = absolute(start).parent_path();
  const std::string prefix = start.filename().string() + scope_of_locks(parent) + "-";
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(parent, ignored)) {
    if (!entry.path().filename().native().starts_with(prefix)) continue;
    const Descriptor other = open_folder(entry);
    if (flock(other.get(), LOCK_EX | LOCK_NB) == 0) {
      fs::remove_all(entry, ignored);
    } else if (errno == EWOULDBLOCK) {
      has_rival_ = true;
    }
  }
  // Until it is locked, another process may take it for dead. Where folders have no locks, none does.
  do {
    std::string name = parent / (prefix + "XXXXXX");
    if (mkdtemp(name.data()) == nullptr)
      throw Error("cannot make a folder in {}: {}", parent.string(), system_reason());
    path_ = name;
    lock_ = open_folder(path_);
    while (flock(lock_.get(), LOCK_EX) != 0 && errno == EINTR) {
    }
  } while (!exists(path_));
}

DraftFolder::~DraftFolder() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

bool append_to_file(const fs::path& file, std::string_view bytes) {
  std::ofstream out(file, std::ios::binary | std::ios::in | std::ios::ate);
  if (out << bytes) out.close();
  return out.good();
}

}  // namespace lazuli
