#include "node/held_blocks.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace lazuli::node {

void HeldBlocks::use(const std::vector<Hash>& program) {
  for (const Hash& hash : program) ++blocks_[hash].programs;
}

void HeldBlocks::retire(std::vector<Hash> program) {
  if (const auto same = std::ranges::find(idle_, program, &Idle::program); same != idle_.end()) drop(same);
  size_t bytes = 0;
  for (const Hash& hash : program) bytes += sizeof hash + blocks_.at(hash).bytes.size();
  idle_.push_back({std::move(program), bytes});
  idle_bytes_ += bytes;
  if (bytes > kMaxIdleBytes) drop(std::prev(idle_.end()));
  while (idle_bytes_ > kMaxIdleBytes) drop(idle_.begin());
}

void HeldBlocks::drop(const std::deque<Idle>::iterator& idle) {
  for (const Hash& hash : idle->program) {
    if (--blocks_.at(hash).programs == 0) blocks_.erase(hash);
  }
  idle_bytes_ -= idle->bytes;
  idle_.erase(idle);
}

void HeldBlocks::add(std::span<const code::BlockView> blocks) {
  for (const auto& [hash, bytes] : blocks) {
    if (bytes.empty() || Hash::of(bytes) != hash) throw Error("block {} does not match its hash", hash.hex());
  }
  for (const auto& [hash, bytes] : blocks) {
    if (const auto found = blocks_.find(hash); found != blocks_.end()) found->second.bytes = bytes;
  }
}

std::string_view HeldBlocks::bytes(const Hash& block) const {
  const auto found = blocks_.find(block);
  return found == blocks_.end() ? std::string_view{} : found->second.bytes;
}

}  // namespace lazuli::node
