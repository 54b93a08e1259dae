// The folder for large parts, which all of a cluster's machines share, or else is the node's own. Others may
// read and write there, so every piece is encrypted and authenticated, under a key that is good for one file
// of one job.
//
// The calls are the loop's. A thread of its own does the work, in order, since a shared disk may stall. Each
// `done` is called from a later poll().
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"

namespace lazuli::node {

class Vault {
 public:
  struct Options {
    std::filesystem::path folder;  // Empty for none.
    Hash key;                      // A secret of the cluster.
    bool is_shared = true;
    bool has_thread = true;  // Otherwise each call does its work itself.
  };

  // A file that is being written. It must be finished or given up.
  class Draft;
  // `obstacle` is empty if all went well.
  using Finished = std::function<void(const Hash& hash, const std::string& obstacle)>;
  // How far a file has been read.
  struct Bookmark {
    int64_t offset = 0;
    uint64_t pieces = 0;
    Hash hash;
  };
  struct Portion {
    std::vector<std::string> pieces;
    std::optional<Bookmark> next;  // Unless the file has ended, or failed.
    std::string obstacle;
    bool is_damaged = false;  // Otherwise the obstacle may pass, as when the folder is not mounted.
  };
  // `file_bytes` is 0 if it cannot be read.
  using Range = std::function<void(std::string bytes, uint64_t file_bytes)>;

  // `wake` makes the loop call poll(). It is called from any thread.
  Vault(const Options& options, std::function<void()> wake);
  Vault(const Vault&) = delete;
  Vault& operator=(const Vault&) = delete;
  ~Vault();

  [[nodiscard]] bool exists() const { return !folder_.empty(); }
  [[nodiscard]] bool is_shared() const { return exists() && is_shared_; }
  [[nodiscard]] std::string key_name() const;  // It tells keys apart, and is no secret.

  std::shared_ptr<Draft> begin(const Hash& job, const std::string& name);
  void append(const std::shared_ptr<Draft>& draft, std::string piece, std::function<void()> done);
  // The file then survives a loss of power.
  void finish(const std::shared_ptr<Draft>& draft, Finished done);
  void give_up(std::shared_ptr<Draft> draft);
  void read(const Hash& job, const std::string& name, const Hash& hash, const Bookmark& from,
            std::function<void(Portion)> done);

  // These two move a file between vaults as it is. A copy replaces any file of its name, once it is finished.
  std::shared_ptr<Draft> begin_copy(const Hash& job, const std::string& name);
  void read_range(const Hash& job, const std::string& name, uint64_t offset, size_t most_bytes, Range done);

  void remove_if(const Hash& job, std::function<bool(const std::string& name)> is_old);
  void remove_all(const Hash& job);
  void list_jobs(std::function<void(std::vector<Hash>)> done);

  void poll();

 private:
  struct Queue;
  using Step = std::function<std::function<void()>()>;  // It gives what the loop is to do next, if anything.

  void run(Step step);
  [[nodiscard]] Hash key_of(const Hash& job, const std::string& name) const;

  std::filesystem::path folder_;
  Hash key_;
  bool is_shared_;
  bool has_thread_;
  uint64_t copies_ = 0;
  std::shared_ptr<Queue> queue_;
};

}  // namespace lazuli::node
