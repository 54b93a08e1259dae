// A private folder for files that are not whole yet, beside their final place. One thread. All throw Error.
//
// Several machines may share that place, and a lock on a folder is known to one mount of one machine only. So
// a draft's name says which that is, and only there is a draft without a lock known to be dead.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/descriptor.h"

namespace lazuli {

class DraftFolder {
 public:
  // Its path begins with `start`. Removes the drafts like it that killed processes have left.
  explicit DraftFolder(const std::filesystem::path& start);
  DraftFolder(const DraftFolder&) = delete;
  DraftFolder& operator=(const DraftFolder&) = delete;
  ~DraftFolder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // Whether another draft like it was in use on this machine when this one was made.
  [[nodiscard]] bool has_rival() const { return has_rival_; }

 private:
  std::filesystem::path path_;
  Descriptor lock_;
  bool has_rival_ = false;
};

// Fails if the file has gone, and also if the disk is full but says so only at the close, as NFS does.
// Returns false with errno set.
[[nodiscard]] bool append_to_file(const std::filesystem::path& file, std::string_view bytes);

}  // namespace lazuli
