// The pieces that have been posted to one node's shards. It is only a cache: whatever is missing from it is
// taken from its source's thunk. Thread-safe.
//
// An exchange is one round in which every source shard sends entries to every target shard. A source posts
// numbered blocks. Each is cut into a piece for every stretch of hashes that a node owns, even an empty one,
// so a stretch is complete once it has as many pieces as there were blocks. The mailbox cuts each piece
// again, into a bin for every shard.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "table/bin.h"
#include "table/letter.h"

namespace lazuli::table {

// What a target shard asks for.
struct Claim {
  uint64_t exchange = 0;
  Zone zone;
  size_t blocks = 0;  // A spare counts as one.
};

class Mailbox {
 public:
  // Beyond the limit it drops the exchanges that have been idle for longest.
  explicit Mailbox(size_t limit_bytes, Disk* disk = nullptr) : stock_{limit_bytes, disk} {}

  void add(const Piece& piece);
  // All the pieces of a letter, each of which it notes. Throws Error if that is malformed.
  void add(std::string_view letter, absl::FunctionRef<void(uint64_t exchange, size_t entries)> note);
  // For a whole block, of an exchange whose owners have yet to be chosen.
  void hold(const Piece& piece);
  // Of the sources of those blocks, if there are any.
  [[nodiscard]] std::optional<int> held_depth(uint64_t exchange);
  // Hands on the blocks that it holds. No call returns while another is still doing so.
  void release(uint64_t exchange, absl::FunctionRef<void(const Piece&)> post);
  // All that an exchange will have. Throws Error if it is malformed.
  void add_spare(uint64_t exchange, Zone zone, std::string_view spare);
  // Null unless all are here. They may have entries beyond the claim.
  std::shared_ptr<const Bin::Contents> find(const Claim& claim);
  // The claim's pieces will not be needed again.
  void finish(const Claim& claim);
  // How many have come, or nothing if the rest will not be kept.
  std::optional<size_t> count(const Claim& claim);
  // Later pieces of it are dropped too.
  void close(uint64_t exchange);
  // Moves all to the disk, and drops the exchanges for which that fails.
  void shed();

  // How much has come for the exchange that was last used.
  size_t last_exchange_bytes();
  // In memory.
  [[nodiscard]] size_t bytes() const { return stock_.bytes; }

 private:
  // Of one stretch.
  struct Tray {
    Tray(Stretch stretch, int depth);
    [[nodiscard]] Zone zone_of(size_t bin) const { return {first.number + bin}; }

    const Zone first;
    std::vector<Bin> bins;
    absl::flat_hash_set<Word> ranks;  // Under the mutex. A source that runs again posts the same.
    std::atomic<size_t> filed = 0;    // How many of those are in their bins.
  };
  struct Box {
    std::map<Stretch, std::shared_ptr<Tray>> trays;
    std::vector<Sheet> held;  // A letter each.
    int held_depth = 0;
    size_t added_bytes = 0;
    uint64_t last_use = 0;
  };

  void add_part(Tray& tray, size_t bin, const Piece& piece, const Entries& part);
  // Null if the piece is not wanted.
  std::shared_ptr<Tray> admit(const Piece& piece);
  std::shared_ptr<Tray> fullest_tray(const Claim& claim);
  // With how many levels below it the claim is.
  std::pair<std::shared_ptr<Bin>, int> complete_bin(const Claim& claim);
  void keep_pages();
  void drop_excess();
  void drop(uint64_t exchange);

  Stock stock_;
  std::mutex releasing_;  // It is taken before the next.
  std::mutex mutex_;
  std::map<uint64_t, Box> boxes_;
  std::deque<uint64_t> closed_;  // The latest.
  uint64_t uses_ = 0;
};

}  // namespace lazuli::table
