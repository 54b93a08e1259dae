#include "node/held_blocks.h"

#include <algorithm>
#include <utility>

namespace lazuli::node {

void HeldBlocks::use(const std::vector<Hash>& program) {
  for (const Hash& hash : program) ++blocks_[hash].programs;
}

void HeldBlocks::retire(std::vector<Hash> program) {
  if (const auto same = std::ranges::find(idle_, program, &Idle::program); same != idle_.end()) drop(same);
  size_t bytes = 0;
  for (const Hash& hash : program) bytes += sizeof hash + blocks_.at(hash).bytes;
  idle_.push_back({std::move(program), bytes});
  idle_bytes_ += bytes;
  if (bytes > kMaxIdleBytes) drop(std::prev(idle_.end()));
  while (idle_bytes_ > kMaxIdleBytes) drop(idle_.begin());
}

void HeldBlocks::drop(const std::deque<Idle>::iterator& idle) {
  std::vector<Hash> unused;
  for (const Hash& hash : idle->program) {
    if (--blocks_.at(hash).programs == 0 && blocks_.extract(hash).mapped().bytes > 0) unused.push_back(hash);
  }
  code::Loader::instance().release(unused);
  idle_bytes_ -= idle->bytes;
  idle_.erase(idle);
}

void HeldBlocks::add(std::span<const code::BlockView> blocks) {
  code::Loader::instance().add(blocks);
  std::vector<Hash> needless;
  for (const auto& [hash, bytes] : blocks) {
    const auto found = blocks_.find(hash);
    if (found == blocks_.end() || std::exchange(found->second.bytes, bytes.size()) > 0)
      needless.push_back(hash);
  }
  code::Loader::instance().release(needless);
}

bool HeldBlocks::contains(const Hash& block) const {
  const auto found = blocks_.find(block);
  return found != blocks_.end() && found->second.bytes > 0;
}

}  // namespace lazuli::node
