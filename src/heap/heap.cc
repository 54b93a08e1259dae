#include "heap/heap.h"

#include <algorithm>
#include <bit>

#include "code/abi.h"

namespace lazuli::heap {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kMinNurseryBytes = size_t{512} << 10;
constexpr size_t kMaxNurseryBytes = size_t{16} << 20;
constexpr size_t kLargeObjectBytes = size_t{128} << 10;
constexpr size_t kMaxStrideBytes = size_t{40} << 20;
// The old space may grow by this many nurseries, at least, between major collections.
constexpr size_t kMinGrowthNurseries = 16;
constexpr size_t kMajorOverheadBytes = 1024;  // A major collection of nothing takes as long as copying this.
constexpr uint64_t kBusyCollections = 512;    // Huge pages take 2.5 ms to set up.
constexpr size_t kMinKeptBytes = size_t{16} << 20;
constexpr size_t kMaxKeptBytes = size_t{256} << 20;

// The old space may triple between major collections. This gives four times its size and more than half the
// headroom, in steps, so that a small heap keeps its reservation.
size_t addresses_for(size_t old_bytes, const Options& options) {
  const size_t steps = 2 + 8 * old_bytes / options.headroom_bytes;
  return std::min(4 * options.limit_bytes, steps * (options.headroom_bytes / 2)) +
         8 * kMaxStrideBytes * options.evaluators;
}

}  // namespace

Heap::Heap(const Options& options)
    : options_(options),
      spaces_(addresses_for(0, options)),
      nursery_bytes_(options.nursery_bytes == 0 ? kMinNurseryBytes
                                                : std::min(options.nursery_bytes, kMaxNurseryBytes)),
      stride_bytes_(std::min(kMaxStrideBytes, std::bit_floor(Spaces::kPartBytes / options.evaluators))),
      allocators_(options.evaluators),
      world_(options.evaluators),
      major_threshold_bytes_(kMinGrowthNurseries * nursery_bytes_) {
  LAZULI_CHECK(options.evaluators <= kMaxEvaluators);
  for (size_t i = 0; i < allocators_.size(); ++i)
    allocators_[i].nursery = spaces_.nursery() + i * stride_bytes_ / kWordBytes;
  empty_nurseries();
}

void Heap::empty_nurseries() {
  for (Allocator& one : allocators_) {
    one.top = one.nursery;
    one.limit = one.top + std::min(nursery_bytes_, stride_bytes_ / 2) / kWordBytes;
  }
}

uint64_t* Heap::allocate_old(size_t words) {
  const std::scoped_lock lock(mutex_);
  uint64_t* object = std::exchange(spaces_.old_top, spaces_.old_top + words);
  old_bytes_.store(spaces_.old_bytes(), std::memory_order_relaxed);
  if (old_bytes() > major_threshold_bytes_) request_collection(true);
  return object;
}

Value Heap::allocate(Header header) {
  const size_t words = header.words();
  const size_t bytes = words * kWordBytes;
  Allocator& own = allocator();
  // C++ code may fill the nursery past its limit.
  const uint64_t* end = own.nursery + (stride_bytes_ - 4 * abi::kAllocationSlackBytes) / kWordBytes;
  const bool is_young = bytes < kLargeObjectBytes && own.top + words < end;
  if (!is_young && (bytes > options_.limit_bytes || old_bytes() + bytes > most_old_bytes())) {
    throw OutOfMemory("out of memory: no room for an object of {} bytes under the limit of {}", bytes,
                      options_.limit_bytes);
  }
  uint64_t* object = is_young ? std::exchange(own.top, own.top + words) : allocate_old(words);
  object[words - 1] = 0;
  object[0] = header.bits;
  const Value value = Value::of(object);
  if (!is_young) {
    own.born_old_bytes += bytes;
    if (header.pointer_count() > 0) own.born_old.push_back(value);
  }
  return value;
}

size_t Heap::most_old_bytes() const {
  return std::min(3 * options_.limit_bytes, spaces_.old[spaces_.old_side].bytes() / 8 * 7);
}

Value Heap::make_word(int64_t word) {
  if (Value::fits(word)) return Value::small_word(word);
  const Value box = allocate(Header::make(Kind::Constructor, 0, 0, 1));
  box.raw(0) = word;
  return box;
}

Value Heap::make_bytes(std::string_view bytes) {
  if (bytes.size() > kMaxLength)
    throw OutOfMemory("out of memory: a string of {} bytes is too long", bytes.size());
  const Value value = allocate(Header::make(Kind::Bytes, bytes.size()));
  std::ranges::copy(bytes, value.data());
  return value;
}

void Heap::stop_here() {
  const Access access(*this);
  const size_t self = this_evaluator();
  do {
    if (request_ != 0 && world_.try_stop(self)) {
      if (const uint8_t request = request_.exchange(0)) run_collection((request & kMajorRequest) != 0);
      return world_.resume(self);
    }
    world_.park(self);
  } while (request_ != 0);
}

std::span<uint64_t> Heap::compact() {
  collect(true);
  return {spaces_.old[spaces_.old_side].begin(), spaces_.old_top};
}

void Heap::run_collection(bool major) {
  const Time start = now();
  const size_t old_before = old_bytes();
  for (Allocator& one : allocators_)
    statistics_.allocated_bytes +=
        (one.top - one.nursery) * kWordBytes + std::exchange(one.born_old_bytes, 0);
  const bool is_paid_for = old_before + scanned_root_bytes_ < major_credit_bytes_;
  major = major || old_before > major_threshold_bytes_ || is_paid_for || is_worth_tidying();
  if (major) spaces_.reserve_next_side(addresses_for(old_before, options_));

  std::swap(spaces_.remembered, scanned_);
  Collector collector(spaces_, major);
  for (Allocator& one : allocators_) {
    for (const Value object : one.born_old) {
      for (Value& slot : object.pointers()) {
        if (is_young(slot)) scanned_.push_back(&slot);
      }
    }
    scanned_.insert(scanned_.end(), one.remembered.begin(), one.remembered.end());
    one.born_old.clear();
    one.remembered.clear();
  }
  if (!major) collector.trace_old_slots(scanned_);
  scanned_.clear();
  trace_handles(collector);
  for (Roots* roots : roots_) roots->trace(collector);
  for (size_t part = 0; part < evaluators(); ++part) {
    for (Roots* roots : roots_) roots->trace_part(collector, part);
  }
  while (std::ranges::any_of(roots_, [&](Roots* roots) { return roots->trace_dependents(collector); })) {
  }
  for (size_t part = 0; part < evaluators(); ++part) {
    for (Roots* roots : roots_) roots->sweep_part(collector, part);
  }
  for (Roots* roots : roots_) roots->sweep(collector);
  old_bytes_ = spaces_.old_bytes();
  const size_t survivor_bytes = collector.finish();
  statistics_.copied_bytes += survivor_bytes + old_bytes() - (major ? 0 : old_before);

  if (major) {
    allocated_at_major_bytes_ = statistics_.allocated_bytes;
    scanned_root_bytes_ = kMajorOverheadBytes + collector.root_bytes_ + handles_.size() * kWordBytes;
    plan_next_major(old_bytes() + survivor_bytes);
    spaces_.release_empty_side(old_before, kept_bytes());
    update_major_credit(old_before);
  } else {
    if (++statistics_.minor_collections == kBusyCollections) spaces_.use_huge_nursery();
    statistics_.promoted_bytes += old_bytes() - old_before;
    resize_nursery(survivor_bytes + old_bytes() - old_before);
  }
  empty_nurseries();
  if (old_bytes() > major_threshold_bytes_) request_collection(true);
  statistics_.collection_time += now() - start;
}

// Only a major collection removes the indirections of old thunks, such as those of a lazy table, and until it
// does every look-up follows one. So one also runs whenever it would cost under a hundredth of the time
// since.
bool Heap::is_worth_tidying() const {
  constexpr uint64_t kAllocatedPerCopiedByte = 1000;
  constexpr uint64_t kMinCostBytes = uint64_t{32} << 10;
  return statistics_.allocated_bytes - allocated_at_major_bytes_ >
         kAllocatedPerCopiedByte * (old_bytes() + scanned_root_bytes_ + kMinCostBytes);
}

// The old space may triple before it is copied again, but less as it nears the limit.
void Heap::plan_next_major(size_t live_bytes) {
  ++statistics_.major_collections;
  statistics_.live_bytes = live_bytes;
  statistics_.peak_live_bytes = std::max(statistics_.peak_live_bytes, live_bytes);
  const size_t room = options_.limit_bytes - std::min(options_.limit_bytes, live_bytes);
  const size_t cost_bytes =
      std::min(live_bytes + scanned_root_bytes_, std::min(nursery_bytes_, kMinNurseryBytes));
  const size_t least = std::max(live_bytes / 4, kMinGrowthNurseries * cost_bytes);
  major_threshold_bytes_ = live_bytes + std::max(least, std::min(2 * live_bytes, room));
}

// New pages must be cleared, which can take as long as the copying. So the empty side keeps those that it
// will fill next time, while they are few.
size_t Heap::kept_bytes() const {
  return std::max(kMinKeptBytes,
                  std::min({major_threshold_bytes_, kMaxKeptBytes, options_.limit_bytes / 16}));
}

// A dead old thunk that was updated with a list keeps all the cells since alive, and has them promoted, the
// last thunk too, so this never stops. While little is live it is cheaper to collect everything every time.
// So the old garbage that a major collection finds is credit, which pays for more of them in place of minor
// ones. It pays for many more while they copy less than the minor ones did.
void Heap::update_major_credit(size_t old_before_bytes) {
  constexpr size_t kMinGarbagePerCost = 8;
  constexpr size_t kCheaperCreditPerGarbage = 8;
  constexpr size_t kMostCheaperMajors = 256;
  const size_t cost_bytes = statistics_.live_bytes + scanned_root_bytes_;
  const size_t garbage_bytes = old_before_bytes - std::min(old_before_bytes, old_bytes());
  size_t most_bytes = std::min(nursery_bytes_, kMinNurseryBytes);
  if (static_cast<double>(cost_bytes) < minor_copied_bytes_) {
    most_bytes = kMostCheaperMajors * cost_bytes;
    if (garbage_bytes > cost_bytes) major_credit_bytes_ += kCheaperCreditPerGarbage * garbage_bytes;
  } else if (garbage_bytes > kMinGarbagePerCost * cost_bytes) {
    major_credit_bytes_ += garbage_bytes;
  }
  major_credit_bytes_ = std::min(most_bytes, major_credit_bytes_ - std::min(major_credit_bytes_, cost_bytes));
}

// A nursery that fits the cache is fastest, for the program and for the collector. A larger one gives objects
// time to die, which pays for the misses only while much survives.
void Heap::resize_nursery(size_t survived_bytes) {
  constexpr double kSmoothing = 0.125;
  minor_copied_bytes_ += kSmoothing * (static_cast<double>(survived_bytes) - minor_copied_bytes_);
  if (options_.nursery_bytes != 0) return;
  const double survival = minor_copied_bytes_ / static_cast<double>(nursery_bytes_);
  if (survival > 0.25 && nursery_bytes_ < std::min(kMaxNurseryBytes, options_.limit_bytes / 32)) {
    nursery_bytes_ *= 2;
  } else if (survival < 0.06 && nursery_bytes_ > kMinNurseryBytes) {
    nursery_bytes_ /= 2;
  }
}

void Heap::substitute(std::span<const Substitution> substitutions) {
  for (const auto& [object, substitute] : substitutions) {
    const Header header = object.header();
    if (header.is_link()) continue;
    const Value original = allocate(header);
    std::copy_n(object.object() + 1, header.words() - 1, original.object() + 1);
    spaces_.originals[object.bits] = original;
    *object.object() = abi::kAlias.bits;
    object.pointer(0) = substitute;
  }
  collect(true);
  spaces_.originals.clear();
}

void Heap::add_roots(Roots* roots) {
  const std::scoped_lock lock(mutex_);
  roots_.push_back(roots);
}

void Heap::remove_roots(Roots* roots) {
  const std::scoped_lock lock(mutex_);
  std::erase(roots_, roots);
}

Value* Heap::new_handle() {
  const std::scoped_lock lock(mutex_);
  if (free_handles_.empty()) return &handles_.emplace_back();
  Value* handle = free_handles_.back();
  free_handles_.pop_back();
  return handle;
}

void Heap::free_handle(Value* handle) {
  const std::scoped_lock lock(mutex_);
  *handle = {};
  free_handles_.push_back(handle);
}

void Heap::set_handle(Value* handle, Value value) {
  if (is_young(value) && !is_young(*handle)) {
    const std::scoped_lock lock(mutex_);
    young_handles_.push_back(handle);
  }
  *handle = value;
}

void Heap::trace_handles(Collector& collector) {
  if (collector.is_major()) {
    // Skipping an indirection can take any handle to a young object.
    young_handles_.clear();
    for (Value& handle : handles_) young_handles_.push_back(&handle);
  }
  std::erase_if(young_handles_, [&](Value* handle) {
    collector.trace(*handle);
    return !is_young(*handle);
  });
}

}  // namespace lazuli::heap
