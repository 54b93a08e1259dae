// The mail of one exchange for one shard. It lies together, so that it is read in one sweep, also from the
// disk, and freed as soon as its target has taken it. Thread-safe.
//
//     filling --open--> opened --all of its zones are finished, or a sheet is damaged--> gone
//
// It has either pieces in the order of their ranks, or runs. A set's hashes lie loose until they are a few
// blocks' worth, and are then packed as runs. A spare comes as runs.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "table/runs.h"
#include "table/sheet.h"

namespace lazuli::table {

class Bin {
 public:
  struct Contents {
    std::vector<std::shared_ptr<const std::string>> sheets;
    std::unique_ptr<Word[]> sorted;  // A run of those that lay loose.
    std::vector<Entries> pieces;     // By their ranks.
    Runs runs;
  };

  // `most_bytes` bounds a sheet that has several pieces.
  void add(Word rank, const Entries& entries, Stock& stock, size_t most_bytes);
  // `most_hashes` bounds those that lie loose.
  void add_loose(std::span<const Word> hashes, Stock& stock, size_t most_hashes);
  void add_run(Run run, Stock& stock);
  // Null if it is gone.
  std::shared_ptr<const Contents> open();
  // For a zone that is so many levels below the shard.
  void finish(int levels);
  // Returns whether all of it is there now.
  bool move_to_disk();

 private:
  struct Loose {
    std::vector<Sheet> sheets;
    size_t count = 0;
  };

  [[nodiscard]] bool is_filling() const { return !contents_ && unfinished_share_ > 0; }
  void pack(const Loose& loose, Stock& stock);
  void discard();

  std::mutex mutex_;
  std::vector<Sheet> sheets_;
  std::vector<Sheet> runs_;
  Loose loose_;
  size_t added_bytes_ = 0;
  std::shared_ptr<const Contents> contents_;
  double unfinished_share_ = 1;
};

}  // namespace lazuli::table
