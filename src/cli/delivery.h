// Files that are written aside, and then moved into a folder unless one would replace different contents.
// A file arrives only once all its bytes are on the disk. All throw Error.
#pragma once

#include <filesystem>
#include <map>
#include <string_view>
#include <vector>

#include "base/draft_folder.h"

namespace lazuli::cli {

class Delivery {
 public:
  using Path = std::filesystem::path;

  struct Move {
    Path name;
    Path path;
  };

  explicit Delivery(const Path& folder);

  // Begins a file, and returns its name: the one wanted, if that is safe and free.
  Path add(Path name, std::string_view bytes = {});
  // For a file whose name is its meaning.
  void add_exactly(const Path& name, std::string_view bytes = {});
  void append(const Path& name, std::string_view bytes);
  [[nodiscard]] bool has(const Path& name) const { return sizes_.contains(name); }
  [[nodiscard]] uint64_t size_of(const Path& name) const { return has(name) ? sizes_.at(name) : 0; }

  // The script is made executable. It arrives last, so it never runs on a part of the files.
  void finish(const Path& script = {}) const;
  // Instead of that: moves each file to a path of its own, over any file there, and through no link.
  void replace(const std::vector<Move>& moves) const;

 private:
  [[nodiscard]] bool is_free(const Path& name) const;
  [[noreturn]] void fail(const Path& path, std::string_view reason) const;
  void sync_files(const std::vector<Move>& moves) const;
  void sync_folders(const std::vector<Move>& moves) const;

  Path folder_;
  DraftFolder aside_;
  std::map<Path, uint64_t> sizes_;  // Of the files that have been begun, by name.
};

}  // namespace lazuli::cli
