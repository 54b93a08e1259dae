#include "code/frame_table.h"

#include <absl/container/node_hash_map.h>
#include <sys/mman.h>

#include <tuple>
#include <vector>

#include "base/error.h"
#include "code/abi.h"

namespace lazuli {

namespace {

constexpr size_t kShadowBytes = abi::kBlocksEnd - abi::kBlocksAddress + sizeof(uint32_t);

constexpr size_t kFramesBytes = kShadowBytes / sizeof(uint32_t) * sizeof(abi::Frame);

using Shape = std::tuple<uint32_t, bool, uint16_t, std::vector<uint16_t>>;

uint32_t* shadow = nullptr;    // One more than an index in `frames`, or 0.
abi::Frame* frames = nullptr;  // It never moves, since collectors read it while blocks are added.

// Owns the roots that `frames` points to.
absl::node_hash_map<Shape, uint32_t>& numbers() {
  static absl::node_hash_map<Shape, uint32_t> numbers;
  return numbers;
}

uint32_t& shadow_of(uint32_t address) { return shadow[(address - abi::kBlocksAddress) / sizeof(uint32_t)]; }

void* reserve(size_t bytes) {
  void* memory =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw Error("cannot reserve address space for the table of frames");
  return memory;
}

}  // namespace

void code::add_frame(uint32_t image_address, const CallSite& site) {
  if (frames == nullptr) frames = static_cast<abi::Frame*>(reserve(kFramesBytes));
  if (shadow == nullptr) shadow = static_cast<uint32_t*>(reserve(kShadowBytes));
  const uint16_t thunk = site.thunk.value_or(abi::kNoThunk);
  const auto [found, is_new] = numbers().try_emplace(
      Shape{site.frame_words, site.only_updates, thunk, site.roots}, numbers().size() + 1);
  if (is_new)
    frames[found->second - 1] = {site.frame_words, site.only_updates, thunk, std::get<3>(found->first)};
  shadow_of(image_address + site.return_offset) = found->second;
}

void code::clear_frames() {
  if (shadow != nullptr) munmap(shadow, kShadowBytes);
  shadow = nullptr;
  numbers().clear();
}

abi::Frame abi::frame_at(uint32_t return_address) {
  const uint32_t number = shadow_of(return_address);
  LAZULI_CHECK(number != 0);
  return frames[number - 1];
}

}  // namespace lazuli
