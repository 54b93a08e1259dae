// The collector's inner loop. Mispredicted branches would cost more than the copying, so a small object takes
// one path, whatever its size, its age and its fields.
//
// Note [Lanes]
// A depth-first walk waits for memory at nearly every object, and a compare-and-swap lets no wait overlap the
// next. So in a shared collection a thread walks in several lanes, which take a step in turn: what one has
// prefetched arrives while the others work. Each has its own stack and its own piece of the old space, so
// structures are not interleaved there. A lone thread gains nothing by them.
#include <algorithm>
#include <cstring>

#include "code/abi.h"
#include "heap/collection.h"
#include "heap/collector.h"
#include "heap/tracing.h"

namespace lazuli::heap {
namespace {

constexpr Kinds kPlainKinds = kinds(Kind::Constructor, Kind::Function, Kind::Thunk);
constexpr size_t kCondemnedYoungBytes = 2 * Spaces::kPartBytes;
constexpr size_t kLanePieceWords = 1023;  // A chunk holds 32.
constexpr size_t kLineWords = 8;
constexpr size_t kPrefetchedWords = 32;
constexpr size_t kRoughlyMarkedWords =
    8;  // Up to here, the first word of marks measures an object well enough.
constexpr ptrdiff_t kFewLanes = 3;
constexpr size_t kListAheadBytes = 768;

// A compare-and-swap waits until it owns its line, and for all earlier stores.
template <bool kToWrite>
void prefetch(uint64_t address) {
  if (kToWrite) {
    asm("prefetchw (%0)" : : "r"(address));
  } else {
    asm("prefetcht0 (%0)" : : "r"(address));
  }
}

// A short array or string counts as a constructor with as many fields.
[[gnu::always_inline]] inline Header shape_of(Header header) {
  if (!is_of(kinds(Kind::Array, Kind::Bytes), header)) [[likely]]
    return header;
  const size_t fields = header.words() - 1;
  if (fields >= kPlainWords) return header;
  return Header::make(Kind::Constructor, 0, header.pointer_count(), fields - header.pointer_count());
}

// What else copying a long object needs.
void prefetch_rest(const uint64_t* from, const uint64_t* to, size_t words) {
#pragma nounroll
  for (auto word = static_cast<ptrdiff_t>(words); word > 0; word -= kLineWords) {
    prefetch<false>(reinterpret_cast<uint64_t>(from + word + kSmallWords - 2));
    prefetch<true>(reinterpret_cast<uint64_t>(to + word + kPrefetchedWords));
  }
}

}  // namespace

template <bool kMajor, bool kShared>
class Collector::Loop {
 public:
  explicit Loop(Collector& collector)
      : self_(collector),
        young_(reinterpret_cast<uint64_t>(collector.spaces_.young.begin())),
        nursery_part_(collector.survivor_top_ < collector.survivor_end_
                          ? reinterpret_cast<uint64_t>(collector.new_from_) / Spaces::kPartBytes
                          : 0),
        lingering_part_(nursery_part_ != 0 && collector.lingering_words_ > 0
                            ? young_ / Spaces::kPartBytes + 2 * (collector.spaces_.side ^ 1)
                            : 0),
        low_(kMajor                     ? std::min(collector.young_from_, collector.tables_.base)
             : collector.is_evacuating_ ? young_
                                        : collector.young_from_),
        range_(kMajor ? std::max(collector.young_from_ + kCondemnedYoungBytes,
                                 collector.tables_.base + Arena::kBytes) -
                            low_
               : collector.is_evacuating_ ? collector.spaces_.young.bytes()
                                          : kCondemnedYoungBytes),
        survivor_top_(collector.survivor_top_) {}

  [[gnu::always_inline]] void run() {
    kShared ? run_lanes() : run_alone();
    const size_t survivor_words = survivor_top_ - std::exchange(self_.survivor_top_, survivor_top_);
    self_.lingering_words_ -= static_cast<ptrdiff_t>(lingered_words_);
    self_.tally_.survivor_words += survivor_words;
    self_.tally_.recopied_words += recopied_words_;
    self_.tally_.promoted_words += copied_words_ - survivor_words;
  }

 private:
  [[gnu::always_inline]] void run_alone() {
    Value** pending = self_.pending_;
    size_t fuel = self_.fuel_;
    const bool evacuates = !kMajor && self_.is_evacuating_ && nursery_part_ != 0;
    for (; fuel > 0 && !is_odd(pending[-1]); --fuel) {
      step(pending, self_.old_.top, self_.old_.end, nullptr);
      if (evacuates && is_young(reinterpret_cast<uint64_t>(pending[-1]))) fuel -= evacuate(pending, fuel - 1);
    }
    self_.pending_ = pending;
    self_.fuel_ = fuel;
  }

  // Most of an evacuation: plain objects that young ones point to. They lie in the cache and come in
  // patterns, so here branches are quicker. It stops at any other slot, and gives the number of copies.
  [[gnu::noinline]] size_t evacuate(Value**& stack, size_t most) {
    const uint64_t part = nursery_part_;
    const auto is_in_eden = [&](uint64_t bits) { return bits / Spaces::kPartBytes == part; };
    Value** pending = stack;
    uint64_t* to = survivor_top_;
    size_t count = 0;
    while (count < most && !is_odd(pending[-1]) && is_young(reinterpret_cast<uint64_t>(pending[-1]))) {
      Value* const slot = pending[-1];
      const Value value{load(slot->bits)};
      if (!is_in_eden(value.bits) || value.is_immediate()) {
        --pending;
        continue;
      }
      uint64_t* const from = value.object();
      const Header header{*from};
      const size_t words = 1 + header.pointers() + header.raws();
      if (!is_of(kPlainKinds, header) || words - 2 > kPlainWords - 2) [[unlikely]] {
        if (!header.is_link() && header.kind() != Kind::Forwarded) break;
        store(slot->bits, header.is_link() ? from[1] : header.bits);
        continue;
      }
      --pending;
      prefetch<false>(value.bits + kListAheadBytes);
      prefetch<true>(reinterpret_cast<uint64_t>(to + 2 * kPrefetchedWords));
#pragma nounroll
      for (size_t word = 0; word < words; word += kSmallWords)
        std::memcpy(to + word, from + word, kSmallWords * kWordBytes);
#pragma nounroll
      for (size_t word = header.pointers(); word > 0; --word) {
        if (!is_in_eden(from[word])) continue;
        prefetch<false>(from[word]);
        *pending++ = reinterpret_cast<Value*>(to + word);
      }
      *from = reinterpret_cast<uint64_t>(to) | value.tag();
      store(slot->bits, *from);
      to += words;
      ++count;
    }
    stack = pending;
    copied_words_ += to - std::exchange(survivor_top_, to);
    return count;
  }

  [[gnu::always_inline]] void run_lanes() {
    Lane* const first = self_.lanes_.data();
    Lane* last = first;
    for (; last < first + kLanes && !is_odd(self_.pending_[-1]); ++last) feed(*last);
    // So few are following lists, whose next cells were most likely made just after these.
    ahead_bytes_ = last - first <= kFewLanes ? kListAheadBytes : 0;
    size_t fuel = self_.fuel_;
    for (Lane* lane = first; fuel > 0;) {
      if (Value** pending = lane->pending; pending != lane->floor) [[likely]] {
        step(pending, lane->top, lane->end, lane);
        lane->pending = pending;
        --fuel;
      } else if (!is_odd(self_.pending_[-1])) {
        feed(*lane);
      } else if (std::swap(*lane, *--last); last == first) {
        break;
      }
      if (++lane >= last) lane = first;
    }
    self_.fuel_ = fuel;
    while (last-- > first) self_.push({last->floor, last->pending});
  }

  [[gnu::always_inline]] void feed(Lane& lane) {
    Value* const slot = *--self_.pending_;
    *lane.floor = slot;
    lane.pending = lane.floor + 1;
    prefetch_object(load_relaxed(slot->bits));
  }

  [[gnu::always_inline]] void step(Value**& pending, uint64_t*& old_top, uint64_t*& old_end, Lane* lane) {
    Value* const slot = *--pending;
    for (Value value{load(slot->bits)}; !value.is_immediate();) {
      uint64_t* const from = value.object();
      Fate fate = Fate::Copied;
      if (value.bits - self_.young_from_ >= kCondemnedYoungBytes)
        fate = kMajor && self_.tables_.contains(from) ? self_.tables_.fate(from) : Fate::None;
      if (fate == Fate::None || (fate == Fate::Marked && is_marked(self_.tables_, from)))
        return check_age(slot, value);

      const Header header{load(*from)};
      const Header shape = shape_of(header);
      const size_t words = 1 + shape.pointers() + shape.raws();
      if (is_of(kPlainKinds, shape) && words - 2 <= kPlainWords - 2) [[likely]] {
        if (fate == Fate::Marked) {
          if (!try_mark<kShared>(self_.tables_, from, words)) return;
          self_.tally_.marked_words += words;
          if (words > kRoughlyMarkedWords) [[unlikely]]
            mark_rest(self_.tables_, from, words);
          pending = take_fields<false>(pending, from, from, shape);
          return;
        }
        if (old_end - old_top < static_cast<ptrdiff_t>(words + kSmallWords)) [[unlikely]]
          refill(self_, old_top, old_end);
        if (kShared && words > kLineWords && std::exchange(lane->put_off, slot) != slot) [[unlikely]] {
          prefetch_rest(from, old_top, words);
          ++pending;
          return;
        }
        const bool is_slot_young = is_young(reinterpret_cast<uint64_t>(slot));
        const bool lingers = is_slot_young & (value.bits / Spaces::kPartBytes == lingering_part_) &
                             is_of(self_.lingering_kinds_, header);
        const bool stays_young =
            (is_slot_young & (value.bits / Spaces::kPartBytes == nursery_part_)) | lingers;
        uint64_t* const to = __builtin_unpredictable(stays_young) ? survivor_top_ : old_top;
        if (kShared) prefetch<true>(reinterpret_cast<uint64_t>(to + kPrefetchedWords));
        if (kShared) prefetch<true>(value.bits + ahead_bytes_);
        *to = header.bits;
        Value** const next = take_fields<true>(pending, from, to, shape);
        const uint64_t copy = reinterpret_cast<uint64_t>(to) | value.tag();
        if (!replace<kShared>(*from, header.bits, copy)) continue;
        const size_t young_words = words & -static_cast<size_t>(stays_young);
        survivor_top_ += young_words;
        old_top += words - young_words;
        copied_words_ += words;
        recopied_words_ += words & (value.bits / Spaces::kPartBytes % 2 - 1);  // Nurseries are the odd part.
        lingered_words_ += words & -static_cast<size_t>(lingers);
        pending = next;
        return store(slot->bits, copy);
      }
      if (header.is_link()) {
        value = Value{load(from[1])};
        store(slot->bits, value.bits);
        if (!kShared || value.is_immediate()) continue;
        prefetch_object(value.bits);
        ++pending;
        return;
      }
      value = header.kind() == Kind::Forwarded && header != kBusy ? Value{header.bits}
                                                                  : keep_unusual(pending, slot, value);
      store(slot->bits, value.bits);
      return check_age(slot, value);
    }
  }

  // Pushes an object's fields, and returns the new top of the stack.
  template <bool kCopies>
  [[gnu::always_inline]] Value** take_fields(Value** next, const uint64_t* from, uint64_t* to,
                                             Header header) {
    const auto take = [&](size_t word) __attribute__((always_inline)) {
      const uint64_t bits = load_relaxed(from[word]);
      if (kCopies) to[word] = bits;
      const bool is_wanted = (word <= header.pointers()) & (bits - low_ < range_);
      // A prefetch of an address that is not mapped would walk the page tables.
      if (kShared)
        prefetch_object(__builtin_unpredictable(is_wanted) ? bits : reinterpret_cast<uint64_t>(next));
      if (!kShared) prefetch<false>(bits);
      *next = reinterpret_cast<Value*>(to + word);
      next += static_cast<size_t>(is_wanted);
    };
    if (const size_t last = header.pointers() + header.raws(); last >= kSmallWords) [[unlikely]] {
      // Like `take`, this may go beyond both objects.
      for (size_t word = header.pointers() + 1; kCopies && word <= last; word += kSmallWords) {
        for (size_t i = 0; i < kSmallWords; ++i) to[word + i] = load_relaxed(from[word + i]);
      }
#pragma nounroll
      for (size_t word = header.pointers(); word >= kSmallWords; --word) take(word);
    }
#pragma unroll
    for (size_t word = kSmallWords - 1; word > 0; --word) take(word);
    return next;
  }

  [[gnu::always_inline]] void prefetch_object(uint64_t bits) const {
    // Threads would fight over an old object that many point to, if they asked to write it.
    if (kMajor) prefetch<false>(bits);
    prefetch<kShared>(!kMajor || __builtin_unpredictable(is_young(bits))
                          ? bits
                          : reinterpret_cast<uint64_t>(survivor_top_));
    prefetch<false>(bits + (kSmallWords - 1) * kWordBytes);
  }

  // With lanes, its fields go to the collector's own stack.
  [[gnu::always_inline]] Value keep_unusual(Value**& pending, const Value* slot, Value value) {
    if (!kShared) self_.pending_ = pending;
    uint64_t* const survivor_top = std::exchange(self_.survivor_top_, survivor_top_);
    const Value kept =
        self_.keep(value, is_young(reinterpret_cast<uint64_t>(slot)) ? Ageing::Slow : Ageing::AtOnce);
    // It has counted its own words.
    const size_t words = self_.survivor_top_ - survivor_top_;
    survivor_top_ += words;
    self_.survivor_top_ = survivor_top + words;
    if (!kShared) pending = self_.pending_;
    return kept;
  }

  [[gnu::noinline]] static void refill(Collector& self, uint64_t*& top, uint64_t*& end) {
    if (!kShared) return self.spaces_.old.refill(self.old_);
    top = self.spaces_.old.allocate(self.old_, kLanePieceWords);
    end = top + kLanePieceWords;
  }

  [[gnu::always_inline]] void check_age(Value* slot, Value value) const {
    if (is_young(value.bits) && !is_young(reinterpret_cast<uint64_t>(slot)) && !value.is_immediate())
        [[unlikely]]
      self_.remember(slot);
  }

  [[nodiscard]] bool is_young(uint64_t address) const { return (address ^ young_) >> abi::kYoungShift == 0; }

  Collector& self_;
  const uint64_t young_;
  const uint64_t nursery_part_;    // The upper bits of what may stay young.
  const uint64_t lingering_part_;  // Those of closures that may stay young again.
  // All that is condemned is in this range, and little else. An evacuation must also see what else is young,
  // which a promoted object may point to.
  const uint64_t low_;
  const uint64_t range_;
  uint64_t* survivor_top_;
  size_t ahead_bytes_ = 0;
  size_t copied_words_ = 0;
  size_t recopied_words_ = 0;
  size_t lingered_words_ = 0;
};

template <bool kMajor, bool kShared>
[[gnu::noinline]] void Collector::run_loop() {
  Loop<kMajor, kShared>(*this).run();
}

void Collector::keep_pending() {
  const auto is_last_list = [&] { return pending_ - bottom_ <= kFewLanes && collection_.crew().is_alone(); };
  if (is_shared() && !is_last_list()) return major_ ? run_loop<true, true>() : run_loop<false, true>();
  major_ ? run_loop<true, false>() : run_loop<false, false>();
}

[[gnu::noinline]] void Collector::remember(Value* slot) {
  spaces_.allocators[evaluator_].remembered[spaces_.side].push_back(slot);
}

}  // namespace lazuli::heap
