#include "machine/watches.h"

#include <numeric>

namespace lazuli::machine {
namespace {

// The last word of a Watched blackhole or a Remote: its watch's number as a small word, or else Value{}. It
// is an immediate because the collector may still remember that word as a pointer.
Value& watch_of(Value object) { return object.pointer(object.header().words() - 2); }

bool is_watched(Value object) {
  return object.kind() == Kind::Watched || (object.kind() == Kind::Remote && watch_of(object) != Value{});
}

}  // namespace

void Watches::add(Value object, uint64_t token) {
  if (is_watched(object)) return watches_[watch_of(object).payload()].tokens.push_back(token);
  if (free_.empty()) {
    free_.push_back(watches_.size());
    watches_.emplace_back();
  }
  const uint32_t number = free_.back();
  free_.pop_back();
  watches_[number].tokens = {token};
  watch_of(object) = Value::small_word(number);
  if (object.kind() == Kind::Remote) {
    watches_[number].remote = object;
    young_.push_back(number);
  } else {
    constexpr uint64_t kStep = Header::make(Kind::Watched, 0).bits - Header::make(Kind::Blackhole, 0).bits;
    object.set_header({object.header().bits + kStep});
  }
}

void Watches::wake(Value object, Tokens& woken) {
  if (!is_watched(object)) return;
  const auto number = static_cast<uint32_t>(watch_of(object).payload());
  woken.insert(woken.end(), watches_[number].tokens.begin(), watches_[number].tokens.end());
  release(number);
}

void Watches::wake_all(Tokens& woken) {
  for (const Watch& watch : watches_) woken.insert(woken.end(), watch.tokens.begin(), watch.tokens.end());
  clear();
}

void Watches::release(uint32_t number) {
  watches_[number] = {};
  free_.push_back(number);
}

void Watches::sweep(const heap::Collector& collector) {
  if (collector.is_major()) {
    young_.resize(watches_.size());
    std::iota(young_.begin(), young_.end(), 0);
  }
  std::erase_if(young_, [&](uint32_t number) {
    if (!collector.survives(watches_[number].remote)) release(number);
    return !collector.is_young(watches_[number].remote);
  });
}

}  // namespace lazuli::machine
