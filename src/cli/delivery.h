// Files that are written aside, and then moved into a folder unless one would replace different contents.
// All throw Error.
#pragma once

#include <filesystem>
#include <set>
#include <string_view>
#include <vector>

#include "base/descriptor.h"
#include "base/temporary_folder.h"

namespace lazuli::cli {

class Delivery {
 public:
  using Path = std::filesystem::path;

  struct Move {
    Path name;
    Path path;
  };

  // Removes what deliveries that were killed have left there.
  explicit Delivery(const Path& folder);

  // Begins a file, and returns its name: the one wanted, if that is safe and free.
  Path add(Path name, std::string_view bytes = {});
  // For a file whose name is its meaning.
  void add_exactly(const Path& name, std::string_view bytes = {});
  void append(const Path& name, std::string_view bytes) const;
  [[nodiscard]] bool has(const Path& name) const { return names_.contains(name); }

  // The script is made executable. It arrives last, so it never runs on a part of the files.
  void finish(const Path& script = {}) const;
  // Instead of that: moves each file to a path of its own, over any file there, and through no link.
  void replace(const std::vector<Move>& moves) const;

 private:
  [[nodiscard]] bool is_free(const Path& name) const;

  Path folder_;
  Descriptor lock_;  // On the folder, and shared by all deliveries that are under way.
  TemporaryFolder aside_;
  std::set<Path> names_;
};

}  // namespace lazuli::cli
