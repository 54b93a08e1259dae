#include "cli/delivery.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <set>

#include "base/error.h"
#include "cli/format.h"

namespace lazuli::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAside = ".lazuli-get-";
// More files are synced with their whole file system, which then takes less time.
constexpr size_t kMostSyncedSingly = 64;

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

const fs::path& made(const fs::path& folder) {
  fs::create_directories(folder);
  return folder;
}

// What cannot be synced answers EINVAL.
bool sync(const fs::path& path, int (*how)(int)) {
  const Descriptor opened(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return opened.valid() && (how(opened.get()) == 0 || errno == EINVAL);
}

}  // namespace

Delivery::Delivery(const Path& folder) : folder_(folder), aside_(made(folder) / kAside) {}

void Delivery::fail(const Path& path, std::string_view reason) const {
  throw Error("cannot write {}: {}", printable((folder_ / path).string()), printable(reason));
}

fs::path Delivery::add(Path name, std::string_view bytes) {
  if (!is_safe(name)) name = name.filename();
  while (is_safe(name) && !is_free(name)) name = "_" + name.string();
  for (size_t number = 1; !is_safe(name) || !is_free(name); ++number) name = fmt::format("file{}", number);
  fs::create_directories((aside_.path() / name).parent_path());
  append(name, bytes);
  return name;
}

void Delivery::add_exactly(const Path& name, std::string_view bytes) {
  if (add(name, bytes) != name) throw Error("cannot give a file the name {}", printable(name.string()));
}

void Delivery::append(const Path& name, std::string_view bytes) {
  const Path file = aside_.path() / name;
  const auto [entry, is_new] = sizes_.try_emplace(name);
  if ((is_new && !std::ofstream(file)) || !append_to_file(file, bytes)) fail({}, system_reason());
  entry->second += bytes.size();
}

void Delivery::sync_files(const std::vector<Move>& moves) const {
  const bool is_few = moves.size() <= kMostSyncedSingly;
  if (!is_few && !sync(aside_.path(), syncfs)) fail({}, system_reason());
  for (const auto& [name, path] : moves) {
    if (is_few && !sync(aside_.path() / name, fsync)) fail(path, system_reason());
    if (std::error_code gone; fs::file_size(aside_.path() / name, gone) != sizes_.at(name))
      fail(path, "another program has changed or removed its draft");
  }
}

void Delivery::sync_folders(const std::vector<Move>& moves) const {
  std::set<Path> folders{""};
  for (const Move& move : moves) {
    for (Path above = move.path.parent_path(); folders.insert(above).second;) above = above.parent_path();
  }
  const bool is_few = folders.size() <= kMostSyncedSingly;
  if (!is_few) folders = {""};
  for (const Path& folder : folders) {
    if (!sync(folder_ / folder, is_few ? fsync : syncfs)) fail(folder, system_reason());
  }
  // The folder itself may be new. The one above it need not be readable.
  sync(folder_ / "..", fsync);
}

void Delivery::finish(const Path& script) const {
  std::vector<Move> moves;
  for (const auto& [name, size] : sizes_) {
    if (!fs::exists(folder_ / name)) {
      moves.push_back({name, name});
    } else if (!have_same_bytes(folder_ / name, aside_.path() / name)) {
      throw Error("{} exists, with other contents: choose another folder",
                  printable((folder_ / name).string()));
    }
  }
  std::ranges::stable_partition(moves, [&](const Move& move) { return move.name != script; });
  sync_files(moves);
  for (const auto& [name, path] : moves) {
    fs::create_directories((folder_ / path).parent_path());
    fs::rename(aside_.path() / name, folder_ / path);
  }
  if (!script.empty()) fs::permissions(folder_ / script, fs::perms::owner_exec, fs::perm_options::add);
  sync_folders(moves);
}

void Delivery::replace(const std::vector<Move>& moves) const {
  for (const auto& [name, path] : moves) {
    if (fs::is_directory(fs::symlink_status(folder_ / path))) fail(path, "it is a folder");
    for (Path above = path.parent_path(); !above.empty(); above = above.parent_path()) {
      if (const fs::file_status status = fs::symlink_status(folder_ / above);
          exists(status) && !is_directory(status))
        fail(path, fmt::format("{} is a file or a link", (folder_ / above).string()));
    }
  }
  sync_files(moves);
  for (const auto& [name, path] : moves) {
    Descriptor folder(open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    for (const Path& part : path.parent_path()) {
      mkdirat(folder.get(), part.c_str(), ACCESSPERMS);
      folder =
          Descriptor(openat(folder.get(), part.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
      if (!folder.valid()) fail(path, system_reason());
    }
    if (renameat(AT_FDCWD, (aside_.path() / name).c_str(), folder.get(), path.filename().c_str()) != 0)
      fail(path, system_reason());
  }
  sync_folders(moves);
}

// It is no file's or folder's yet, and does not lead through a file.
bool Delivery::is_free(const Path& name) const {
  for (Path folder = name.parent_path(); !folder.empty(); folder = folder.parent_path()) {
    if (has(folder)) return false;
  }
  return !fs::exists(aside_.path() / name);
}

}  // namespace lazuli::cli
