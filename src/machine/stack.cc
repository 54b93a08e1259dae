#include "machine/stack.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <mutex>
#include <ranges>

#include "code/abi.h"
#include "code/frame_table.h"
#include "machine/joint.h"

namespace lazuli::machine {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kSlotBytes = 2 * Stack::kMaxBytes;        // The lowest pages are a guard.
constexpr size_t kSmallPagesBytes = heap::kHugePageBytes;  // At the top of a slot.
constexpr size_t kWarmBytes = size_t{8} << 20;             // They stay committed while the slot is at hand.
constexpr size_t kShallowBytes = size_t{16} << 10;
constexpr size_t kSmallGrainBytes = size_t{64} << 10;
// Beyond so many, deep stacks are copied out too. Those beyond the small pages may keep as many again.
constexpr size_t kMaxKeptSlots = 64;
constexpr size_t kMaxIdleSlots = 32;
constexpr size_t kBarrierFrames = 48;
constexpr size_t kMinMergeFrames = 16;

using Slot = std::unique_ptr<heap::Region>;

// Whatever a task was seen to use: a recursion may come and go within one run.
void release_beyond(heap::Region& slot, size_t depth_bytes) {
  const size_t grain_bytes = depth_bytes < kSmallPagesBytes ? kSmallGrainBytes : heap::kHugePageBytes;
  slot.release(0, kSlotBytes - (depth_bytes / grain_bytes + 1) * grain_bytes);
}

class SlotPool {
 public:
  Slot take() {
    if (heap::Region* slot = at_hand().exchange(nullptr)) return Slot(slot);
    if (const std::scoped_lock lock(mutex_); !idle_.empty()) {
      Slot slot = std::move(idle_.back());
      idle_.pop_back();
      return slot;
    }
    Slot slot = std::make_unique<heap::Region>(kSlotBytes, heap::kHugePageBytes);
    slot->use_huge_pages(0, kSlotBytes - kSmallPagesBytes);
    LAZULI_CHECK(mprotect(slot->begin(), kWarmBytes, PROT_NONE) == 0);
    return slot;
  }

  void give(Slot slot) {
    slot.reset(at_hand().exchange(slot.release()));
    if (!slot) return;
    release_beyond(*slot, 0);
    const std::scoped_lock lock(mutex_);
    if (idle_.size() < kMaxIdleSlots) idle_.push_back(std::move(slot));
  }

  void trim() {
    const std::scoped_lock lock(mutex_);
    idle_.clear();
    for (Hand& hand : hands_) {
      if (hand.slot == nullptr) continue;
      Slot slot(hand.slot.exchange(nullptr));
      if (slot) slot->release(0, kSlotBytes - kShallowBytes);
      slot.reset(hand.slot.exchange(slot.release()));
    }
  }

  std::atomic<size_t> kept = 0;  // By stacks that are set aside.

 private:
  struct alignas(64) Hand {
    std::atomic<heap::Region*> slot;
  };

  std::atomic<heap::Region*>& at_hand() { return hands_[heap::this_evaluator()].slot; }

  std::array<Hand, heap::kMaxEvaluators> hands_;
  std::mutex mutex_;
  std::vector<Slot> idle_;
};

SlotPool& slots() {
  static SlotPool pool;
  return pool;
}

Value& root_of(uint64_t* frame, uint16_t offset) { return reinterpret_cast<Value*>(frame)[1 + offset]; }

}  // namespace

Stack::~Stack() { release_slot(); }

void Stack::trim_idle_slots() { slots().trim(); }

void Stack::start() {
  saved_.assign(1, abi::address(abi::Stub::Finished));
  depth_words_ = 1;
}

uint64_t* Stack::base() { return slot_ ? slot_->end() : saved_.data() + saved_.size(); }

uint32_t Stack::code_address() const {
  if (depth_words_ == 0) return 0;
  if (depth_words_ == old_words() && !barriers_.empty()) return barriers_.back().return_address;
  return slot_ ? *(slot_->end() - depth_words_) : saved_[saved_.size() - depth_words_];
}

uint64_t* Stack::resume(abi::Registers& registers) {
  if (!slot_) {
    const uint64_t* saved = base() - depth_words_;
    slot_ = slots().take();
    std::memcpy(base() - depth_words_, saved, bytes());
    if (saved_.capacity() * kWordBytes > kShallowBytes) saved_ = std::vector<uint64_t>();
  }
  has_run_ = true;
  registers.barrier = reinterpret_cast<uint64_t>(barriers_.data() + barriers_.size());
  return base() - depth_words_;
}

void Stack::suspend(const abi::Registers& registers) {
  depth_words_ = (reinterpret_cast<uint64_t>(base()) - registers.task_stack) / kWordBytes;
  peak_words_ = std::max(peak_words_, depth_words_);
  barriers_.resize((registers.barrier - reinterpret_cast<uint64_t>(barriers_.data())) / sizeof(Barrier));
}

void Stack::set_aside(size_t evaluators) {
  if (!slot_) return;
  if (barriers_.capacity() * sizeof(Barrier) > std::max(bytes(), kShallowBytes / 4))
    barriers_.shrink_to_fit();
  if (bytes() > kShallowBytes &&
      (is_kept_ || slots().kept < kMaxKeptSlots * (bytes() > kSmallPagesBytes ? 2 : 1))) {
    if (!std::exchange(is_kept_, true)) ++slots().kept;
    // Only its depth counts against the job's limit, so no more stacks keep room to grow than can be running.
    if (slots().kept > evaluators) {
      release_beyond(*slot_, bytes());
      peak_words_ = depth_words_;
    } else if (const size_t needed_bytes = (2 * bytes() / kWarmBytes + 1) * kWarmBytes;
               peak_words_ * kWordBytes > 2 * needed_bytes) {
      slot_->release(0, kSlotBytes - needed_bytes);
      peak_words_ = needed_bytes / kWordBytes;
    }
    return;
  }
  saved_.assign(base() - depth_words_, base());
  release_slot();
}

void Stack::clear() {
  constexpr size_t kReusedWords = 128;
  release_slot();
  if (saved_.capacity() > kReusedWords) saved_ = std::vector<uint64_t>();
  barriers_ = std::vector<Barrier>();
  has_update_runs_ = false;
  depth_words_ = 0;
}

void Stack::release_slot() {
  if (!slot_) return;
  if (std::exchange(is_kept_, false)) --slots().kept;
  if (peak_words_ * kWordBytes > kWarmBytes) slot_->release(0, kSlotBytes - kWarmBytes);
  peak_words_ = 0;
  slots().give(std::move(slot_));
}

void Stack::remove_barriers() {
  for (const Barrier& barrier : barriers_) *(base() - barrier.depth_words) = barrier.return_address;
  barriers_.clear();
}

void Stack::merge_updates(heap::Heap& heap) {
  // Another evaluator may collect at any time, and no frame is merged once it is old.
  const bool is_due =
      heap.needs_collection() || heap.should_stop() || depth_words_ - old_words() > 2 * merged_words_;
  if (!has_update_runs_ || !is_due) return;
  uint64_t* const floor = base() - old_words();
  std::vector<uint64_t*> frames;
  bool has_run = false;
  bool after_update = false;
  for (uint64_t* at = base() - depth_words_; at < floor;) {
    const abi::Frame& frame = code::frame_at(*at);
    has_run = has_run || (after_update && frame.only_updates);
    after_update = frame.only_updates;
    frames.push_back(at);
    at += 1 + frame.words;
  }
  merged_words_ = depth_words_ - old_words();
  if (!has_run) return;

  const auto updated_by = [](uint64_t* at) {
    const abi::Frame& frame = code::frame_at(*at);
    return frame.only_updates ? root_of(at, frame.roots[0]) : Value{};
  };
  uint64_t* top = floor;
  Value kept;  // The thunk that the frame below updates, if it does only that.
  bool is_kept_first = false;
  for (size_t index = frames.size(); index-- > 0;) {
    uint64_t* const at = frames[index];
    const abi::Frame& frame = code::frame_at(*at);
    const Value thunk = updated_by(at);
    if (!kept.is_immediate() && !thunk.is_immediate() && thunk.kind() == Kind::Blackhole) {
      // Near either end of the stack, the ends of a run stay themselves, so that they can be detached.
      const bool spares_ends = index < kInnerFrames || (base() - top) * kWordBytes < kShallowBytes;
      if (!spares_ends || (!is_kept_first && index > 0 && !updated_by(frames[index - 1]).is_immediate())) {
        kept.set_header(as_joint(kept.header()));
        heap.write(thunk.pointer(0), kept);
        thunk.set_header(abi::kAlias);
        continue;
      }
    }
    is_kept_first = kept.is_immediate();
    kept = thunk;
    top -= 1 + frame.words;
    std::memmove(top, at, (1 + frame.words) * kWordBytes);
  }
  depth_words_ = base() - top;
  merged_words_ = depth_words_ - old_words();
}

void Stack::for_each_thunk(size_t frames, absl::FunctionRef<bool(Value, uint32_t)> visit) const {
  auto barrier = barriers_.rbegin();
  for (size_t depth = depth_words_; depth > 1 && frames > 0; --frames) {
    const uint64_t* const at = base() - depth;
    const bool is_barrier = barrier != barriers_.rend() && barrier->depth_words == depth;
    const auto address = static_cast<uint32_t>(is_barrier ? barrier++->return_address : *at);
    const abi::Frame& frame = code::frame_at(address);
    if (frame.thunk != abi::kNoThunk && !visit(Value{at[1 + frame.thunk]}, address)) return;
    depth -= 1 + frame.words;
  }
}

bool Stack::split(Value thunk, Value substitute, Stack& inner) {
  remove_barriers();
  uint64_t* const top = base() - depth_words_;
  for (uint64_t* at = top; at < base() - 1;) {
    const abi::Frame& frame = code::frame_at(*at);
    uint64_t* const end = at + 1 + frame.words;
    if (frame.thunk != abi::kNoThunk && root_of(at, frame.thunk) == thunk) {
      for (const uint16_t offset : frame.roots) {
        if (root_of(at, offset) == thunk) root_of(at, offset) = substitute;
      }
      inner.saved_.assign(top, end);
      inner.saved_.push_back(abi::address(abi::Stub::Finished));
      inner.depth_words_ = inner.saved_.size();
      depth_words_ = base() - end;
      return true;
    }
    at = end;
  }
  return false;
}

void Stack::evacuate(heap::Collector& collector) {
  collector.note_scanned(bytes() - old_words() * kWordBytes);
  size_t followers = 0;
  bool after_update = false;
  for (uint64_t *at = base() - depth_words_, *floor = base() - old_words(); at < floor;) {
    const abi::Frame& frame = code::frame_at(*at);
    followers += static_cast<size_t>(after_update & frame.only_updates);
    after_update = frame.only_updates;
    for (const uint16_t offset : frame.roots) collector.trace(root_of(at, offset));
    at += 1 + frame.words;
  }
  has_update_runs_ = has_update_runs_ || followers >= kMinMergeFrames;
}

bool Stack::trace(heap::Collector& collector) {
  if (depth_words_ == 0) return false;
  if (collector.is_major()) remove_barriers();
  collector.note_scanned(bytes() - old_words() * kWordBytes);
  const heap::Ageing ageing = std::exchange(has_run_, false) ? heap::Ageing::Slow : heap::Ageing::Usual;
  uint64_t* const floor = base() - old_words();
  const auto old_barriers = static_cast<ptrdiff_t>(barriers_.size());
  bool any_young = false;
  size_t count = 0;
  size_t followers = 0;  // Frames that only update, as does the one above them.
  bool after_update = false;
  for (uint64_t* at = base() - depth_words_; at < floor; ++count) {
    const abi::Frame& frame = code::frame_at(*at);
    followers += static_cast<size_t>(after_update & frame.only_updates);
    after_update = frame.only_updates;
    const bool is_deep = count >= kBarrierFrames;
    if (is_deep && count % kBarrierFrames == 0)
      barriers_.push_back({*at, static_cast<uint64_t>(base() - at)});
    for (const uint16_t offset : frame.roots) {
      Value& root = root_of(at, offset);
      collector.trace(root, is_deep ? heap::Ageing::AtOnce : ageing);
      if (collector.is_young(root)) {
        any_young = true;
        barriers_.resize(old_barriers);
      }
    }
    at += 1 + frame.words;
  }
  merged_words_ = 0;
  has_update_runs_ = has_update_runs_ || followers >= kMinMergeFrames;
  std::reverse(barriers_.begin() + old_barriers, barriers_.end());
  for (const Barrier& barrier : barriers_ | std::views::drop(old_barriers)) {
    *(base() - barrier.depth_words) = abi::address(abi::Stub::Barrier);
  }
  return any_young;
}

}  // namespace lazuli::machine
