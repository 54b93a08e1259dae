// The mail of one exchange for one shard. It lies together, so that it is read in one sweep, also from the
// disk, and freed as soon as its target has taken it. Thread-safe.
//
//     filling --open--> opened --all of its zones are finished, or a sheet is damaged--> gone
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "table/entries.h"
#include "table/sheet.h"

namespace lazuli::table {

class Bin {
 public:
  struct Contents {
    std::vector<std::shared_ptr<const std::string>> sheets;
    std::vector<Entries> pieces;  // By their ranks.
  };

  // `most_bytes` bounds a sheet that has several pieces.
  void add(Word rank, const Entries& entries, Stock& stock, size_t most_bytes);
  // Null if it is gone.
  std::shared_ptr<const Contents> open();
  // For a zone that is so many levels below the shard.
  void finish(int levels);
  // Returns whether all of it is there now.
  bool move_to_disk();

 private:
  void discard();

  std::mutex mutex_;
  std::vector<Sheet> sheets_;
  size_t added_bytes_ = 0;
  std::shared_ptr<const Contents> contents_;
  double unfinished_share_ = 1;
};

}  // namespace lazuli::table
