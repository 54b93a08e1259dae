#include "policy/whim.h"

#include <atomic>
#include <mutex>
#include <random>

namespace lazuli::policy {
namespace {

std::atomic<Temper> process_temper = Temper::kReasoned;
std::mutex mutex;
std::optional<std::mt19937_64> generator;

}  // namespace

std::optional<uint64_t> whim() {
  const Temper temper = process_temper.load(std::memory_order_relaxed);
  if (temper == Temper::kReasoned) return std::nullopt;
  const std::scoped_lock guard(mutex);
  return temper == Temper::kRandom && generator ? (*generator)() : 0;
}

ScopedTemper::ScopedTemper(Temper temper, uint64_t seed) {
  const std::scoped_lock guard(mutex);
  generator.emplace(seed);
  process_temper = temper;
}

ScopedTemper::~ScopedTemper() { process_temper = Temper::kReasoned; }

}  // namespace lazuli::policy
