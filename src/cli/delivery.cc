#include "cli/delivery.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <fstream>

#include "cli/format.h"

namespace lazuli::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAside = ".lazuli-get-";

// Names come from whoever submitted the job. One must stay inside the folder, and leave room for its path.
bool is_safe(const fs::path& path) {
  const auto is_unsafe = [](const fs::path& part) {
    return part == ".." || part == "." || part.native().starts_with(kAside) ||
           part.native().size() > NAME_MAX;
  };
  return path.is_relative() && path.has_filename() && path.native().find('\0') == std::string::npos &&
         path.native().size() <= PATH_MAX / 4 && std::ranges::none_of(path, is_unsafe);
}

bool have_same_bytes(const fs::path& one, const fs::path& other) {
  std::ifstream first(one, std::ios::binary);
  std::ifstream second(other, std::ios::binary);
  return first && second &&
         std::equal(std::istreambuf_iterator(first), {}, std::istreambuf_iterator(second), {});
}

Descriptor enter(const fs::path& folder) {
  fs::create_directories(folder);
  Descriptor lock(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      std::error_code ignored;
      if (entry.path().filename().native().starts_with(kAside)) fs::remove_all(entry, ignored);
    }
  }
  flock(lock.get(), LOCK_SH);
  return lock;
}

}  // namespace

Delivery::Delivery(const Path& folder) : folder_(folder), lock_(enter(folder)), aside_(folder / kAside) {}

fs::path Delivery::add(Path name, std::string_view bytes) {
  if (!is_safe(name)) name = name.filename();
  while (is_safe(name) && !is_free(name)) name = "_" + name.string();
  for (size_t number = 1; !is_safe(name) || !is_free(name); ++number) name = fmt::format("file{}", number);
  names_.insert(name);
  fs::create_directories((aside_.path() / name).parent_path());
  append(name, bytes);
  return name;
}

void Delivery::add_exactly(const Path& name, std::string_view bytes) {
  if (add(name, bytes) != name) throw Error("cannot give a file the name {}", printable(name.string()));
}

void Delivery::append(const Path& name, std::string_view bytes) const {
  std::ofstream file(aside_.path() / name, std::ios::binary | std::ios::app);
  if (!(file << bytes << std::flush))
    throw Error("cannot write {}: {}", printable((folder_ / name).string()), system_reason());
}

void Delivery::finish(const Path& script) const {
  for (const Path& name : names_) {
    if (fs::exists(folder_ / name) && !have_same_bytes(folder_ / name, aside_.path() / name))
      throw Error("{} exists, with other contents: choose another folder",
                  printable((folder_ / name).string()));
  }
  const auto move_in = [&](const Path& name) {
    fs::create_directories((folder_ / name).parent_path());
    if (!fs::exists(folder_ / name)) fs::rename(aside_.path() / name, folder_ / name);
  };
  for (const Path& name : names_) {
    if (name != script) move_in(name);
  }
  if (script.empty()) return;
  move_in(script);
  fs::permissions(folder_ / script, fs::perms::owner_exec, fs::perm_options::add);
}

void Delivery::replace(const std::vector<Move>& moves) const {
  const auto refuse = [&](const Path& path, std::string_view reason) {
    throw Error("cannot write {}: {}", printable((folder_ / path).string()), printable(reason));
  };
  for (const auto& [name, path] : moves) {
    if (fs::is_directory(fs::symlink_status(folder_ / path))) refuse(path, "it is a folder");
    for (Path above = path.parent_path(); !above.empty(); above = above.parent_path()) {
      if (const fs::file_status status = fs::symlink_status(folder_ / above);
          exists(status) && !is_directory(status))
        refuse(path, fmt::format("{} is a file or a link", (folder_ / above).string()));
    }
  }
  for (const auto& [name, path] : moves) {
    Descriptor folder(dup(lock_.get()));
    for (const Path& part : path.parent_path()) {
      mkdirat(folder.get(), part.c_str(), ACCESSPERMS);
      folder =
          Descriptor(openat(folder.get(), part.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
      if (!folder.valid()) refuse(path, system_reason());
    }
    if (renameat(AT_FDCWD, (aside_.path() / name).c_str(), folder.get(), path.filename().c_str()) != 0)
      refuse(path, system_reason());
  }
}

// It is no file's or folder's yet, and does not lead through a file.
bool Delivery::is_free(const Path& name) const {
  for (Path folder = name.parent_path(); !folder.empty(); folder = folder.parent_path()) {
    if (names_.contains(folder)) return false;
  }
  return !fs::exists(aside_.path() / name);
}

}  // namespace lazuli::cli
