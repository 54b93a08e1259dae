// Looking into a thunk that another evaluator may enter at any moment. Thread-safe under heap access.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>
#include <utility>

#include "code/object.h"
#include "heap/heap.h"

namespace lazuli::sched {

// Whether a short way down one of its variables there is a placeholder.
inline bool reaches_absent_data(Value thunk) {
  constexpr size_t kMostObjects = 48;
  absl::InlinedVector<Value, 2 * kMostObjects> pending{thunk};
  size_t variables = 0;  // At the bottom of `pending`.
  for (size_t objects = 0; objects < kMostObjects && !pending.empty(); ++objects) {
    const Value value = follow(pending.back());
    pending.pop_back();
    if (value.is_immediate()) continue;
    const Header header = value.header();
    if (header.kind() == Kind::Remote) return true;
    if (!value.is_evaluated() && !header.is_thunk()) continue;
    const size_t before = pending.size();
    for (size_t i = std::min<size_t>(header.pointer_count(), 8); i > 0; --i) {
      const Value field{std::atomic_ref(value.object()[i]).load(std::memory_order_acquire)};
      if (!field.is_immediate()) pending.push_back(field);
    }
    if (value.header().unmarked() != header.unmarked()) pending.resize(before);
    // Each of the spark's own variables gets a look.
    if (objects > 0 && objects % (kMostObjects / 3) == 0) pending.resize(std::min(pending.size(), variables));
    variables = objects == 0 ? pending.size() : std::min(variables, before);
  }
  return false;
}

// Nothing if it has been entered.
inline std::optional<Value> copy_of(heap::Heap& heap, Value thunk) {
  const Header header = thunk.header();
  if (!header.is_thunk()) return std::nullopt;
  const Value copy = heap.allocate(header);
  for (size_t word = 1; word < header.words(); ++word)
    copy.object()[word] = std::atomic_ref(thunk.object()[word]).load(std::memory_order_acquire);
  if (thunk.header() == header) return copy;
  std::ranges::fill(copy.pointers(), Value{});
  return std::nullopt;
}

// The same, with copies of the first few thunks that it reaches through thunks alone. A strategy's spark
// enters such a thunk at once.
// `copy_inner` gives what stands for a variable, if anything, and whether that is a new copy.
template <typename Copy>
std::optional<Value> deep_copy_of(heap::Heap& heap, Value thunk, const Copy& copy_inner) {
  std::array<Value, 8> copies;
  const std::optional<Value> copy = copy_of(heap, thunk);
  if (!copy) return std::nullopt;
  copies[0] = *copy;
  for (size_t done = 0, count = 1; done < count; ++done) {
    for (Value& slot : copies[done].pointers()) {
      if (count == copies.size()) break;
      const auto [inner, is_new] = copy_inner(follow(slot));
      if (inner) slot = *inner;
      if (is_new) copies[count++] = slot;
    }
  }
  return copy;
}

inline std::optional<Value> deep_copy_of(heap::Heap& heap, Value thunk) {
  return deep_copy_of(heap, thunk, [&](Value variable) {
    const std::optional<Value> inner = variable.is_evaluated() ? std::nullopt : copy_of(heap, variable);
    return std::pair(inner, inner.has_value());
  });
}

}  // namespace lazuli::sched
