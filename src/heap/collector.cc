#include "heap/collector.h"

#include <cstring>

#include "code/abi.h"

namespace lazuli::heap {
namespace {

constexpr int kMaxSelectorDepth = 16;
constexpr size_t kSmallWords = 4;
// Those whose size is in their counts of pointers and raw words.
constexpr int kPlainKinds = 1 << static_cast<int>(Kind::Constructor) | 1 << static_cast<int>(Kind::Thunk);
constexpr size_t kCondemnedYoungBytes = 2 * Spaces::kPartBytes;

// The slots that wait to be copied from. A thread runs one collection at a time.
const Region& pending_slots() {
  static thread_local const Region region(size_t{64} << 30, 4096);
  return region;
}

// Like follow(), in a heap that is half copied.
Value peek(Value value) {
  while (!value.is_immediate()) {
    const Header header = value.header();
    if (header.kind() == Kind::Forwarded) return Value{header.bits};
    if (!header.is_link()) break;
    value = value.pointer(0);
  }
  return value;
}

}  // namespace

Collector::Collector(Spaces& spaces, bool major)
    : spaces_(spaces),
      major_(major),
      young_from_(
          reinterpret_cast<uintptr_t>(std::min(spaces.nursery(), spaces.survivors(spaces.survivor_side)))),
      old_from_(spaces.old[spaces.old_side]),
      pending_(reinterpret_cast<Value**>(pending_slots().begin())) {
  spaces.survivor_side ^= 1;
  survivor_top_ = spaces.survivors(spaces.survivor_side);
  if (major) {
    spaces.old_side ^= 1;
    spaces.old_top = spaces.old[spaces.old_side].begin();
  }
}

bool Collector::is_condemned(Value value) const {
  return !value.is_immediate() &&
         (value.bits - young_from_ < kCondemnedYoungBytes || (major_ && old_from_.contains(value.object())));
}

void Collector::trace(Value& root, bool promote) {
  if (!is_condemned(root)) return;
  if (!spaces_.originals.empty()) {
    if (const auto found = spaces_.originals.find(root.bits); found != spaces_.originals.end())
      root = found->second;
  }
  major_ ? copy_from<true>(&root, promote, false, pending_)
         : copy_from<false>(&root, promote, false, pending_);
}

void Collector::trace_old_slots(std::span<Value* const> slots) {
  if (slots.empty()) return;
  copy_from<false>(slots[0], true, true, std::ranges::copy(slots.subspan(1), pending_).out);
}

bool Collector::survives(Value& reference) const {
  Value value = reference;
  while (is_condemned(value)) {
    const Header header = value.header();
    if (header.kind() != Kind::Forwarded && !header.is_link()) return false;
    value = header.is_link() ? value.pointer(0) : Value{header.bits};
  }
  reference = value;
  return true;
}

// Returns the selected field, or the selector itself if its record is not ready.
Value Collector::evaluate_selector(Value selector, int depth) {
  Value record = peek(selector.pointer(0));
  while (depth < kMaxSelectorDepth && is_condemned(record) && record.kind() == Kind::Selector) {
    const Value selected = evaluate_selector(record, ++depth);
    if (selected == record) return selector;
    record = selected;
  }
  if (record.is_immediate() || record.kind() != Kind::Constructor || selector.kind() != Kind::Selector)
    return peek(selector);
  const Value field = peek(record.pointer(selector.header().extra()));
  if (field != selector) {
    *selector.object() = abi::kAlias.bits;
    selector.pointer(0) = field;
  }
  return field;
}

// Mispredicted branches would cost more than the copying, so a small constructor or thunk takes one
// path, whatever its size, its age and its fields.
template <bool kMajor>
void Collector::copy_from(Value* slot, bool promote, bool is_old_slot, Value** pending) {
  const uint64_t young_from = young_from_;
  const auto old_from = reinterpret_cast<uint64_t>(old_from_.begin());
  const uint64_t old_bytes = reinterpret_cast<uint64_t>(old_from_.end()) - old_from;
  const auto nursery = reinterpret_cast<uint64_t>(spaces_.nursery());
  const auto is_young = [=](uint64_t address) { return (address ^ nursery) >> abi::kYoungShift == 0; };
  const auto condemned = [=](uint64_t bits) -> size_t {
    const auto in_range = static_cast<size_t>(bits - young_from < kCondemnedYoungBytes) |
                          static_cast<size_t>(kMajor && bits - old_from < old_bytes);
    return in_range & static_cast<size_t>(!Value{bits}.is_immediate());
  };
  Value** const bottom = pending_;
  uint64_t* old_top = spaces_.old_top;
  uint64_t* survivor_top = survivor_top_;

  for (;;) {
    Value value = *slot;
    while (condemned(value.bits) != 0) {
      uint64_t* const from = value.object();
      const Header header{*from};
      if (header.kind() == Kind::Forwarded) {
        value = Value{header.bits};
        break;
      }
      size_t pointers = header.pointers();
      size_t words = std::max<size_t>(1 + pointers + header.raws(), 2);
      if ((kPlainKinds >> static_cast<int>(header.kind()) & 1) == 0) {
        if (header.is_link()) {
          value = Value{from[1]};
          continue;
        }
        if (header.kind() == Kind::Selector) {
          const Value field = evaluate_selector(value, 0);
          if (std::exchange(value, field) != field) continue;
        }
        if (kMajor && header.is_blackhole()) note_reached(header);
        pointers = header.pointer_count();
        words = header.words();
      }

      const bool stays_young = !promote & (value.bits - nursery < Spaces::kPartBytes);
      uint64_t* const to = stays_young ? survivor_top : old_top;
      survivor_top += words & -static_cast<size_t>(stays_young);
      old_top += words & (static_cast<size_t>(stays_young) - 1);
      const auto push = [&](size_t word, size_t is_pointer) {
        *pending = reinterpret_cast<Value*>(to + word);
        pending += is_pointer & condemned(from[word]);
      };
      // Every space has room beyond its last object.
      std::memcpy(to, from, kSmallWords * sizeof(uint64_t));
      if (words > kSmallWords) [[unlikely]] {
        for (size_t word = words - 1; word >= kSmallWords; --word) {
          to[word] = from[word];
          push(word, word <= pointers);
        }
      }
      for (size_t word = kSmallWords - 1; word > 0; --word) {
        __builtin_prefetch(Value{from[word]}.object());
        push(word, word <= pointers);
      }
      value = Value{reinterpret_cast<uint64_t>(to) | value.tag()};
      *from = value.bits;
      break;
    }
    *slot = value;
    if (is_old_slot & is_young(value.bits)) [[unlikely]]
      remember(slot);
    if (pending == bottom) break;
    slot = *--pending;
    promote = is_old_slot = !is_young(reinterpret_cast<uint64_t>(slot));
  }
  spaces_.old_top = old_top;
  survivor_top_ = survivor_top;
}

// These two are not inlined, which leaves the loop above its registers.
[[gnu::noinline]] void Collector::remember(Value* slot) {
  if (!slot->is_immediate()) spaces_.remembered.push_back(slot);
}

[[gnu::noinline]] void Collector::note_reached(Header blackhole) {
  reached_tasks_.push_back(blackhole.task());
}

size_t Collector::finish() {
  constexpr size_t kKeptBytes = size_t{1} << 20;
  if (major_ && spaces_.old_bytes() > kKeptBytes) pending_slots().release(kKeptBytes, spaces_.old_bytes());
  return (survivor_top_ - spaces_.survivors(spaces_.survivor_side)) * sizeof(uint64_t);
}

}  // namespace lazuli::heap
