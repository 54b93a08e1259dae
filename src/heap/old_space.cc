#include "heap/old_space.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

#include "heap/file_pages.h"

namespace lazuli::heap {
namespace {

constexpr size_t kDenseWords = kChunkWords / 10 * 7;
constexpr size_t kLimitPerSpares = 32;
constexpr size_t kOwnedPerStock = 2;

}  // namespace

// A small job should not pay for clearing huge pages.
OldSpace::OldSpace(size_t evaluators, size_t threads, size_t most_bytes)
    : small_pages_words_((2 + evaluators / 4) * kHugePageWords),
      most_bytes_(most_bytes),
      has_room_for_spares_(evaluators * kHugePageBytes <= most_bytes / kLimitPerSpares),
      stock_(threads, most_bytes) {}

OldSpace::~OldSpace() {
  for (const auto [begin, end] : owned_.all()) {
    unmap_files({begin, end});
    arena_.give_back({begin, end});
  }
}

void OldSpace::check_room(size_t bytes) const {
  if (bytes > most_bytes_ || this->bytes() + bytes > 3 * most_bytes_) {
    throw OutOfMemory("out of memory: no room for an object of {} bytes under the limit of {}", bytes,
                      most_bytes_);
  }
}

// Whole chunks. Under the lock.
Words OldSpace::take(size_t words, Words* spare) {
  words = round_up(words, kChunkWords);
  if (const Words used_before = free_.take(words); !used_before.empty()) return used_before;
  Words fresh = spare != nullptr ? std::exchange(*spare, {}) : Words{};
  if (fresh.empty()) {
    const size_t whole = round_up(words, kHugePageWords);
    const bool is_small = owned_.words() + whole <= small_pages_words_;
    const Stock::Page page =
        is_small || whole > kHugePageWords
            ? Stock::Page{arena_.take(whole, is_small ? Arena::Pages::Small : Arena::Pages::Huge)}
            : stock_.take(is_tight_ ? 0 : owned_.words() / kOwnedPerStock);
    fresh = page.words;
    owned_.add(fresh);
    if (is_small || page.is_touched || !has_room_for_spares_ || is_tight_) spare = nullptr;
  }
  spare != nullptr ? * spare = fresh.subspan(words) : free_.add(fresh.subspan(words));
  return fresh.first(words);
}

uint64_t* OldSpace::allocate_elsewhere(Buffer& buffer, size_t words) {
  if (words < kLargeWords) {
    refill(buffer);
    return std::exchange(buffer.top, buffer.top + words);
  }
  const std::scoped_lock lock(mutex_);
  words = round_up(words + kSmallWords, kRunStepWords);
  Words room = take(words, nullptr);
  // A copy must not start in a condemned chunk, whose fate it would share.
  if (condemned_.empty()) {
    room = scraps_.add(room);
    scraps_.remove(room);
  }
  release(room.subspan(words));
  return runs_.emplace_back(Run{room.first(words), State::Large}).words.data();
}

void OldSpace::release(Words words) {
  const Words all = scraps_.add(words);
  const size_t offset = tables_.offset(all.data()) / kWordBytes;
  const Words rest = all.subspan(std::min(all.size(), round_up(offset, kChunkWords) - offset));
  const Words chunks = rest.first(rest.size() / kChunkWords * kChunkWords);
  if (chunks.empty()) return;
  scraps_.remove(chunks);
  free_.add(chunks);
}

void OldSpace::refill(Buffer& buffer) {
  const std::scoped_lock lock(mutex_);
  buffer.top = runs_.emplace_back(Run{take(kChunkWords, &buffer.spare), State::Fresh}).words.data();
  buffer.end = buffer.top + kChunkWords - kSmallWords;
}

uint64_t* OldSpace::allocate_dense_chunk() {
  const std::scoped_lock lock(mutex_);
  return runs_.emplace_back(Run{take(kChunkWords, nullptr), State::Dense}).words.data();
}

void OldSpace::take_back_spare(Buffer& buffer) {
  if (!buffer.spare.empty()) free_.add(std::exchange(buffer.spare, {}));
}

void OldSpace::set_tight(bool is_tight) {
  is_tight_ = is_tight;
  if (is_tight) stock_.give_back();
}

void OldSpace::condemn(InPlace in_place) {
  const auto stays = [&](State state) {
    return state == State::Large || (state == State::Dense && in_place >= InPlace::Dense) ||
           (state == State::Fresh && in_place >= InPlace::Fresh);
  };
  std::swap(runs_, condemned_);
  for (const Run& run : condemned_)
    tables_.fate(run.words.data()) = stays(run.state) ? Fate::Marked : Fate::Copied;
}

void OldSpace::measure(size_t part, size_t parts) {
  for (size_t i = condemned_.size() * part / parts; i < condemned_.size() * (part + 1) / parts; ++i) {
    Run& run = condemned_[i];
    run.marked_words = 0;
    if (tables_.fate(run.words.data()) != Fate::Marked) continue;
    const Words marks(&tables_.mark_word(run.words.data()),
                      run.state == State::Large ? 1 : kChunkWords / Arena::kMarksPerWord);
    size_t count = 0;
    for (uint64_t& word : marks) count += std::popcount(std::exchange(word, 0));
    run.marked_words = count;
  }
}

size_t OldSpace::sweep(size_t live_bytes) {
  for (Run& run : runs_) {
    if (run.state == State::Fresh) run.state = State::Dense;
  }
  size_t hole_words = 0;
  for (Run& run : condemned_) {
    tables_.fate(run.words.data()) = Fate::None;
    if (run.marked_words == 0) {
      if (run.state == State::Large) unmap_files(run.words);
      release(run.words);
      continue;
    }
    if (run.state != State::Large) {
      run.state = run.marked_words >= kDenseWords ? State::Dense : State::Sparse;
      hole_words += kChunkWords - run.marked_words;
    }
    runs_.push_back(run);
  }
  condemned_.clear();
  bytes_ = live_bytes;
  return hole_words * kWordBytes;
}

// From the top, since chunks are taken from the bottom.
void OldSpace::trim(size_t kept_bytes) {
  if (free_.words() * kWordBytes <= kept_bytes) return;
  stock_.give_back();
  size_t excess_pages = (free_.words() - kept_bytes / kWordBytes) / kHugePageWords;
  std::vector<Words> unwanted;
  for (const auto [begin, end] : std::views::reverse(free_.all())) {
    const size_t first = round_up(tables_.offset(begin), kHugePageBytes) / kHugePageBytes;
    const size_t last = tables_.offset(end) / kHugePageBytes;
    const size_t pages = std::min(excess_pages, last - std::min(first, last));
    if (pages == 0) continue;
    excess_pages -= pages;
    uint64_t* whole_end = end - tables_.offset(end) % kHugePageBytes / kWordBytes;
    unwanted.emplace_back(whole_end - pages * kHugePageWords, whole_end);
  }
  for (const Words range : unwanted) {
    free_.remove(range);
    owned_.remove(range);
    arena_.give_back(range);
  }
}

}  // namespace lazuli::heap
