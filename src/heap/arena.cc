#include "heap/arena.h"

namespace lazuli::heap {
namespace {

constexpr size_t kSmallPagesBytes = size_t{128} << 30;  // They come first.
constexpr size_t kChunks = Arena::kBytes >> kChunkShift;

}  // namespace

Arena::Arena()
    : region_(kBytes, kHugePageBytes),
      fates_(kChunks * sizeof(Fate), kHugePageBytes),
      marks_(kBytes / kMarksPerWord, kHugePageBytes),
      tables_{reinterpret_cast<uintptr_t>(region_.begin()), reinterpret_cast<Fate*>(fates_.begin()),
              marks_.begin()} {
  uint64_t* border = region_.begin() + kSmallPagesBytes / kWordBytes;
  free_[static_cast<size_t>(Pages::Small)].add({region_.begin(), border});
  free_[static_cast<size_t>(Pages::Huge)].add({border + kHugePageWords, region_.end()});
  region_.use_huge_pages(kSmallPagesBytes, kBytes);
  marks_.use_huge_pages(kSmallPagesBytes / kMarksPerWord, SIZE_MAX);
}

Arena& Arena::instance() {
  static auto* arena = new Arena;  // Heaps may outlive main().
  return *arena;
}

Words Arena::take(size_t words, Pages pages) {
  const std::scoped_lock lock(mutex_);
  const Words range = free_[static_cast<size_t>(pages)].take(words);
  if (range.empty())
    throw OutOfMemory("out of memory: no addresses are left for {} bytes", words * kWordBytes);
  return range;
}

void Arena::give_back(Words range) {
  const size_t from = tables_.offset(range.data());
  const size_t to = from + range.size_bytes();
  region_.release(from, to);
  marks_.release(from / kMarksPerWord, to / kMarksPerWord);
  const std::scoped_lock lock(mutex_);
  free_[static_cast<size_t>(from < kSmallPagesBytes ? Pages::Small : Pages::Huge)].add(range);
}

}  // namespace lazuli::heap
