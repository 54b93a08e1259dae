// Bounds the memory that forcing has made, and that is still live. Evaluators may call room_bytes() and
// charge(); the rest needs a pause.
//
// Nobody can tell whether the program would have made those objects itself, but a collection shows when they
// are gone. So each charge has a *witness*, which is one of its objects, and lapses when that dies.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <mutex>
#include <vector>

#include "code/object.h"
#include "heap/collector.h"

namespace lazuli::graph {

class ForcedBytes {
 public:
  void set_allowance(size_t bytes) { allowance_bytes_ = bytes; }
  [[nodiscard]] size_t room_bytes() const {
    return allowance_bytes_ - std::min(allowance_bytes_, charged_bytes_.load(std::memory_order_relaxed));
  }
  // What one witness should stand for.
  [[nodiscard]] size_t stride_bytes() const {
    constexpr size_t kWitnesses = 1024;
    return allowance_bytes_ / kWitnesses;
  }

  void charge(Value witness, size_t bytes) {
    const std::scoped_lock lock(mutex_);
    charges_.push_back({witness, bytes});
    charged_bytes_ += bytes;
  }

  void sweep(const heap::Collector& collector) {
    for (Charge& charge : charges_) {
      if (charge.witness.is_immediate() || !collector.survives(charge.witness)) charge.witness = {};
      if (charge.witness.is_immediate()) charged_bytes_ -= charge.bytes;
    }
    std::erase_if(charges_, [](const Charge& charge) { return charge.witness.is_immediate(); });
  }

 private:
  struct Charge {
    Value witness;  // Weak.
    size_t bytes = 0;
  };

  size_t allowance_bytes_ = 0;
  std::atomic<size_t> charged_bytes_ = 0;
  std::mutex mutex_;
  std::vector<Charge> charges_;
};

}  // namespace lazuli::graph
