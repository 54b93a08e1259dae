#include "heap/contents.h"

#include <algorithm>

#include "heap/tracing.h"

namespace lazuli::heap {
namespace {

constexpr size_t kLeastBytes = size_t{1} << 20;
constexpr size_t kBursts = 128;
constexpr size_t kLeastTurnsPerBurst = 8;
constexpr size_t kBytesPerSlot = 24;

// As the inner loop has it, but that a long constructor, function or thunk is sampled with the short ones.
bool is_sampled(Header header) {
  return is_of(kinds(Kind::Constructor, Kind::Function, Kind::Thunk), header) ||
         (is_of(kinds(Kind::Array, Kind::Bytes), header) && header.words() - 2 <= kPlainWords - 2);
}

}  // namespace

Header sort_of(Header header) {
  const Kind kind = header.kind();
  if (kind == Kind::Constructor) return header.unmarked();
  return Header::make(kind, kind == Kind::Thunk || kind == Kind::Function ? header.low() : 0);
}

void ContentsSample::begin(size_t live_bytes, size_t slots_per_turn) {
  turns_per_burst_ =
      live_bytes < kLeastBytes
          ? 0
          : std::max(kLeastTurnsPerBurst, live_bytes / (kBursts * slots_per_turn * kBytesPerSlot));
  plain_.clear();
  other_words_ = {};
}

void ContentsSample::note(Header header) {
  if (!is_sampled(header)) {
    other_words_[static_cast<size_t>(header.kind())] += header.words();
  } else if (is_bursting_) {
    plain_.push_back(header);
  }
}

Contents ContentsSample::estimate(std::span<const ContentsSample* const> samples, size_t live_bytes) {
  Contents contents;
  if (live_bytes < kLeastBytes) return contents;
  size_t plain_bytes = live_bytes;
  size_t sampled_words = 0;
  for (const ContentsSample* sample : samples) {
    for (size_t kind = 0; kind < sample->other_words_.size(); ++kind) {
      const size_t bytes = std::min(plain_bytes, sample->other_words_[kind] * sizeof(uint64_t));
      if (bytes > 0) contents[Header::make(static_cast<Kind>(kind), 0).bits] += bytes;
      plain_bytes -= bytes;
    }
    for (const Header header : sample->plain_) sampled_words += header.words();
  }
  if (sampled_words == 0 && plain_bytes > live_bytes / 2) return {};
  for (const ContentsSample* sample : samples) {
    for (const Header header : sample->plain_)
      contents[sort_of(header).bits] += header.words() * plain_bytes / sampled_words;
  }
  return contents;
}

}  // namespace lazuli::heap
