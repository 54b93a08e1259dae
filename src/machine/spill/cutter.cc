#include "machine/spill/cutter.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "machine/big.h"
#include "machine/spill/bales.h"

namespace lazuli::machine {
namespace {

using heap::kWordBytes;

constexpr size_t kFreeExits = 64;
constexpr size_t kWordsPerExit = 256;  // Each costs both nodes a name.

bool is_copied(Value object) { return object.kind() == Kind::Forwarded; }

}  // namespace

void Cutting::replace_thunks(Machine& machine, Value array) const {
  std::vector<size_t> indices(thunks.size());
  std::iota(indices.begin(), indices.end(), 0);
  const std::vector<Value> entries = machine.bales().add(make_tag(machine.heap(), array, {}), indices);
  for (size_t i = 0; i < thunks.size(); ++i) machine.resolve(thunks[i], entries[i]);
}

// A selector could come back as the very entry that stands for it.
bool Cutter::can_take(Value value) {
  if (bale::is_literal(value)) return false;
  const Header header = value.header();
  return header.kind() <= Kind::Thunk && header.words() > 1 &&
         (header.kind() != Kind::Constructor || header.low() < kFirstOwnConstructor);
}

size_t Cutter::copy(Value object) {
  const Header header = object.header();
  const size_t offset = std::exchange(words_, words_ + header.words());
  if (words_ > most_words_) return 0;
  bale::copy_words(object.object(), header.words(), &body_[offset]);
  originals_.push_back(object);
  *object.object() = offset;
  for (size_t word = header.pointer_count(); word > 0; --word) {
    if (bale::is_literal({body_[offset + word]})) continue;
    __builtin_prefetch(Value{body_[offset + word]}.object());
    pending_.push_back(offset + word);
  }
  // The digits of an Integer go wherever it does.
  if (header.unmarked() == kBig) {
    const Value digits = follow(object.pointer(0));
    if (!bale::is_literal(digits) && digits.kind() == Kind::Bytes) copy(digits);
  }
  return offset;
}

bool Cutter::fill(Test stays) {
  while (!pending_.empty() && words_ <= most_words_) {
    const size_t at = pending_.back();
    pending_.pop_back();
    const Value value = follow({body_[at]});
    if (bale::is_literal(value)) {
      body_[at] = value.bits;
    } else if (is_copied(value) || (can_take(value) && !stays(value))) {
      const size_t offset = is_copied(value) ? *value.object() : copy(value);
      body_[at] = bale::inner(at, offset);
    } else {
      const auto [found, is_new] = exit_numbers_.try_emplace(value.bits, 1 + exits_.size());
      if (is_new) exits_.push_back(value);
      body_[at] = bale::kExit + found->second * kWordBytes;
      if (exits_.size() > kFreeExits + words_ / kWordsPerExit) return false;
    }
  }
  return words_ <= most_words_;
}

std::optional<Cutting> Cutter::cut(heap::Heap& heap, std::span<const Value> roots, size_t most_bytes,
                                   Test stays) {
  // The array of thunks can add half as much again.
  most_words_ = std::min(most_bytes / kWordBytes, bale::kMaxWords / 2);
  words_ = 0;
  originals_.clear();
  pending_.clear();
  exits_.clear();
  exit_numbers_.clear();
  Cutting cutting;
  for (const Value root : roots) cutting.offsets.push_back(is_copied(root) ? *root.object() : copy(root));
  const bool fits = fill(stays);

  thunk_offsets_.clear();
  for (const Value original : originals_) {
    const size_t offset = *original.object();
    const Header header{*original.object() = body_[offset]};
    body_[offset] = header.unmarked().bits;
    if (!header.is_thunk()) continue;
    cutting.thunks.push_back(original);
    thunk_offsets_.push_back(offset);
  }
  if (!fits) return std::nullopt;
  if (!thunk_offsets_.empty()) {
    cutting.offsets.push_back(words_);
    body_[words_++] = Header::of_length(Kind::Array, thunk_offsets_.size()).bits;
    for (const size_t offset : thunk_offsets_) {
      body_[words_] = bale::inner(words_, offset);
      ++words_;
    }
  }
  cutting.bytes = words_ * kWordBytes;
  cutting.tag = make_tag(heap, make_body(heap, {body_, words_}), exits_);
  return cutting;
}

}  // namespace lazuli::machine
