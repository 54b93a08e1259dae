#include "code/frame_table.h"

#include <absl/container/node_hash_map.h>
#include <sys/mman.h>

#include <tuple>
#include <vector>

#include "base/error.h"
#include "code/abi.h"

namespace lazuli::code {

namespace {

constexpr size_t kShadowBytes = abi::kBlocksEnd - abi::kBlocksAddress + sizeof(uint32_t);

constexpr size_t kFramesBytes = kShadowBytes / sizeof(uint32_t) * sizeof(abi::Frame);

using Shape = std::tuple<uint32_t, bool, uint16_t, std::vector<uint16_t>>;

using internal::frames;
using internal::shadow;

// Owns the roots that `frames` points to.
absl::node_hash_map<Shape, uint32_t>& numbers() {
  static absl::node_hash_map<Shape, uint32_t> numbers;
  return numbers;
}

void* reserve(size_t bytes) {
  void* memory =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw Error("cannot reserve address space for the table of frames");
  return memory;
}

}  // namespace

void reserve_frames() {
  if (frames == nullptr) frames = static_cast<abi::Frame*>(reserve(kFramesBytes));
  if (shadow == nullptr) shadow = static_cast<uint32_t*>(reserve(kShadowBytes));
}

void add_frame(uint32_t image_address, const CallSite& site) {
  reserve_frames();
  const uint16_t thunk = site.thunk.value_or(abi::kNoThunk);
  const auto [found, is_new] = numbers().try_emplace(
      Shape{site.frame_words, site.only_updates, thunk, site.roots}, numbers().size() + 1);
  if (is_new)
    frames[found->second - 1] = {site.frame_words, site.only_updates, thunk, std::get<3>(found->first)};
  internal::shadow_of(image_address + site.return_offset) = found->second;
}

void clear_frames() {
  if (shadow != nullptr) munmap(shadow, kShadowBytes);
  shadow = nullptr;
  numbers().clear();
}

}  // namespace lazuli::code
