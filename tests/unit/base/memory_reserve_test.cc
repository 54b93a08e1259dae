#include "base/memory_reserve.h"

#include <gtest/gtest.h>
#include <openssl/crypto.h>
#include <sys/resource.h>

#include <atomic>
#include <latch>
#include <list>
#include <thread>

namespace lazuli {
namespace {

// A sanitizer has its own allocator, which ends the process when it is refused.
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)

constexpr size_t kReserveBytes = size_t{8} << 20;
constexpr size_t kStepBytes = 100'000;

void limit_addresses(rlim_t bytes) {
  const rlimit limit{bytes, RLIM_INFINITY};
  LAZULI_CHECK(setrlimit(RLIMIT_AS, &limit) == 0);
}

void expect_in_child(void (*life)(), const char* complaint = "") {
  EXPECT_EXIT((life(), _exit(0)), testing::ExitedWithCode(0), complaint);
}

TEST(MemoryReserveDeathTest, ServesANewThreadAndOpenSslAndIsTakenBack) {
  expect_in_child([] {
    MemoryReserve::keep(kReserveBytes, [] { return true; });
    MemoryReserve::share_with_threads();
    std::list<std::string> held;
    std::latch is_limited(1);
    std::thread thread([&] {
      is_limited.wait();
      while (MemoryReserve::refill() < 0.3) held.emplace_back(kStepBytes, 'x');
      while (MemoryReserve::refill() < 0.6) LAZULI_CHECK(OPENSSL_malloc(kStepBytes) != nullptr);
    });
    limit_addresses(0);
    is_limited.count_down();
    thread.join();
    limit_addresses(RLIM_INFINITY);
    LAZULI_CHECK(MemoryReserve::refill() == 0);
  });
}

TEST(MemoryReserveDeathTest, OnceItIsSpentAnAllocationSaysSoAndWaits) {
  expect_in_child(
      [] {
        static std::atomic<int> waits = 0;
        MemoryReserve::keep(kReserveBytes, [] {
          if (++waits == 3) limit_addresses(RLIM_INFINITY);
          return false;
        });
        limit_addresses(0);
        static std::list<std::string> held;
        while (waits == 0) held.emplace_back(kStepBytes, 'x');
        LAZULI_CHECK(waits == 3);
      },
      "no memory, so it waits");
}

TEST(MemoryReserveDeathTest, ALargeMessageIsRefusedAndLeavesItWhole) {
  expect_in_child([] {
    MemoryReserve::keep(kReserveBytes, [] { return true; });
    limit_addresses(0);
    try {
      std::string buffer;
      make_room_for_message(buffer, size_t{1} << 30);
      _exit(2);
    } catch (const NoMemory&) {
      LAZULI_CHECK(MemoryReserve::refill() < 0.1);
    }
  });
}

#endif

}  // namespace
}  // namespace lazuli
