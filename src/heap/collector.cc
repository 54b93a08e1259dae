#include "heap/collector.h"

#include <algorithm>
#include <cstring>
#include <thread>

#include "code/abi.h"
#include "heap/collection.h"

namespace lazuli::heap {
namespace {

constexpr int kMaxSelectorDepth = 16;
constexpr size_t kPieceSlots = 128;
constexpr size_t kFuel = 256;
constexpr size_t kMinSurvivorWords = (size_t{512} << 10) / kWordBytes;
// Objects that take the quick path are of these kinds, and no larger than this.
constexpr int kPlainKinds = 1 << static_cast<int>(Kind::Constructor) | 1 << static_cast<int>(Kind::Function) |
                            1 << static_cast<int>(Kind::Thunk);
constexpr size_t kPlainWords = 32;
constexpr Header kBusy{0};
static_assert(kBusy.kind() == Kind::Forwarded);

// Other threads may be using the same word. On this processor these are plain moves.
uint64_t load(const uint64_t& word) { return __atomic_load_n(&word, __ATOMIC_SEQ_CST); }
void store(uint64_t& word, uint64_t bits) { __atomic_store_n(&word, bits, __ATOMIC_RELEASE); }
uint64_t load_relaxed(const uint64_t& word) { return __atomic_load_n(&word, __ATOMIC_RELAXED); }

template <bool kShared>
bool replace(uint64_t& word, uint64_t expected, uint64_t bits) {
  if (kShared) return __sync_bool_compare_and_swap(&word, expected, bits);
  word = bits;
  return true;
}

bool is_marked(const Arena::Tables& tables, const uint64_t* object) {
  return (load_relaxed(tables.mark_word(object)) >> Arena::Tables::mark_index(object) & 1) != 0;
}

// Marks those of an object's words that share a word of marks with its first. Fails if another thread has.
template <bool kShared>
bool try_mark(const Arena::Tables& tables, const uint64_t* object, size_t words) {
  uint64_t& word = tables.mark_word(object);
  const size_t index = Arena::Tables::mark_index(object);
  const uint64_t bits = ~uint64_t{0} >> (Arena::kMarksPerWord - words) << index;
  for (;;) {
    const uint64_t before = load_relaxed(word);
    if (kShared && (before & bits) != 0) return false;
    if (replace<kShared>(word, before, before | bits)) return true;
  }
}

// A thread takes part in one collection at a time.
const Region& pending_slots() {
  static thread_local const Region region(size_t{64} << 30, 4096);
  return region;
}

}  // namespace

Collector::Collector(Collection& collection, Spaces& spaces, size_t evaluator)
    : collection_(collection),
      spaces_(spaces),
      evaluator_(evaluator),
      tables_(spaces.old.tables()),
      old_(spaces.allocators[evaluator].old) {}

void Collector::join() {
  if (std::exchange(number_, collection_.number()) == number_) return;
  major_ = collection_.is_major();
  young_from_ =
      reinterpret_cast<uintptr_t>(std::min(spaces_.nurseries(), spaces_.survivors(spaces_.side ^ 1)));
  // What does not fit is promoted: when so much survives, most of it would be copied twice.
  survivor_top_ = spaces_.survivors(spaces_.side) + evaluator_ * spaces_.stride_words;
  survivor_end_ =
      survivor_top_ + std::max(kMinSurvivorWords, std::min(spaces_.nursery_words, spaces_.stride_words) / 4);
  floor_ = bottom_ = pending_ = peak_ = reinterpret_cast<Value**>(pending_slots().begin());
  fuel_ = kFuel;
  last_bottom_ = nullptr;
}

size_t Collector::kept_bytes() {
  const Tally total = collection_.settle();
  return (total.promoted_words + total.marked_words) * kWordBytes;
}

bool Collector::is_condemned(Value value) const {
  if (!may_be_condemned(value)) return false;
  if (!tables_.contains(value.object())) return true;
  const Fate fate = tables_.fate(value.object());
  return fate == Fate::Copied || (fate == Fate::Marked && !is_marked(tables_, value.object()));
}

bool Collector::survives(Value& reference) const {
  Value value = reference;
  while (is_condemned(value)) {
    const Header header{load(*value.object())};
    if (header == kBusy || (header.kind() != Kind::Forwarded && !header.is_link())) return false;
    value = Value{header.is_link() ? load(value.pointer(0).bits) : header.bits};
  }
  reference = value;
  return true;
}

void Collector::trace_condemned(Value& root, bool promote) {
  if (!spaces_.originals.empty()) {
    if (const auto found = spaces_.originals.find(root.bits); found != spaces_.originals.end())
      root = found->second;
  }
  run(&root, promote, false);
  drain();
}

void Collector::trace_allocations(Allocator& allocator) {
  std::vector<Value*>& remembered = allocator.remembered[spaces_.side ^ 1];
  if (!major_) {
    push(remembered);
    for (const Value object : allocator.born_old)
      push_fields(object.object(), object.header().pointer_count());
  }
  remembered.clear();
  allocator.born_old.clear();
  drain();
}

void Collector::push(std::span<Value* const> slots) { pending_ = std::ranges::copy(slots, pending_).out; }

void Collector::push_fields(uint64_t* object, size_t pointers) {
  auto* fields = reinterpret_cast<Value*>(object + 1);
  size_t at = pointers - pointers % kPieceSlots;
  push_condemned(fields + at, pointers % kPieceSlots);
  while (at > 0)
    *pending_++ = reinterpret_cast<Value*>(reinterpret_cast<char*>(fields + (at -= kPieceSlots)) + 1);
}

void Collector::push_condemned(Value* first, size_t count) {
  for (Value* slot = first + count; slot-- > first;) {
    const Value value{load_relaxed(slot->bits)};
    if (!may_be_condemned(value)) continue;
    __builtin_prefetch(value.object());
    *pending_++ = slot;
  }
}

void Collector::drain() {
  constexpr ptrdiff_t kKeptSlots = ptrdiff_t{1} << 17;
  for (;;) {
    if (fuel_ == 0) share();
    if (pending_ == bottom_) break;
    Value* slot = *--pending_;
    if (reinterpret_cast<uintptr_t>(slot) % 2 != 0) {
      push_condemned(reinterpret_cast<Value*>(reinterpret_cast<char*>(slot) - 1), kPieceSlots);
      fuel_ -= std::min(fuel_, kPieceSlots / 8);
    } else {
      const bool is_old = !spaces_.young.contains(slot);
      run(slot, is_old, is_old);
    }
  }
  bottom_ = pending_ = floor_;
  if (peak_ - floor_ > kKeptSlots)
    pending_slots().release(kKeptSlots * kWordBytes, (std::exchange(peak_, floor_) - floor_) * kWordBytes);
}

// The oldest slots lead to the most work. But the rest of a list is worth giving away only if its elements
// are large, so they are offered only once the bottom of the stack has waited since the last call.
void Collector::share() {
  fuel_ = kFuel;
  peak_ = std::max(peak_, pending_);
  Value* const bottom = pending_ - bottom_ >= 2 ? *bottom_ : nullptr;
  if (std::exchange(last_bottom_, bottom) != bottom || bottom == nullptr || !collection_.may_share()) return;
  Crew& crew = collection_.crew();
  if (crew.has_open_offer(evaluator_)) {
    if (!std::exchange(has_woken_helper_, true)) crew.wake_a_helper();
    return;
  }
  const size_t count = std::min<size_t>((pending_ - bottom_) / 2, Crew::kMaxOfferSlots);
  if (!crew.offer(evaluator_, {bottom_, count})) return;
  bottom_ += count;
  last_bottom_ = *bottom_;
  has_woken_helper_ = false;
}

void Collector::run(Value* slot, bool promote, bool is_old_slot) {
  if (collection_.is_shared()) {
    major_ ? copy_from<true, true>(slot, promote, is_old_slot)
           : copy_from<false, true>(slot, promote, is_old_slot);
  } else {
    major_ ? copy_from<true, false>(slot, promote, is_old_slot)
           : copy_from<false, false>(slot, promote, is_old_slot);
  }
}

// Goes on until the stack is empty, the fuel is spent or a piece is next. Mispredicted branches would cost
// more than the copying, so a small object takes one path, whatever its size, its age and its fields.
template <bool kMajor, bool kShared>
void Collector::copy_from(Value* slot, bool promote, bool is_old_slot) {
  const uint64_t young_from = young_from_;
  const Arena::Tables tables = tables_;
  const auto nurseries = reinterpret_cast<uint64_t>(spaces_.nurseries());
  const auto is_young = [=](uint64_t address) { return (address ^ nurseries) >> abi::kYoungShift == 0; };
  const auto condemned = [=](uint64_t bits) -> size_t {
    const auto in_range = static_cast<size_t>(bits - young_from < 2 * Spaces::kPartBytes) |
                          static_cast<size_t>(kMajor && bits - tables.base < Arena::kBytes);
    return in_range & static_cast<size_t>(!Value{bits}.is_immediate());
  };
  Value** pending = pending_;
  uint64_t* old_top = old_.top;
  uint64_t* survivor_top = survivor_top_;
  size_t fuel = fuel_;
  const auto save = [&] {
    pending_ = pending;
    tally_.promoted_words += old_top - std::exchange(old_.top, old_top);
    tally_.survivor_words += survivor_top - std::exchange(survivor_top_, survivor_top);
  };

  for (;;) {
    const Value before{load(slot->bits)};
    Value value = before;
    while (condemned(value.bits) != 0) {
      uint64_t* const from = value.object();
      const Fate fate = kMajor && !is_young(value.bits) ? tables.fate(from) : Fate::Copied;
      if (fate == Fate::None || (fate == Fate::Marked && is_marked(tables, from))) break;
      const Header header{load(*from)};
      if (header.kind() == Kind::Forwarded && header != kBusy) {
        value = Value{header.bits};
        break;
      }
      if (header.is_link()) {
        value = Value{load(from[1])};
        continue;
      }
      const size_t pointers = header.pointers();
      const size_t words =
          std::max<size_t>(1 + pointers + header.raws(), header.kind() == Kind::Thunk ? 2 : 1);
      const bool stays_young =
          !promote & (value.bits - nurseries < Spaces::kPartBytes) & (survivor_top < survivor_end_);
      uint64_t* const to = fate == Fate::Marked ? from : stays_young ? survivor_top : old_top;
      if ((kPlainKinds >> static_cast<int>(header.kind()) & 1) == 0 || words > kPlainWords ||
          (fate == Fate::Copied && old_.end - old_top < ptrdiff_t{kPlainWords})) [[unlikely]] {
        save();
        value = keep_unusual(value, promote);
        pending = pending_;
        old_top = old_.top;
        survivor_top = survivor_top_;
        break;
      }

      Value** next = pending;
      const auto take_fields = [&](auto copies) {
        const auto take = [&](size_t word) {
          const uint64_t bits = load_relaxed(from[word]);
          if (copies) to[word] = bits;
          __builtin_prefetch(Value{bits}.object());
          *next = reinterpret_cast<Value*>(to + word);
          next += static_cast<size_t>(word <= pointers) & condemned(bits);
        };
        if (words > kSmallWords) [[unlikely]] {
          for (size_t word = words - 1; word >= kSmallWords; --word) take(word);
        }
        for (size_t word = kSmallWords - 1; word > 0; --word) take(word);
      };
      if (fate == Fate::Marked) {
        if (!try_mark<kShared>(tables, from, words)) break;
        tally_.marked_words += words;
        take_fields(std::false_type{});
      } else {
        *to = header.bits;
        take_fields(std::true_type{});
        const Value copy{reinterpret_cast<uint64_t>(to) | value.tag()};
        if (!replace<kShared>(*from, header.bits, copy.bits)) continue;
        survivor_top += words & -static_cast<size_t>(stays_young);
        old_top += words & (static_cast<size_t>(stays_young) - 1);
        value = copy;
      }
      pending = next;
      break;
    }
    if (!kMajor || value != before) store(slot->bits, value.bits);
    if (is_old_slot & is_young(value.bits)) [[unlikely]]
      remember(slot);
    if (--fuel == 0 || pending == bottom_ || reinterpret_cast<uintptr_t>(pending[-1]) % 2 != 0) break;
    slot = *--pending;
    promote = is_old_slot = !is_young(reinterpret_cast<uint64_t>(slot));
  }
  save();
  fuel_ = fuel;
}

// Not inlined, which leaves the loop above its registers.
[[gnu::noinline]] void Collector::remember(Value* slot) {
  if (!Value{load_relaxed(slot->bits)}.is_immediate())
    spaces_.allocators[evaluator_].remembered[spaces_.side].push_back(slot);
}

// Keeps any value, pushes its fields, and returns its new self.
[[gnu::noinline]] Value Collector::keep_unusual(Value value, bool promote) {
  while (is_condemned(value)) {
    const Fate fate = tables_.contains(value.object()) ? tables_.fate(value.object()) : Fate::Copied;
    const Header header{load(*value.object())};
    if (header == kBusy) {
      std::this_thread::yield();
    } else if (header.kind() == Kind::Forwarded) {
      return Value{header.bits};
    } else if (header.is_link()) {
      value = Value{load(value.pointer(0).bits)};
    } else if (header.kind() == Kind::Selector) {
      // It never stays in place, where one thread might scan it while another evaluated it.
      const Value field = evaluate_selector(value, header, 0);
      value = field != value ? field : copy(value, header, promote);
    } else if (fate == Fate::Marked) {
      mark(value, header);
    } else {
      value = copy(value, header, promote);
    }
  }
  return value;
}

bool Collector::claim(Value value, Header header) {
  return collection_.is_shared() ? replace<true>(*value.object(), header.bits, kBusy.bits)
                                 : replace<false>(*value.object(), header.bits, kBusy.bits);
}

// Returns the value itself if another thread has come first.
Value Collector::copy(Value value, Header header, bool promote) {
  if (!claim(value, header)) return value;
  uint64_t* const from = value.object();
  const size_t words = header.words();
  const bool stays_young = !promote && static_cast<size_t>(from - spaces_.nurseries()) < Spaces::kPartWords &&
                           survivor_top_ + words < survivor_end_;
  uint64_t* const to =
      stays_young ? std::exchange(survivor_top_, survivor_top_ + words) : spaces_.old.allocate(old_, words);
  (stays_young ? tally_.survivor_words : tally_.promoted_words) += words;
  *to = header.bits;
  std::copy_n(from + 1, words - 1, to + 1);
  if (major_ && header.is_blackhole()) reached_tasks_.push_back(header.task());
  push_fields(to, header.pointer_count());
  const Value copy{reinterpret_cast<uint64_t>(to) | value.tag()};
  store(*from, copy.bits);
  return copy;
}

void Collector::mark(Value value, Header header) {
  uint64_t* const object = value.object();
  const size_t words = header.words();
  if (!try_mark<true>(tables_, object, std::min(words, Arena::kMarksPerWord))) return;
  tally_.marked_words += words;
  // The marks measure how dense a chunk is. A large object may have a run, of which one mark is looked at.
  if (words < OldSpace::kLargeWords || tables_.offset(object) % (kChunkWords * kWordBytes) != 0) {
    for (size_t at = Arena::kMarksPerWord - Arena::Tables::mark_index(object); at < words;
         at += Arena::kMarksPerWord)
      try_mark<true>(tables_, object + at, std::min(words - at, Arena::kMarksPerWord));
  }
  if (header.is_blackhole()) reached_tasks_.push_back(header.task());
  push_fields(object, header.pointer_count());
}

// Like follow(), in a heap that is half copied.
Collector::Seen Collector::peek(Value value) {
  while (!value.is_immediate()) {
    const Header header{load(*value.object())};
    if (header == kBusy || (header.kind() != Kind::Forwarded && !header.is_link())) return {value, header};
    value = Value{header.is_link() ? load(value.pointer(0).bits) : header.bits};
  }
  return {value, abi::kIndirection};
}

// Returns the selected field, or the selector itself if it is not ready. A field that is busy counts as not
// ready, so selectors that select each other never become a cycle of aliases.
Value Collector::evaluate_selector(Value selector, Header header, int depth) {
  if (!claim(selector, header)) return selector;
  Seen record = peek(Value{load(selector.pointer(0).bits)});
  while (depth < kMaxSelectorDepth && record.header.kind() == Kind::Selector && is_condemned(record.value)) {
    const Value selected = evaluate_selector(record.value, record.header, ++depth);
    if (selected == record.value) break;
    record = peek(selected);
  }
  if (record.header.kind() == Kind::Constructor) {
    const Seen field = peek(Value{load(record.value.pointer(header.extra()).bits)});
    if (field.header != kBusy) {
      store(selector.pointer(0).bits, field.value.bits);
      store(*selector.object(), abi::kAlias.bits);
      return field.value;
    }
  }
  store(*selector.object(), header.bits);
  return selector;
}

}  // namespace lazuli::heap
