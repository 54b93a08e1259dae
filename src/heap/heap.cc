#include "heap/heap.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "code/abi.h"

namespace lazuli::heap {

Heap::Heap(const Options& options)
    : options_(options),
      spaces_(options.evaluators, options.threads(), options.limit_bytes),
      collection_(spaces_, parked_),
      world_(options.evaluators, collection_.crew(), spaces_.old.stock(), parked_),
      pacing_(options.nursery_bytes, options.limit_bytes, options.evaluators, options.threads()),
      roots_{&handles_} {
  LAZULI_CHECK(options.evaluators <= kMaxEvaluators);
  spaces_.nursery_words = pacing_.nursery_bytes() / kWordBytes;
  for (size_t evaluator = 0; evaluator < options.evaluators; ++evaluator)
    edens_.emplace_back(collection_, spaces_, evaluator);
}

// An object that would take much of the nursery starts old.
Value Heap::allocate(Header header, bool is_lasting) {
  const size_t words = header.words();
  Allocator& own = allocator();
  const bool is_young = !is_lasting && words < std::max(OldSpace::kLargeWords, spaces_.nursery_words / 4) &&
                        own.top + words < own.nursery + own.room_words;
  if (!is_young) spaces_.old.check_room(words * kWordBytes);
  uint64_t* object = is_young ? std::exchange(own.top, own.top + words) : allocate_old(words);
  object[words - 1] = 0;
  object[0] = header.bits;
  const Value value = Value::of(object);
  if (!is_young) {
    born_old_bytes_.fetch_add(words * kWordBytes, std::memory_order_relaxed);
    own.born_old_bytes += words * kWordBytes;
    if (header.pointer_count() > 0) own.born_old.push_back(value);
  }
  return value;
}

void Heap::count_old() {
  spaces_.old.count(std::exchange(allocator().uncounted_words, 0) * kWordBytes);
  if (old_bytes() > pacing_.threshold_bytes() && request_ == 0) request_collection(false);
}

bool Heap::try_eden() {
  Eden& eden = edens_[this_evaluator()];
  if (needs_collection() || !kEdens.applies(are_several_busy_ && eden.has_paid())) return false;
  eden.open();
  return true;
}

void Heap::evacuate_eden(size_t cost_words, absl::FunctionRef<void(Collector&)> trace) noexcept {
  // Collections also count what has been allocated, and drop what is held weakly.
  constexpr size_t kMostEdensPerCollection = 256;
  constexpr size_t kMostNurseriesPerCollection = 8;
  Eden& eden = edens_[this_evaluator()];
  trace(eden.begin_evacuation());
  const size_t promoted_words = eden.end_evacuation(cost_words);
  Allocator& own = allocator();
  own.born_old_bytes += promoted_words * kWordBytes;
  own.uncounted_words += promoted_words;
  if (own.uncounted_words > kMaxUncountedWords) count_old();
  if (eden.use().allocated_words > std::max(kMostEdensPerCollection * Spaces::kEdenWords,
                                            kMostNurseriesPerCollection * spaces_.nursery_words) ||
      own.remembered[spaces_.side].size() > spaces_.nursery_words / 2)
    request_collection(false);
}

Value Heap::make_word(int64_t word) {
  if (Value::fits(word)) return Value::small_word(word);
  const Value box = allocate(Header::make(Kind::Constructor, 0, 0, 1));
  box.raw(0) = word;
  return box;
}

Value Heap::make_bytes(std::string_view bytes) {
  if (bytes.size() > max_length(Kind::Bytes))
    throw OutOfMemory("out of memory: a string of {} bytes is too long", bytes.size());
  const Value value = allocate(Header::of_length(Kind::Bytes, bytes.size()));
  std::ranges::copy(bytes, value.data());
  return value;
}

void Heap::stop_here() {
  const Access access(*this);
  const size_t self = this_evaluator();
  do {
    const Time start = now();
    if (request_ != 0 && world_.try_stop(self)) {
      if (const uint8_t request = request_.exchange(0))
        run_collection(pacing_.plan((request & kMajorRequest) != 0, old_bytes(), world_.has_parked()), start);
      return world_.resume(self);
    }
    world_.park(self);
  } while (request_ != 0);
}

void Heap::survey(const Witness& surveyor) {
  request_ = 0;
  run_collection({.is_major = true, .in_place = OldSpace::InPlace::Fresh, .surveyor = &surveyor}, now());
}

void Heap::collect_showing(const Witness& witness) {
  request_ = 0;
  Collection::Plan plan = pacing_.plan(true, old_bytes(), world_.has_parked());
  plan.witness = &witness;
  run_collection(plan, now());
}

void Heap::run_collection(const Collection::Plan& plan, Time start) noexcept {
  constexpr size_t kLimitPerSlack = 32;
  const size_t old_before = old_bytes();
  const Time stopped_at = now();
  Collection::Result result = collection_.run(plan, roots_);
  Eden::Use edens;
  for (Eden& eden : edens_) {
    const Eden::Use use = eden.take_use();
    edens.allocated_words += use.allocated_words;
    edens.evacuated_words += use.evacuated_words;
    edens.promoted_words += use.promoted_words;
    result.busiest_eden_words = std::max(result.busiest_eden_words, use.allocated_words);
  }
  result.eden_words = edens.allocated_words;
  are_several_busy_ = plan.has_helpers && options_.is_timed;
  pacing_.note(plan, result, old_before, {start - resumed_at_, now() - start});
  spaces_.nursery_words = pacing_.nursery_bytes() / kWordBytes;

  const Tally& tally = result.tally;
  statistics_.allocated_bytes +=
      (tally.allocated_words + edens.allocated_words - edens.evacuated_words) * kWordBytes +
      born_old_bytes_.exchange(0);
  statistics_.copied_bytes +=
      (tally.copied_words() + edens.evacuated_words + edens.promoted_words) * kWordBytes;
  statistics_.promoted_bytes += edens.promoted_words * kWordBytes;
  statistics_.eden_promoted_bytes += edens.promoted_words * kWordBytes;
  if (plan.is_major) {
    ++statistics_.major_collections;
    statistics_.live_bytes = old_bytes() + tally.survivor_words * kWordBytes;
    statistics_.peak_live_bytes = std::max(statistics_.peak_live_bytes, statistics_.live_bytes);
    spaces_.old.set_tight(pacing_.is_near_limit());
    if (pacing_.is_near_limit()) {
      spaces_.give_back_slack();
    } else {
      spaces_.old.trim(pacing_.spare_bytes() +
                       std::min(evaluators() * kHugePageBytes, limit_bytes() / kLimitPerSlack));
    }
  } else {
    ++statistics_.minor_collections;
    statistics_.promoted_bytes += tally.promoted_words * kWordBytes;
  }
  const Duration running = start - std::exchange(resumed_at_, now());
  constexpr size_t kWordsPerKiB = 1024 / kWordBytes;
  spdlog::trace(
      "{} collection: ran_us={} stopping_us={} tracing_us={} rest_us={} allocated_kib={} survived_kib={} "
      "promoted_kib={} marked_kib={} busiest_kib={} old_kib={} nursery_kib={} edens_kib={} evacuated_kib={} "
      "eden_promoted_kib={}",
      plan.is_major ? "major" : "minor", running / 1us, (stopped_at - start) / 1us, result.tracing / 1us,
      (resumed_at_ - stopped_at - result.tracing) / 1us, tally.allocated_words / kWordsPerKiB,
      tally.survivor_words / kWordsPerKiB, tally.promoted_words / kWordsPerKiB,
      tally.marked_words / kWordsPerKiB, result.busiest_words / kWordsPerKiB, old_bytes() >> 10,
      spaces_.nursery_words / kWordsPerKiB, edens.allocated_words / kWordsPerKiB,
      edens.evacuated_words / kWordsPerKiB, edens.promoted_words / kWordsPerKiB);
  const Duration took = options_.is_timed ? resumed_at_ - start
                                          : 3us + Duration(4 * (tally.copied_words() + tally.marked_words));
  statistics_.collection_time += took;
  if (plan.is_major) statistics_.last_major_time = took;
}

void Heap::substitute(std::span<const Substitution> substitutions) {
  for (const auto& [object, substitute] : substitutions) {
    const Header header = object.header();
    if (header.is_link()) continue;
    const Value original = allocate(header);
    std::copy_n(object.object() + 1, header.words() - 1, original.object() + 1);
    spaces_.originals[object.bits] = original;
    object.pointer(0) = substitute;
    *object.object() = abi::kAlias.bits;
  }
  collect(true);
  spaces_.originals.clear();
}

void Heap::add_roots(Roots* roots) {
  const std::scoped_lock lock(roots_mutex_);
  roots_.push_back(roots);
}

void Heap::remove_roots(Roots* roots) {
  const std::scoped_lock lock(roots_mutex_);
  std::erase(roots_, roots);
}

}  // namespace lazuli::heap
