// The pieces that have been posted to one node's shards. It is only a cache: whatever is missing from it is
// taken from its source's thunk. Thread-safe.
//
// An exchange is one round in which every source shard sends entries to every target shard. A source posts
// numbered blocks. Each is cut into a piece for every stretch of hashes that a node owns, even an empty one,
// so a stretch is complete once it has as many pieces as there were blocks. A letter is a series of pieces:
//
//   exchange | source << 32 | block | first hash | last hash | words | the piece, as a block
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "table/entries.h"

namespace lazuli::table {

using Letter = std::vector<Word>;

// Which block of which source.
struct Origin {
  uint64_t exchange = 0;
  uint32_t source = 0;
  uint32_t block = 0;
};

void add_piece(Letter& letter, Origin origin, Stretch stretch, const Entries& entries);

// What a target shard asks for.
struct Claim {
  uint64_t exchange = 0;
  Zone zone;
  size_t blocks = 0;  // Or 0 if they all come in one letter.
};

class Mailbox {
 public:
  struct Piece {
    Word origin = 0;
    std::shared_ptr<const Letter> letter;
    Entries entries;
  };
  using Pieces = std::shared_ptr<const std::vector<Piece>>;

  // Beyond the limit it drops the exchanges that have been idle for longest.
  explicit Mailbox(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Its pieces count for `exchange`, if that is given. Throws Error if it is malformed.
  void receive(Letter letter, std::optional<uint64_t> exchange = {});
  // In the order of their origins, or null unless all are here. They may have entries beyond the claim.
  Pieces find(const Claim& claim);
  // How many are here, or nothing if the rest will not be kept.
  std::optional<size_t> count(const Claim& claim);
  // Later pieces of it are dropped too.
  void close(uint64_t exchange);
  void clear();

  [[nodiscard]] size_t bytes() const { return bytes_; }

 private:
  struct Tray {
    absl::flat_hash_map<Word, Piece> arrived;  // By origin. A source that runs again posts the same.
    Pieces complete;

    [[nodiscard]] size_t size() const { return complete ? complete->size() : arrived.size(); }
  };
  struct Box {
    std::map<Stretch, Tray> trays;
    size_t bytes = 0;
    uint64_t last_use = 0;
  };

  Tray* fullest_tray(const Claim& claim);
  void keep_pages();
  void drop(uint64_t exchange);

  const size_t limit_bytes_;
  std::atomic<size_t> bytes_ = 0;
  std::mutex mutex_;
  std::map<uint64_t, Box> boxes_;
  std::deque<uint64_t> closed_;  // The latest.
  uint64_t uses_ = 0;
  size_t kept_bytes_ = 0;
};

}  // namespace lazuli::table
