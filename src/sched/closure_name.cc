#include "sched/closure_name.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace lazuli::sched {
namespace {

constexpr size_t kMaxOpenReported = 1024;
// With more in the way, as in a lazy table, it is not worth reading on.
constexpr size_t kMaxOpen = 4096;
// Naming less than this again is cheaper than remembering it.
constexpr size_t kRememberedWords = 32;
// What a remembered object counts for in its parent. So forks are remembered, and a few cells of a list.
constexpr size_t kWordsPerRecall = kRememberedWords / 2;
constexpr size_t kMaxRemembered = size_t{1} << 14;

// An object's description is its header, its raw words, and for each pointer one of these and its payload.
enum Field : uint64_t { kImmediate, kObject, kEnclosing, kBox };

}  // namespace

Namer::Namer(machine::Machine& machine, const CodeNumbers& code) : machine_(machine), code_(code) {
  machine_.heap().add_roots(this);
}

Namer::~Namer() { machine_.heap().remove_roots(this); }

Namer::Result Namer::name(Value value, size_t most_words) {
  frames_.assign(1, {});
  words_.clear();
  open_frames_.clear();
  seen_.clear();
  open_count_ = 0;

  Result result;
  visit(value, false, result);
  while (frames_.size() > 1) {
    if (result.cost() > most_words || open_count_ > kMaxOpen)
      return {Result::Kind::kTooLarge, {}, {}, result.words_read, result.objects_read};
    Frame& frame = frames_.back();
    if (frame.next == frame.object.header().pointer_count()) {
      finish(result);
    } else {
      visit(frame.object.pointer(frame.next++), frame.is_data, result);
    }
  }
  return result;
}

void Namer::visit(Value value, bool is_in_data, Result& result) {
  ++result.words_read;
  value = machine_.peek(value);
  if (value.is_immediate()) {
    words_.insert(words_.end(), {kImmediate, value.bits});
    return;
  }
  const Header header = value.header();
  if (!value.is_evaluated() && (is_in_data || !header.is_thunk())) {
    result.kind = Result::Kind::kOpen;
    frames_.back().is_open = true;
    ++open_count_;
    if (header.kind() != Kind::Failure && result.open.size() < kMaxOpenReported) result.open.push_back(value);
    return;
  }
  if (header.kind() == Kind::Constructor && header.pointers() == 0 && header.raws() == 1) {
    words_.insert(words_.end(), {kBox, header.unmarked().bits, value.raw(0)});
    frames_.back().words += header.words();
    ++result.words_read;
    return;
  }
  for (const auto* names : {machine_.heap().is_young(value) ? &young_ : &old_, &seen_}) {
    if (const auto known = names->find(value.bits); known != names->end()) {
      words_.insert(words_.end(), {kObject, known->second.low, known->second.high});
      frames_.back().words += kWordsPerRecall;
      result.name = known->second;
      // What was seen in this call may be open too.
      if (names == &seen_ && result.kind == Result::Kind::kOpen) frames_.back().is_open = true;
      return;
    }
  }
  if (const auto [open, is_new] = open_frames_.try_emplace(value.bits, frames_.size()); !is_new) {
    words_.insert(words_.end(), {kEnclosing, frames_.size() - open->second});
    frames_.back().reaches = std::min(frames_.back().reaches, open->second);
    return;
  }

  frames_.push_back({value, 0, words_.size(), value.header().words(), frames_.size(), value.is_evaluated()});
  const bool has_code = header.kind() == Kind::Function || header.is_thunk();
  words_.push_back(has_code ? header.bits - header.low() + code_.number_of(header.low())
                            : header.unmarked().bits);
  const size_t raws = header.kind() == Kind::Bytes ? header.words() - 1 : header.raws();
  result.words_read += raws;
  ++result.objects_read;
  if (raws > 0 && raws <= kMaxWords) words_.insert(words_.end(), &value.raw(0), &value.raw(0) + raws);
}

void Namer::finish(Result& result) {
  const Frame frame = frames_.back();
  frames_.pop_back();
  open_frames_.erase(frame.object.bits);
  const XXH128_hash_t hash =
      XXH3_128bits(&words_[frame.first_word], (words_.size() - frame.first_word) * sizeof(uint64_t));
  result.name = {hash.low64, hash.high64};
  words_.resize(frame.first_word);
  words_.insert(words_.end(), {kObject, hash.low64, hash.high64});

  if (frames_.size() == 1) return;
  Frame& parent = frames_.back();
  parent.is_open = parent.is_open || frame.is_open;
  parent.reaches = std::min(parent.reaches, frame.reaches);
  // The name of an object within a cycle depends on where the cycle was entered.
  if (frame.reaches < frames_.size() || frame.words < kRememberedWords) {
    parent.words += frame.words;
    return;
  }
  parent.words += kWordsPerRecall;
  auto& lasting = machine_.heap().is_young(frame.object) ? young_ : old_;
  const bool is_lasting = frame.is_data && !frame.is_open && lasting.size() < kMaxRemembered;
  (is_lasting ? lasting : seen_).emplace(frame.object.bits, result.name);
}

void Namer::sweep(heap::Collector& collector) {
  if (!young_.empty()) young_.clear();
  if (!collector.is_major()) return;
  for (const auto& [bits, name] : std::exchange(old_, {})) {
    Value object{bits};
    if (collector.survives(object) && object.is_evaluated() && !collector.is_young(object))
      old_.emplace(object.bits, name);
  }
}

}  // namespace lazuli::sched
