// What the baselines share: the workloads' random numbers, a flat hash set, and printing in Haskell's style.
#pragma once

#include <sys/mman.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <utility>
#include <vector>

using u64 = std::uint64_t;
using i64 = std::int64_t;

// The workloads' `mix`, `derive` and `below`.
inline u64 mix(u64 x) {
  x += 0x9e3779b97f4a7c15;
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}
inline u64 derive(u64 seed, i64 i) { return mix(mix(seed) + i); }
inline int below(int n, u64 r) { return (r >> 1) % n; }

// The workloads' `rand`: the i-th non-negative random number of a seed.
inline i64 random_at(i64 seed, i64 i) {
  u64 x = u64(seed * 1000003 + i + 1) * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x >> 2;
}

// Reads the arguments from argv[first] on as numbers, or exits with the usage.
inline std::vector<i64> numbers(int argc, char** argv, int count, const char* usage, int first = 1) {
  if (argc != first + count) {
    std::fprintf(stderr, "usage: %s %s\n", argv[0], usage);
    std::exit(2);
  }
  std::vector<i64> values;
  for (int i = first; i < argc; i++) values.push_back(std::atoll(argv[i]));
  return values;
}

inline void require(bool condition, const char* message) {
  if (condition) return;
  std::fprintf(stderr, "%s\n", message);
  std::exit(2);
}

inline void print_list(const std::vector<i64>& items) {
  std::printf("[");
  for (size_t i = 0; i < items.size(); i++) std::printf(i ? ",%ld" : "%ld", items[i]);
  std::printf("]\n");
}

// A set of 64-bit keys, any but ~0. Linear probing, at most three quarters full, in huge pages where they can
// be had. It starts small and doubles: no baseline is told how many states it will find.
class FlatSet {
 public:
  FlatSet() : slots_(allocate(capacity())) {}
  FlatSet(const FlatSet&) = delete;
  ~FlatSet() { munmap(slots_, bytes()); }

  size_t size() const { return size_; }
  size_t bytes() const { return capacity() * sizeof(u64); }

  // Whether the key is new.
  bool insert(u64 key) {
    if (!place(key)) return false;
    if (++size_ > capacity() / 4 * 3) grow();
    return true;
  }

  // Inserts a batch, prefetching ahead so that cache misses overlap, and appends the new keys to `fresh`.
  void insert_all(const u64* keys, size_t count, std::vector<u64>& fresh) {
    constexpr size_t kAhead = 16;
    for (size_t i = 0; i < count; i++) {
      if (i + kAhead < count) __builtin_prefetch(&slots_[home(keys[i + kAhead])]);
      if (insert(keys[i])) fresh.push_back(keys[i]);
    }
  }

 private:
  size_t capacity() const { return size_t{1} << bits_; }
  size_t home(u64 key) const { return (key ^ key >> 32) * 0xd6e8feb86659fd93 >> (64 - bits_); }

  static u64* allocate(size_t slots) {
    void* memory =
        mmap(nullptr, slots * sizeof(u64), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    require(memory != MAP_FAILED, "out of memory");
    madvise(memory, slots * sizeof(u64), MADV_HUGEPAGE);
    return static_cast<u64*>(memory);
  }

  // A slot holds the complement of its key, so that fresh pages are empty.
  bool place(u64 key) {
    for (size_t i = home(key);; i = (i + 1) & (capacity() - 1)) {
      if (slots_[i] == ~key) return false;
      if (slots_[i] == 0) {
        slots_[i] = ~key;
        return true;
      }
    }
  }

  void grow() {
    const size_t old_capacity = capacity();
    bits_++;
    u64* old = std::exchange(slots_, allocate(capacity()));
    for (size_t i = 0; i < old_capacity; i++)
      if (old[i]) place(~old[i]);
    munmap(old, old_capacity * sizeof(u64));
  }

  int bits_ = 10;
  size_t size_ = 0;
  u64* slots_;
};
