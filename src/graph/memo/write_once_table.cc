#include "graph/memo/write_once_table.h"

#include <cstring>
#include <mutex>

namespace lazuli::graph {
namespace {

// A change is a key and one of these. The last has the length of its value added, and the value follows.
enum Change : uint8_t { kWithdrawn, kClaimed, kValue };

constexpr int kFormBits = 8;

uint8_t form_of(uint64_t slot) { return static_cast<uint8_t>(slot); }

}  // namespace

void EntryBatch::add(Digest key, std::string_view value) {
  out_.raw(key.view());
  out_.varint(kValue + value.size());
  out_.raw(value);
}

void EntryBatch::claim(Digest key) {
  out_.raw(key.view());
  out_.varint(kClaimed);
}

void EntryBatch::withdraw(Digest key) {
  out_.raw(key.view());
  out_.varint(kWithdrawn);
}

std::string_view WriteOnceTable::value_in(const Shard& shard, const Slot& slot) {
  if (form_of(slot) < kOffset) return {reinterpret_cast<const char*>(&slot) + 1, form_of(slot)};
  return ByteReader(shard.values.view().substr(slot >> kFormBits)).sized();
}

WriteOnceTable::Found WriteOnceTable::find(Digest key, std::string& value) {
  Shard& shard = shard_of(key);
  const std::scoped_lock lock(shard.lock);
  const auto found = shard.slots.find(key);
  if (found == shard.slots.end()) return {};
  if (form_of(found->second) == kClaim)
    return {.claimed_until = Time{std::chrono::microseconds(found->second >> kFormBits)}};
  value = value_in(shard, found->second);
  return {.has_value = true};
}

size_t WriteOnceTable::file(std::string_view batch, Time claimed_until) {
  // Each change misses the cache, so several are under way at once.
  constexpr size_t kAtOnce = 16;
  struct Pending {
    Digest key;
    uint64_t change = 0;
    std::string_view value;
  };
  std::array<Pending, kAtOnce> pending;
  size_t total = 0;
  for (ByteReader in(batch); !in.done();) {
    size_t count = 0;
    for (; count < kAtOnce && !in.done(); ++count) {
      Pending& next = pending[count] = {Digest::read(in), in.varint()};
      if (next.change >= kValue) next.value = in.raw(next.change - kValue);
      Shard& shard = shard_of(next.key);
      const std::scoped_lock lock(shard.lock);
      shard.slots.prefetch(next.key);
    }
    for (size_t i = 0; i < count; ++i)
      apply(shard_of(pending[i].key), pending[i].key, pending[i].change, pending[i].value, claimed_until);
    total += count;
  }
  return total;
}

void WriteOnceTable::apply(Shard& shard, Digest key, uint64_t change, std::string_view value,
                           Time claimed_until) {
  const std::scoped_lock lock(shard.lock);
  const auto [found, is_new] = shard.slots.try_emplace(key, kClaim);
  Slot& slot = found->second;
  if (form_of(slot) != kClaim) return;
  if (change == kWithdrawn) {
    shard.slots.erase(found);
  } else if (change == kClaimed) {
    slot = static_cast<uint64_t>(claimed_until.time_since_epoch() / 1us) << kFormBits | kClaim;
  } else if (value.size() < kOffset) {
    slot = value.size();
    std::memcpy(reinterpret_cast<char*>(&slot) + 1, value.data(), value.size());
  } else {
    slot = shard.values.size() << kFormBits | kOffset;
    shard.values.sized(value);
  }
  const size_t bytes = shard.slots.capacity() * (sizeof key + sizeof slot + 1) + shard.values.size();
  if (bytes != shard.bytes) bytes_ += bytes - std::exchange(shard.bytes, bytes);
  if (bytes > shard_limit_bytes_) empty(shard);
}

void WriteOnceTable::copy_shard(size_t shard, EntryBatch& batch) {
  Shard& own = (*shards_)[shard];
  const std::scoped_lock lock(own.lock);
  for (const auto& [key, slot] : own.slots) {
    if (form_of(slot) != kClaim) batch.add(key, value_in(own, slot));
  }
}

void WriteOnceTable::empty(Shard& shard) {
  decltype(shard.slots)().swap(shard.slots);
  shard.values.take();
  bytes_ -= std::exchange(shard.bytes, 0);
}

void WriteOnceTable::clear() {
  for (Shard& shard : *shards_) {
    const std::scoped_lock lock(shard.lock);
    empty(shard);
  }
}

}  // namespace lazuli::graph
