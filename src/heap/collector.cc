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
constexpr size_t kPrefetchedWords = 128;
constexpr size_t kMaxBatch = 32;
const size_t kBatch = getenv("B") ? atoi(getenv("B")) : 16;
const bool PM = !getenv("NOPM");
const int U = getenv("U") ? atoi(getenv("U")) : 0;
constexpr size_t kFuel = 256;
constexpr ptrdiff_t kMaxDeferredSlots = 1024;
// Objects that take the quick path are of these kinds, and no larger than this.
constexpr int kPlainKinds = 1 << static_cast<int>(Kind::Constructor) | 1 << static_cast<int>(Kind::Function) |
                            1 << static_cast<int>(Kind::Thunk);
constexpr size_t kPlainWords = 32;
constexpr size_t kCondemnedYoungBytes = 2 * Spaces::kPartBytes;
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

// A compare-and-swap waits until it owns its line, and for all earlier stores.
template <bool kToWrite>
void prefetch(uint64_t address) {
  if (kToWrite) {
    asm("prefetchw (%0)" : : "r"(address));
  } else {
    asm("prefetcht0 (%0)" : : "r"(address));
  }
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

Value* odd(Value* slot) {
  return reinterpret_cast<Value*>(reinterpret_cast<uintptr_t>(slot) +
                                  1);  // NOLINT(performance-no-int-to-ptr)
}
bool is_odd(const Value* slot) { return reinterpret_cast<uintptr_t>(slot) % 2 != 0; }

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
  const Words survivors = spaces_.survivor_slice(evaluator_, tally_.survivor_words);
  survivor_top_ = survivors.data();
  survivor_end_ = survivor_top_ + survivors.size();
  floor_ = bottom_ = pending_ = peak_ = reinterpret_cast<Value**>(pending_slots().begin()) + 1;
  floor_[-1] = odd(nullptr);
  fuel_ = kFuel;
  last_bottom_ = nullptr;
}

size_t Collector::kept_bytes() {
  const Tally total = collection_.settle();
  return total.old_words() * kWordBytes;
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
  root = keep(root, promote);
  // What several roots lead to can be shared, even if each is a list.
  if (pending_ - bottom_ >= kMaxDeferredSlots || collection_.is_compacting()) drain();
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
  while (at > 0) *pending_++ = odd(fields + (at -= kPieceSlots));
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
    if (is_odd(pending_[-1])) {
      push_condemned(reinterpret_cast<Value*>(reinterpret_cast<char*>(*--pending_) - 1), kPieceSlots);
      fuel_ -= std::min(fuel_, kPieceSlots / 8);
    } else if (collection_.is_shared() || U==2 || (U==1 && major_)) {
      major_ ? keep_pending<true, true>() : keep_pending<false, true>();
    } else {
      major_ ? keep_pending<true, false>() : keep_pending<false, false>();
    }
  }
  bottom_ = pending_ = floor_;
  if (peak_ - floor_ > kKeptSlots)
    pending_slots().release(kKeptSlots * kWordBytes, (std::exchange(peak_, floor_) - floor_) * kWordBytes);
}

// The oldest slots lead to the most work. But the rest of a list is worth giving away only if its elements
// are large, so they are seldom offered unless the bottom of the stack has waited since the last call.
void Collector::share() {
  constexpr size_t kChancesPerRashOffer = 8;
  fuel_ = kFuel;
  peak_ = std::max(peak_, pending_);
  if (pending_ - bottom_ < 2) return;
  const bool has_waited = std::exchange(last_bottom_, *bottom_) == *bottom_;
  if ((!has_waited && ++chances_ % kChancesPerRashOffer != 0) || !collection_.may_share()) return;
  Crew& crew = collection_.crew();
  if (crew.has_open_offer(evaluator_)) {
    if (!std::exchange(has_woken_helper_, true)) crew.wake_a_helper();
    return;
  }
  const size_t count = std::min<size_t>((pending_ - bottom_) / 2, Crew::kMaxOfferSlots);
  if (!crew.offer(evaluator_, {bottom_, count})) return;
  bottom_ += count;
  bottom_[-1] = odd(nullptr);
  last_bottom_ = *bottom_;
  has_woken_helper_ = false;
}

// Goes on until the fuel is spent or an odd address is next. Mispredicted branches would cost more than the
// copying, so a small object takes one path, whatever its size, its age and its fields. The fuel also bounds
// what is copied, so nothing else checks for room.
template <bool kMajor, bool kShared>
void Collector::keep_pending() {
  if (old_.end - old_.top < ptrdiff_t{kPlainWords}) spaces_.old.refill(old_);
  size_t fuel = std::min<size_t>(fuel_, (old_.end - old_.top) / kPlainWords);
  fuel_ -= fuel;
  const auto young = reinterpret_cast<uint64_t>(spaces_.young.begin());
  const auto is_young = [=](uint64_t address) { return (address ^ young) >> abi::kYoungShift == 0; };
  // What stays young has these upper bits.
  const uint64_t nursery_bits =
      survivor_top_ < survivor_end_ ? (young + Spaces::kPartBytes) / Spaces::kPartBytes : 0;
  // All that is condemned is in this range, and little else.
  const uint64_t low = kMajor ? std::min(young_from_, tables_.base) : young_from_;
  const uint64_t range =
      kMajor ? std::max(young_from_ + kCondemnedYoungBytes, tables_.base + Arena::kBytes) - low
             : kCondemnedYoungBytes;
  Value** pending = pending_;
  uint64_t* old_top = old_.top;
  uint64_t* survivor_top = survivor_top_;

  // Pushes an object's fields, and copies them unless it stays in place.
  const auto take_fields = [&](const uint64_t* from, uint64_t* to, size_t pointers, size_t words,
                               bool copies) __attribute__((always_inline)) {
    Value** next = pending;
    const auto take = [&](size_t word) __attribute__((always_inline)) {
      const uint64_t bits = load_relaxed(from[word]);
      if (copies) to[word] = bits;
      const bool is_wanted = (word <= pointers) & (bits - low < range);
      const uint64_t wanted = __builtin_unpredictable(is_wanted) ? bits : reinterpret_cast<uint64_t>(next);
      prefetch<kShared && !kMajor>(wanted);
      if (kShared) prefetch<false>(wanted + (kSmallWords - 1) * kWordBytes);
      if (kMajor && PM) prefetch<kShared>(reinterpret_cast<uint64_t>(tables_.marks) + (wanted - tables_.base) % Arena::kBytes / Arena::kMarksPerWord);
      *next = reinterpret_cast<Value*>(to + word);
      next += static_cast<size_t>(is_wanted);
    };
    if (words > kSmallWords) [[unlikely]] {
#pragma nounroll
      for (size_t word = words - 1; word >= kSmallWords; --word) take(word);
    }
#pragma unroll
    for (size_t word = kSmallWords - 1; word > 0; --word) take(word);
    return next;
  };

  Value* unusual = nullptr;
  std::array<Value*, kMaxBatch> batch;
  size_t count = 0;
  size_t taken = 0;
  for (; fuel > 0; --fuel) {
    if (kShared && taken == count) {
      count = std::min<size_t>(kBatch, pending - bottom_);
      taken = 0;
      if (count == 0) break;
      pending -= count;
      std::memcpy(batch.data(), pending, sizeof(batch));
    }
    if (is_odd(kShared ? batch[taken] : pending[-1])) break;
    Value* const slot = kShared ? batch[taken++] : *--pending;
    Value value{load(slot->bits)};
  again:
    if (!value.is_immediate()) {
      uint64_t* const from = value.object();
      Fate fate = Fate::Copied;
      if (value.bits - young_from_ >= kCondemnedYoungBytes)
        fate = kMajor && tables_.contains(from) ? tables_.fate(from) : Fate::None;
      if (fate == Fate::Copied || (fate == Fate::Marked && !is_marked(tables_, from))) {
        const Header header{load(*from)};
        const size_t pointers = header.pointers();
        const size_t words = 1 + pointers + header.raws();
        if ((kPlainKinds >> static_cast<int>(header.kind()) & 1) != 0 && words - 2 <= kPlainWords - 2)
            [[likely]] {
          if (fate == Fate::Marked) {
            if (try_mark<kShared>(tables_, from, words)) {
              tally_.marked_words += words;
              pending = take_fields(from, from, pointers, words, false);
            }
            continue;
          }
          const bool stays_young =
              is_young(reinterpret_cast<uint64_t>(slot)) & (value.bits / Spaces::kPartBytes == nursery_bits);
          uint64_t* const to = __builtin_unpredictable(stays_young) ? survivor_top : old_top;
          if (kShared) prefetch<true>(reinterpret_cast<uint64_t>(to + kPrefetchedWords));
          *to = header.bits;
          Value** const next = take_fields(from, to, pointers, words, true);
          const uint64_t copy = reinterpret_cast<uint64_t>(to) | value.tag();
          if (!replace<kShared>(*from, header.bits, copy)) goto again;
          const size_t young_words = words & -static_cast<size_t>(stays_young);
          survivor_top += young_words;
          old_top += words - young_words;
          pending = next;
          store(slot->bits, copy);
          continue;
        }
        if (header.is_link()) {
          value = Value{load(from[1])};
          store(slot->bits, value.bits);
          if (!kShared) goto again;
          prefetch<!kMajor>(value.bits);
          *pending++ = slot;
          continue;
        }
        if (header.kind() != Kind::Forwarded || header == kBusy) {
          unusual = slot;
          break;
        }
        value = Value{header.bits};
        store(slot->bits, value.bits);
      }
      if (is_young(value.bits) && !is_young(reinterpret_cast<uint64_t>(slot))) [[unlikely]]
        remember(slot);
    }
  }
  while (count > taken) *pending++ = batch[--count];
  pending_ = pending;
  tally_.promoted_words += old_top - std::exchange(old_.top, old_top);
  tally_.survivor_words += survivor_top - std::exchange(survivor_top_, survivor_top);
  fuel_ += fuel;
  if (unusual == nullptr) return;
  --fuel_;
  const bool is_old = !spaces_.young.contains(unusual);
  const Value value = keep(Value{load(unusual->bits)}, is_old);
  store(unusual->bits, value.bits);
  if (is_old && this->is_young(value)) remember(unusual);
}

// Not inlined, which leaves the loop above its registers.
[[gnu::noinline]] void Collector::remember(Value* slot) {
  spaces_.allocators[evaluator_].remembered[spaces_.side].push_back(slot);
}

// Keeps any value, pushes its fields, and returns its new self.
Value Collector::keep(Value value, bool promote) {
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
