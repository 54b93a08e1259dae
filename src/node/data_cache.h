// Chunks of stored data on a node's disk, each in a file. It is only a cache: nothing is synced, errors are
// logged, and what is missing or damaged comes from the store. One thread.
//
// A chunk is checked against its SHA-256 once in a node's life, and after that against a fingerprint that is
// ten times as quick. A file's name has the data's folder too, so knowing a hash gives nobody another's
// chunk. While it holds any, it keeps asking the store which folders have been erased, and removes their
// files.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <functional>
#include <list>
#include <optional>
#include <string>

#include "store/node_link.h"

namespace lazuli::node {

class DataCache {
 public:
  // It also takes no more than it leaves free.
  static constexpr uint64_t kMaxBytes = uint64_t{16} << 30;

  // Gets nothing if the store does not have it.
  using Done = std::function<void(std::optional<std::string>)>;
  // Where a chunk is looked for before the store. It gives only checked chunks, and may give nothing.
  using Source = std::function<void(const std::string& hash, Done done)>;

  // An empty path caches nothing.
  DataCache(store::NodeLink& store, std::filesystem::path folder);

  // As NodeLink::read_input, but it may call `done` at once.
  void read(const Hash& job, const store::DataVersion& data, uint64_t index, const Done& done,
            const Source& source = {});
  // Likewise, by the chunk's hash.
  void get(const Hash& job, const store::DataVersion& data, const std::string& hash, Done done,
           const Source& source = {});
  // Its file may yet turn out to be damaged.
  [[nodiscard]] bool has(const store::DataVersion& data, const std::string& hash) const {
    return by_name_.contains(name_of(data, hash));
  }
  // For chunks from and to other nodes. The second keeps the bytes, and returns true, if they match the hash.
  std::optional<std::string> find(const store::DataVersion& data, const std::string& hash);
  bool accept(const store::DataVersion& data, const std::string& hash, const std::string& bytes);
  // The disk has refused what a job must spill. It removes the files that were used longest ago.
  void give_way();

 private:
  using Name = std::pair<Hash, Hash>;  // The data's folder, and the chunk's hash.
  struct File {
    Name name;
    uint64_t bytes = 0;
    std::optional<size_t> fingerprint;
  };

  static Name name_of(const store::DataVersion& data, const std::string& hash);
  std::optional<std::string> load(const Name& name);
  void save(const Name& name, const std::string& bytes);
  void add(const File& file);
  void remove(Name name);
  void watch_deletions();
  [[nodiscard]] std::filesystem::path path_of(const Name& name) const;

  store::NodeLink& store_;
  std::filesystem::path folder_;
  std::list<File> files_;  // The one that was used last is last.
  absl::flat_hash_map<Name, std::list<File>::iterator> by_name_;
  absl::flat_hash_map<Name, std::vector<Done>> awaited_;
  uint64_t bytes_ = 0;
  bool is_watching_ = false;
};

}  // namespace lazuli::node
