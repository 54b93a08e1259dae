#include "kernel/call.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "heap/region.h"

namespace lazuli::kernel {
namespace {

constexpr int64_t kMostMiB = kMostPages * kPageBytes >> 20;

// These two do the next part, and leave the rest in the words.
bool copy_part(char* memory, uint64_t& to, uint64_t& from, uint64_t& left) {
  const uint64_t bytes = std::min<uint64_t>(left, kPartBytes);
  left -= bytes;
  if (to > from) {
    std::memmove(memory + to + left, memory + from + left, bytes);
  } else {
    std::memmove(memory + std::exchange(to, to + bytes), memory + std::exchange(from, from + bytes), bytes);
  }
  return left == 0;
}

bool fill_part(char* memory, uint64_t& to, uint64_t byte, uint64_t& left) {
  const uint64_t bytes = std::min<uint64_t>(left, kPartBytes);
  left -= bytes;
  std::memset(memory + std::exchange(to, to + bytes), static_cast<uint8_t>(byte), bytes);
  return left == 0;
}

}  // namespace

Call::Call(uint32_t image, Limits limits, std::unique_ptr<Arena> arena)
    : image_(reinterpret_cast<const char*>(uintptr_t{image})),  // NOLINT(performance-no-int-to-ptr)
      head_(*reinterpret_cast<const Head*>(image_)),
      limits_(limits),
      arena_(std::move(arena)) {}

void Call::begin() {
  resize(head_.first_pages);
  for (const Segment& segment :
       std::span(reinterpret_cast<const Segment*>(image_ + sizeof head_), head_.segments))
    std::memcpy(arena_->memory() + segment.address, image_ + segment.offset, segment.bytes);
  arena_->start(reinterpret_cast<uintptr_t>(image_) + head_.entry_offset);
}

// It is an error, since a program might give a failed allocation as its answer.
void Call::resize(uint64_t pages) {
  const uint64_t bytes = pages * kPageBytes;
  if (const int64_t most_mib = std::min(limits_.memory_mib, kMostMiB);
      most_mib < 0 || bytes > static_cast<uint64_t>(most_mib) << 20)
    throw Stopped{fmt::format("needs more than its {} MiB of memory", most_mib)};
  if (bytes > limits_.room_bytes) {
    throw heap::OutOfMemory(
        "out of memory: the job needs more than its limit of {} MiB, for one call of a kernel",
        limits_.room_bytes >> 20);
  }
  arena_->resize(bytes);
}

uint32_t Call::grow(uint64_t pages) {
  const uint64_t before = arena_->context().memory_bytes / kPageBytes;
  if (head_.most_pages != Head::kNoMaximum && before + pages > head_.most_pages) return UINT32_MAX;
  resize(before + pages);
  return before;
}

bool Call::serve(const Wasi::Given& given) {
  Context& context = arena_->context();
  auto& words = context.words;
  switch (static_cast<Request>(context.request)) {
    case Request::kPause:
      return true;
    case Request::kTrap:
      stop_for(static_cast<Trap>(words[0]));
    case Request::kEnd:
      exit_code_ = 0;
      return true;
    case Request::kGrow:
      words[0] = grow(words[0]);
      return true;
    case Request::kCopy:
      return copy_part(arena_->memory(), words[0], words[1], words[2]);
    case Request::kFill:
      return fill_part(arena_->memory(), words[0], words[1], words[2]);
    default:
      const Import& import = kImports.at(context.request - static_cast<uint64_t>(Request::kImport));
      if (import.service == Service::kExit) exit_code_ = static_cast<int32_t>(words[0]);
      return wasi_.serve(import, given, context, {arena_->memory(), context.memory_bytes});
  }
}

std::optional<int32_t> Call::step(const Wasi::Given& given) {
  const Arena::Visit visit(*arena_);
  std::exchange(has_begun_, true) ? arena_->pages().use_huge_pages() : begin();
  do {
    if (is_served_) arena_->resume();
    is_served_ = serve(given);
  } while (is_served_ && !exit_code_ && arena_->context().request != static_cast<uint64_t>(Request::kPause));
  if (!exit_code_) trim_stack();
  return exit_code_;
}

// A paused call may wait for long. But one that keeps going deep would pay for its pages again after each
// step, so each trim doubles the steps until the next.
void Call::trim_stack() {
  if (++steps_since_trim_ < steps_between_trims_ || !arena_->stack().close_below(arena_->context().own_stack))
    return;
  steps_since_trim_ = 0;
  steps_between_trims_ *= 2;
}

size_t Call::bytes() const {
  return arena_->context().memory_bytes + arena_->stack().open_bytes() + wasi_.output().size();
}

std::unique_ptr<Arena> Call::take_arena() {
  arena_->clear();
  return std::move(arena_);
}

}  // namespace lazuli::kernel
