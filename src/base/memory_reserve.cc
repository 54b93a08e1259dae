#include "base/memory_reserve.h"

#include <absl/cleanup/cleanup.h>
#include <malloc.h>
#include <openssl/crypto.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <memory>
#include <new>
#include <span>
#include <string_view>
#include <tuple>

#include "base/time.h"

namespace lazuli {
namespace {

// The allocator cuts pieces so small from its heap, where they join again. So they serve an allocation of
// any size, even if the system would give nothing for what it got back.
constexpr size_t kPieceBytes = size_t{120} << 10;
constexpr size_t kMostPieces = 512;
constexpr size_t kLargestSmallMessageBytes = size_t{1} << 20;
constexpr size_t kStackBytes = size_t{512} << 10;
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kComplaintInterval = 60s;

std::array<std::atomic<void*>, kMostPieces> places;
std::span<std::atomic<void*>> pieces;
bool (*is_told_to_exit)() = nullptr;
thread_local bool may_fail = false;

// The log would allocate, and this thread may hold its lock.
void complain() {
  constexpr std::string_view kLine =
      "lazuli: the system gives this process no memory, so it waits for some\n";
  static std::atomic<Time> next = Time{};
  pollfd log{STDERR_FILENO, POLLOUT, 0};
  if (now() < next.load() || poll(&log, 1, 0) <= 0) return;
  next = now() + kComplaintInterval;
  std::ignore = write(STDERR_FILENO, kLine.data(), kLine.size());
}

void on_refusal() {
  if (may_fail) throw std::bad_alloc();
  for (std::atomic<void*>& place : pieces) {
    if (void* piece = place.exchange(nullptr)) return std::free(piece);
  }
  complain();
  if (is_told_to_exit()) _exit(EXIT_FAILURE);
  poll(nullptr, 0, kRetryInterval / 1ms);
}

void* reallocate(void* old, size_t bytes, const char* /*file*/, int /*line*/) {
  if (bytes == 0) {
    std::free(old);
    return nullptr;
  }
  for (;; on_refusal()) {
    void* memory = std::realloc(old, bytes);
    if (memory != nullptr || pieces.empty()) return memory;
  }
}

// It is too late once OpenSSL has allocated, and the initialisers of constants make it do so.
[[gnu::constructor(101)]] void hook_openssl() {
  CRYPTO_set_mem_functions(
      [](size_t size, const char* file, int line) { return reallocate(nullptr, size, file, line); },
      reallocate, [](void* memory, const char* /*file*/, int /*line*/) { std::free(memory); });
}

// A stack that the system does not let grow is a crash.
[[gnu::noinline]] void grow_stack() {
  std::array<volatile char, kStackBytes> bytes;
  bytes[0] = 0;
}

}  // namespace

void MemoryReserve::keep(size_t bytes, bool (*should_exit)()) {
  LAZULI_CHECK(bytes >= kPieceBytes && bytes <= kMostPieces * kPieceBytes);
  pieces = std::span(places).first(bytes / kPieceBytes);
  is_told_to_exit = should_exit;
  void* start = sbrk(0);
  refill();
  // Each piece has touched one page, which would otherwise become a huge one.
  size_t grown_bytes = static_cast<char*>(sbrk(0)) - static_cast<char*>(start);
  if (std::align(getpagesize(), 1, start, grown_bytes) != nullptr)
    madvise(start, grown_bytes, MADV_NOHUGEPAGE);
  grow_stack();
  std::set_new_handler(on_refusal);
}

// A thread that was refused a heap of its own would look in no other.
void MemoryReserve::share_with_threads() { mallopt(M_ARENA_MAX, 1); }

void MemoryReserve::forgo() {
  std::set_new_handler(nullptr);
  pieces = {};
}

// Pieces are spent from the first, and so are taken back from the last.
double MemoryReserve::refill() {
  if (pieces.empty() || pieces.front() != nullptr) return 0;
  for (size_t count = pieces.size(); count > 0; --count) {
    if (pieces[count - 1] != nullptr) continue;
    void* piece = std::malloc(kPieceBytes);
    if (piece == nullptr) return static_cast<double>(count) / static_cast<double>(pieces.size());
    pieces[count - 1] = piece;
  }
  return 0;
}

void make_room_for_message(std::string& buffer, size_t bytes) {
  if (bytes <= kLargestSmallMessageBytes) return buffer.reserve(bytes);
  try {
    may_fail = true;
    const absl::Cleanup restore = [] { may_fail = false; };
    buffer.reserve(bytes);
  } catch (const std::bad_alloc&) {
    const std::string reason = fmt::format("the system gives no memory for a message of {} bytes", bytes);
    spdlog::warn("{}", reason);
    throw NoMemory("{}", reason);
  }
}

}  // namespace lazuli
