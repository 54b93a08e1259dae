// Guesses whether a job searches for a first solution, from what its sparks return. Such a search goes on
// only while its sparks come back empty-handed: with Nothing, False or [], perhaps beside some counts, or
// with the same number again and again. A search that visits everything returns counts and structures. Not
// thread-safe.
#pragma once

#include <algorithm>

#include "code/object.h"

namespace lazuli::sched {

class SearchKind {
 public:
  void on_result(Value result) {
    evidence_ =
        std::clamp(evidence_ + (is_empty_handed(result) ? 1 : -kMaxEvidence), kMinEvidence, kMaxEvidence);
    if (result.is_immediate()) last_immediate_ = result;
  }

  // True until there are results.
  [[nodiscard]] bool may_stop_early() const { return evidence_ > 0; }

 private:
  // One result that is not empty outweighs all the evidence for, since such a search has few.
  static constexpr int kMaxEvidence = 16;
  static constexpr int kMinEvidence = -64;

  static bool is_nullary(Value value) { return (follow(value).bits & 0xff) == Value::kNullaryByte; }

  [[nodiscard]] bool is_empty_handed(Value result) const {
    if (result.is_immediate()) return is_nullary(result) || result == last_immediate_;
    return result.kind() == Kind::Constructor && std::ranges::any_of(result.pointers(), is_nullary);
  }

  int evidence_ = 3;
  Value last_immediate_;
};

}  // namespace lazuli::sched
