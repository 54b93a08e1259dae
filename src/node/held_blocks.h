// The blocks that one node has in memory. It checks their hashes, and leaves the rest to its workers. One
// thread.
//
// A block is held while a run here lists it. The programs that ended last stay too, up to kMaxIdleBytes, so
// that a sweep fetches its code once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "code/loader.h"

namespace lazuli::node {

class HeldBlocks {
 public:
  static constexpr size_t kMaxIdleBytes = size_t{8} << 20;

  // A run begins.
  void use(const std::vector<Hash>& program);
  void retire(std::vector<Hash> program);

  // Throws Error, and keeps nothing, unless all match their hashes. Ignores those that no program lists.
  void add(std::span<const code::BlockView> blocks);
  [[nodiscard]] bool contains(const Hash& block) const { return !bytes(block).empty(); }
  // Empty unless it is held.
  [[nodiscard]] std::string_view bytes(const Hash& block) const;

 private:
  struct Block {
    size_t programs = 0;
    std::string bytes;
  };
  struct Idle {
    std::vector<Hash> program;
    size_t bytes = 0;
  };

  void drop(const std::deque<Idle>::iterator& idle);

  absl::flat_hash_map<Hash, Block> blocks_;
  std::deque<Idle> idle_;  // Oldest first.
  size_t idle_bytes_ = 0;
};

}  // namespace lazuli::node
