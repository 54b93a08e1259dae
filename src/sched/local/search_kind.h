// Guesses whether a job searches for a first solution, from what its sparks return. Such a search goes on
// only while its sparks come back empty-handed: with Nothing, False or [], perhaps beside some counts, or
// with the same numbers again and again, such as the next bound of an iterative deepening. A search that
// visits everything returns counts and structures. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "code/object.h"

namespace lazuli::sched {

class SearchKind {
 public:
  void on_result(Value result) {
    const std::optional<uint64_t> numbers = digest_numbers(result);
    const bool is_empty = has_nullary(result) || (numbers && numbers == last_numbers_);
    evidence_ = std::clamp(evidence_ + (is_empty ? 1 : -kMaxEvidence), kMinEvidence, kMaxEvidence);
    if (numbers) last_numbers_ = numbers;
  }

  // True until there are results.
  [[nodiscard]] bool may_stop_early() const { return evidence_ > 0; }

 private:
  // One result that is not empty outweighs all the evidence for, since such a search has few.
  static constexpr int kMaxEvidence = 16;
  static constexpr int kMinEvidence = -64;

  static bool is_nullary(Value value) { return (follow(value).bits & 0xff) == Value::kNullaryByte; }

  static bool has_nullary(Value result) {
    if (result.is_immediate()) return is_nullary(result);
    return result.kind() == Kind::Constructor && std::ranges::any_of(result.pointers(), is_nullary);
  }

  // Of a number, or of a constructor that holds only numbers.
  static std::optional<uint64_t> digest_numbers(Value result) {
    if (result.is_immediate()) return result.bits;
    const Header header = result.header();
    if (header.kind() != Kind::Constructor) return std::nullopt;
    uint64_t digest = header.low();
    const auto add = [&](uint64_t word) { digest = digest * 0x9e3779b97f4a7c15 + word; };
    for (const Value field : result.pointers()) {
      const Value value = follow(field);
      if (!value.is_immediate()) return std::nullopt;
      add(value.bits);
    }
    for (size_t i = 0; i < header.raws(); ++i) add(result.raw(i));
    return digest;
  }

  int evidence_ = 3;
  std::optional<uint64_t> last_numbers_;
};

}  // namespace lazuli::sched
