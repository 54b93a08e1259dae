// Where a Witness keeps its copies: each in a file, or else in memory, without its bulky records. One thread.
//
// Nothing is synced, and errors are only logged, since no promise rests on a node's disk. The files take no
// more than they leave free.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "base/hash.h"
#include "store/protocol.pb.h"

namespace lazuli::store {

class Testimonies {
 public:
  // No other cluster may use the folder. With an empty path, all are kept in memory.
  explicit Testimonies(std::filesystem::path folder);

  [[nodiscard]] std::set<Hash> subjects() const;
  // Nothing, too, if its file is damaged.
  [[nodiscard]] std::optional<Testimony> find(const Hash& subject) const;
  // Any other about its subject goes, even if there is no room for this one.
  void put(Testimony testimony);
  void erase(const Hash& subject);

 private:
  bool write(const Hash& subject, const std::string& bytes);

  const std::filesystem::path folder_;
  std::map<Hash, uint64_t> file_bytes_;
  std::map<Hash, Testimony> in_memory_;
  uint64_t disk_bytes_ = 0;
  size_t memory_bytes_ = 0;
};

}  // namespace lazuli::store
