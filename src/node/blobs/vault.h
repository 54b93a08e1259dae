// A folder for large parts, which all of a cluster's machines share, or else is one machine's own. Others may
// read and write there, so every piece is encrypted and authenticated, under a key that is good for one file
// of one job.
//
// The calls are the loop's, and are done in order. Each `done` is called from a later poll(), also if there
// is no folder or its disk hangs.
//
// Note [Marks]
// A missing file may have gone for good, or its folder may only be unmounted, or be another one of that name.
// So a folder gets a random *mark* before its first file, and a file's record has the marks of all that took
// it. Only a folder that has one of those can show that a copy is lost.
//
// Note [Twins]
// Both of a job's snapshots may name one file, and no partner copies one that is in a shared folder. So such
// a folder has every file twice. A read needs either of the two, and a check both.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "node/blobs/disk_queue.h"
#include "node/blobs/part_file.h"

namespace lazuli::node {

class Vault {
 public:
  struct Options {
    std::filesystem::path folder;  // Empty for none.
    Hash key;                      // A secret of the cluster.
    bool is_shared = true;
    bool has_thread = true;               // Otherwise each call does its work itself.
    bool takes_files = true;              // Otherwise it only gives and removes those that it has.
    Hash cluster;                         // It outlasts the key.
    uint64_t machine = 0;                 // It goes into the marks, in case the folder was copied to several.
    std::filesystem::path former_folder;  // Where earlier releases have left files, if anywhere.
  };

  struct File {
    Hash job;
    std::string name;

    auto operator<=>(const File&) const = default;
  };

  // A file that is being written. It must be finished or given up.
  struct Draft;
  struct Written {
    std::string obstacle;  // Empty if all has gone well so far.
    Hash hash;
    uint64_t mark = 0;
  };
  using OnWritten = std::function<void(const Written&)>;

  struct Read {
    Portion portion;
    std::string obstacle;
    bool is_lacking = false;      // It has no sound copy. Otherwise the obstacle may pass.
    std::vector<uint64_t> marks;  // The folder's, once the file has ended or is lacking.
  };
  using OnRead = std::function<void(Read)>;

  // `wake` makes the loop call poll(). It is called from any thread. Throws Error if it gets no thread.
  Vault(Options options, std::function<void()> wake);

  [[nodiscard]] bool exists() const { return !options_.folder.empty(); }
  [[nodiscard]] bool is_shared() const { return exists() && options_.is_shared; }
  [[nodiscard]] std::string key_name() const;  // It tells keys apart, and is no secret.

  // A copy replaces any file of its name, once it is finished.
  std::shared_ptr<Draft> begin(const File& file, bool is_copy, OnWritten done);
  void append(const std::shared_ptr<Draft>& draft, std::string piece, OnWritten done);
  // The file then survives a loss of power.
  void finish(const std::shared_ptr<Draft>& draft, OnWritten done);
  void give_up(std::shared_ptr<Draft> draft);

  void read(const File& file, const Hash& hash, const Bookmark& from, const OnRead& done,
            uint64_t portion_bytes = kPortionBytes);
  // Like reading to the end, but it gives no piece, and trusts most of them: see check_portion().
  void check(const File& file, const Hash& hash, uint32_t turn, OnRead done);

  // Gives hash_of_file(), unless it is missing or cannot be read.
  void identify(const File& file, const std::function<void(std::optional<Hash>)>& done);

  void remove_if(const Hash& job, std::function<bool(const std::string& name)> is_old);
  void remove_all(const Hash& job);
  void list_jobs(const std::function<void(std::vector<Hash>)>& done);
  void list_files(const std::function<void(std::vector<File>)>& done);

  void poll(Time now) { queue_.poll(now); }
  [[nodiscard]] Time next_poll(Time now) const { return queue_.next_poll(now); }

  // These two are for simulations, which have no thread.
  void set_hung(bool is_hung) { queue_.set_hung(is_hung); }
  void set_longest_file(uint64_t bytes) { longest_file_bytes_ = bytes; }

 private:
  void write(const std::shared_ptr<Draft>& draft, std::function<void(Draft&)> work, OnWritten done);
  void read(const File& file, std::function<Portion(const Twins&, const Hash& key)> work, const OnRead& done);
  void check_from(const File& file, const Hash& hash, uint32_t turn, const Bookmark& from, OnRead done);
  [[nodiscard]] Hash key_of(const File& file) const;
  [[nodiscard]] Twins paths_of(const File& file) const;

  Options options_;
  std::vector<std::filesystem::path> folders_in_use_;   // By this cluster. Each has all of its files.
  std::vector<std::filesystem::path> cluster_folders_;  // Those, and any that it used to have.
  uint64_t longest_file_bytes_ = UINT64_MAX;
  DiskQueue queue_;
};

}  // namespace lazuli::node
