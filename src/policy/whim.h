// Lets a test take the reason out of every policy. Thread-safe.
//
// Note [Policies]
// A policy is a function of plain observations, and returns a number or a node. It touches no table and no
// heap, so it can cost time and never an answer. To show that, each begins
//
//     if (const std::optional<uint64_t> any = whim()) return ...some answer that its callers allow...
//
// and the simulator runs jobs with all of them off, and at random.
#pragma once

#include <cstdint>
#include <optional>

namespace lazuli::policy {

enum class Temper : uint8_t { kReasoned, kOff, kRandom };

// Nothing while policies are reasoned, 0 while they are off, and otherwise a random number.
std::optional<uint64_t> whim();

// Sets the temper of the whole process, for as long as it lives.
class ScopedTemper {
 public:
  ScopedTemper(Temper temper, uint64_t seed);
  ScopedTemper(const ScopedTemper&) = delete;
  ScopedTemper& operator=(const ScopedTemper&) = delete;
  ~ScopedTemper();
};

}  // namespace lazuli::policy
