#include "memo/write_once_table.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <new>
#include <utility>

#include "heap/region.h"

namespace lazuli::memo {
namespace {

// A change is a key and one of these. The last has the length of its value added, and the value follows.
enum Change : uint8_t { kWithdrawal, kClaim, kValue };

constexpr size_t kLeastSlots = 4;
constexpr size_t kMostUnsplitSlots = 192;
constexpr size_t kStretchSlots = 16384;
// In small pages, a lookup in a table of such shards would miss the TLB as well as the cache.
constexpr size_t kLeastCutBytes = size_t{96} << 10;

std::align_val_t alignment_for(size_t bytes) {
  return std::align_val_t{bytes >= heap::kHugePageBytes ? heap::kHugePageBytes : alignof(std::max_align_t)};
}

char* allocate(size_t bytes) {
  void* const memory = operator new(bytes, alignment_for(bytes));
  if (bytes >= heap::kHugePageBytes) madvise(memory, bytes - bytes % heap::kHugePageBytes, MADV_HUGEPAGE);
  return static_cast<char*>(memory);
}

}  // namespace

void EntryBatch::add(Digest key, std::string_view value) {
  out_.raw(key.view());
  out_.varint(kValue + value.size());
  out_.raw(value);
}

void EntryBatch::claim(Digest key) {
  out_.raw(key.view());
  out_.varint(kClaim);
}

void EntryBatch::withdraw(Digest key) {
  out_.raw(key.view());
  out_.varint(kWithdrawal);
}

std::string_view WriteOnceTable::Slot::value(uint8_t form) const {
  if (form != kApart) return {word_bytes.data(), form < kApart ? form : size_t{0}};
  const auto* const start = reinterpret_cast<const char*>(word());  // NOLINT(performance-no-int-to-ptr)
  uint32_t length = 0;
  std::memcpy(&length, start, sizeof length);
  return {start + sizeof length, length};
}

WriteOnceTable::Slot* WriteOnceTable::first_slot(Block& block, Digest key) const {
  const __uint128_t hash = uint64_t{(key.low ^ salt_) * 0x9e3779b97f4a7c15};
  return block.slots().data() + static_cast<size_t>(hash * block.capacity >> 64);
}

WriteOnceTable::Slot& WriteOnceTable::slot_for(Block& block, Digest key) const {
  const std::span<Slot> slots = block.slots();
  Slot* slot = first_slot(block, key);
  while (slot->form() != kEmpty && slot->key() != key) slot = slot == &slots.back() ? slots.data() : slot + 1;
  return *slot;
}

WriteOnceTable::Slot& WriteOnceTable::copy_slot(const Slot& from, Block& block) const {
  Slot& to = slot_for(block, from.key());
  to.key_bytes = from.key_bytes;
  to.word_bytes = from.word_bytes;
  to.state.store(from.state, std::memory_order_relaxed);
  return to;
}

void WriteOnceTable::copy_entry(const Slot& from, Shard& shard, Block& block) {
  Slot& to = copy_slot(from, block);
  if (from.form() == kApart) to.set_word(put_apart(shard, from.value(kApart)));
}

WriteOnceTable::Block* WriteOnceTable::block_for(Digest key) const {
  const Shards* const shards = shards_;
  return shards == nullptr ? first_block_ : shards->blocks[key.low % kShards];
}

std::span<WriteOnceTable::Shard> WriteOnceTable::shards() {
  Shards* const shards = shards_;
  return shards == nullptr ? std::span(&first_, 1) : std::span<Shard>(shards->all);
}

WriteOnceTable::Found WriteOnceTable::find(Digest key, bool is_needed) const {
  Block* const block = block_for(key);
  if (block == nullptr) return {};
  __builtin_prefetch(first_slot(*block, key) + 3);
  Slot& slot = slot_for(*block, key);
  const uint8_t state = slot.state;
  const uint8_t form = state & kFormMask;
  // Another key may just have taken the slot.
  if (form == kEmpty || slot.key() != key) return {};
  if (form > kApart) return {.is_marked = form == kMarked};
  const bool is_news = (state & kNews) != 0;
  if (is_news) slot.state &= ~kNews;
  if (const uint8_t flags = kFound | (is_needed ? kNeeded : 0); (state & flags) != flags) slot.state |= flags;
  return {.value = slot.value(form), .is_news = is_news};
}

WriteOnceTable::Place::Place(WriteOnceTable& table, Digest key) : table_(table), key_(key) {
  if (table.shards_ == nullptr) {
    shard_ = &table.first_;
    lock_ = std::unique_lock(shard_->lock);
    if (table.shards_ == nullptr && shard_->used_slots >= kMostUnsplitSlots) table.split();
  }
  if (Shards* const shards = table.shards_) {
    shard_ = &shards->all[key.low % kShards];
    lock_ = std::unique_lock(shard_->lock);
  }
  slot_ = &table.slot_for(table.make_room(*shard_, key), key);
}

std::string_view WriteOnceTable::Place::value() const { return slot_->value(slot_->form()); }

std::optional<uint64_t> WriteOnceTable::Place::mark() const {
  return slot_->form() == kMarked ? std::optional(slot_->word()) : std::nullopt;
}

void WriteOnceTable::Place::set(uint8_t form, uint64_t word) {
  if (slot_->form() == kEmpty) {
    std::ranges::copy(key_.view(), slot_->key_bytes.begin());
    ++shard_->used_slots;
  }
  slot_->set_word(word);
  slot_->state.store(form, std::memory_order_release);
}

void WriteOnceTable::Place::set_value(std::string_view value, Source source) {
  if (!this->value().empty()) return;
  if (value.size() > UINT32_MAX) return withdraw();
  constexpr std::array<uint8_t, 4> kFlags{0, kNeeded, kNews, 0};
  const uint8_t flags = kFlags.at(static_cast<size_t>(source));
  if (flags != kNeeded) shard_->may_have_unneeded = true;
  uint64_t word = 0;
  if (value.size() > sizeof word) return set(kApart | flags, table_.put_apart(*shard_, value));
  std::memcpy(&word, value.data(), value.size());
  set(value.size() | flags, word);
}

void WriteOnceTable::Place::set_mark(uint64_t mark) {
  if (value().empty()) set(kMarked, mark);
}

void WriteOnceTable::Place::withdraw() {
  if (mark()) set(kWithdrawn, 0);
}

void WriteOnceTable::count(ptrdiff_t bytes) {
  bytes_ += bytes;
  budget_.bytes += bytes;
}

WriteOnceTable::Block* WriteOnceTable::make_block(size_t capacity) {
  using heap::kHugePageBytes;
  const size_t bytes = sizeof(Block) + capacity * sizeof(Slot);
  std::shared_ptr<char> part;
  if (bytes >= kLeastCutBytes && bytes <= kHugePageBytes) {
    const std::scoped_lock lock(page_lock_);
    if (page_ == nullptr || page_used_bytes_ + bytes > kHugePageBytes) {
      page_ = {allocate(kHugePageBytes),
               [](char* page) { operator delete(page, alignment_for(kHugePageBytes)); }};
      page_used_bytes_ = 0;
    }
    part = {page_, page_.get() + page_used_bytes_};
    page_used_bytes_ += heap::round_up(bytes, alignof(Block));
  }
  char* const memory = part != nullptr ? part.get() : allocate(bytes);
  std::memset(memory, 0, bytes);
  count(static_cast<ptrdiff_t>(bytes));
  return new (memory) Block{capacity, nullptr, std::move(part)};
}

void WriteOnceTable::free_blocks(Block* first) {
  while (first != nullptr) {
    Block* const block = std::exchange(first, first->outgrown);
    const size_t bytes = sizeof(Block) + block->slots().size_bytes();
    count(-static_cast<ptrdiff_t>(bytes));
    if (std::exchange(block->page, {}) == nullptr) operator delete(block, alignment_for(bytes));
  }
}

// Small shards have different sizes, so that they do not all grow at once. Large ones fill huge pages.
WriteOnceTable::Block& WriteOnceTable::make_room(Shard& shard, Digest key) {
  Block* const old = *shard.block;
  if (old != nullptr && 4 * (shard.used_slots + 1) <= 3 * old->capacity) return *old;
  size_t capacity = old == nullptr ? kLeastSlots + key.low % kLeastSlots : 2 * old->capacity;
  if (capacity * sizeof(Slot) >= kLeastCutBytes)
    capacity = (std::bit_floor(capacity * sizeof(Slot) / 2 * 3) - sizeof(Block)) / sizeof(Slot);
  Block* const block = make_block(capacity);
  if (old != nullptr) {
    for (const Slot& from : old->slots()) {
      if (from.form() != kEmpty) copy_slot(from, *block);
    }
    block->outgrown = old;
    has_outgrown_ = true;
  }
  *shard.block = block;
  return *block;
}

// Under the lock of the first shard, which stays as it is until tidy().
void WriteOnceTable::split() {
  auto shards = std::make_unique<Shards>();
  for (size_t number = 0; number < kShards; ++number) shards->all[number].block = &shards->blocks[number];
  for (const Slot& from : first_block_.load()->slots()) {
    if (from.form() == kEmpty) continue;
    Shard& shard = shards->all[from.key().low % kShards];
    copy_entry(from, shard, make_room(shard, from.key()));
    ++shard.used_slots;
    shard.may_have_unneeded = first_.may_have_unneeded;
  }
  count(sizeof(Shards));
  has_outgrown_ = true;
  shards_ = shards.release();
}

uint64_t WriteOnceTable::put_apart(Shard& shard, std::string_view value) {
  constexpr size_t kLeastBytes = 64;
  const auto length = static_cast<uint32_t>(value.size());
  const size_t bytes = sizeof length + length;
  if (shard.values.empty() || shard.values.front().size() + bytes > shard.values.front().capacity()) {
    shard.values.emplace_front().reserve(std::max({bytes, kLeastBytes, shard.value_bytes / 8}));
    shard.value_bytes += shard.values.front().capacity();
    count(static_cast<ptrdiff_t>(shard.values.front().capacity()));
  }
  std::string& chunk = shard.values.front();
  const char* const start = chunk.data() + chunk.size();
  chunk.append(reinterpret_cast<const char*>(&length), sizeof length).append(value);
  return reinterpret_cast<uint64_t>(start);
}

WriteOnceTable::Filed WriteOnceTable::file(std::string_view batch, Time claimed_until, Source source) {
  // Each change misses the cache, so several are under way at once.
  constexpr size_t kAtOnce = 16;
  struct Pending {
    Digest key;
    uint64_t change = 0;
    std::string_view value;
  };
  std::array<Pending, kAtOnce> pending;
  Filed filed;
  for (ByteReader in(batch); !in.done();) {
    size_t count = 0;
    for (; count < kAtOnce && !in.done(); ++count) {
      Pending& next = pending[count] = {Digest::read(in), in.varint()};
      if (next.change == kValue) throw Error("malformed graph message: an entry has an empty value");
      if (next.change > kValue) next.value = in.raw(next.change - kValue);
      if (Block* const block = block_for(next.key)) {
        __builtin_prefetch(first_slot(*block, next.key), 1);
        __builtin_prefetch(first_slot(*block, next.key) + 2, 1);
      }
    }
    filed.changes += count;
    if (budget_.bytes > budget_.limit_bytes / 8 * 9) continue;
    for (const auto& [key, change, value] : std::span(pending).first(count)) {
      Place place(*this, key);
      if (change == kClaim || !place.value().empty() || (marks_ == Marks::kOwn && place.mark()))
        ++filed.contested;
      if (marks_ == Marks::kOwn && (change < kValue || place.mark())) continue;
      if (change == kWithdrawal) place.withdraw();
      if (change == kClaim) place.set_mark(claimed_until.time_since_epoch().count());
      if (change > kValue) place.set_value(value, source);
    }
  }
  return filed;
}

bool WriteOnceTable::copy(Cursor& cursor, size_t bytes, EntryBatch& batch) {
  for (const std::span<Shard> all = shards(); cursor.shard < all.size(); ++cursor.shard, cursor.slot = 0) {
    if (all.size() > 1 && cursor.skipped[cursor.shard]) continue;
    const std::scoped_lock lock(all[cursor.shard].lock);
    Block* const block = *all[cursor.shard].block;
    for (; block != nullptr && cursor.slot < block->capacity; ++cursor.slot) {
      if (batch.view().size() >= bytes) return true;
      const Slot& slot = block->slots()[cursor.slot];
      const std::string_view value = slot.value(slot.form());
      if (!value.empty() && value.size() <= EntryBatch::kMostBytes) batch.add(slot.key(), value);
    }
  }
  return false;
}

std::vector<WriteOnceTable::Stretch> WriteOnceTable::stretches(ShardSet shards) const {
  constexpr size_t kUsualEntryBytes = sizeof(Digest) + 4;
  std::vector<Stretch> all;
  for (size_t number = 0; number < shard_count(); ++number) {
    const Shard& shard = shards_ == nullptr ? first_ : shards_.load()->all[number];
    const Block* const block = *shard.block;
    if (block == nullptr || (shards_ != nullptr && !shards[number])) continue;
    const size_t bytes = shard.used_slots * kUsualEntryBytes + shard.value_bytes;
    for (size_t slot = 0; slot < block->capacity; slot += kStretchSlots)
      all.push_back(
          {number, slot, bytes * std::min(kStretchSlots, block->capacity - slot) / block->capacity});
  }
  return all;
}

void WriteOnceTable::save(const Stretch& stretch, size_t most_bytes, EntryBatch& batch) const {
  const std::span<Slot> rest = block_for({.low = stretch.shard})->slots().subspan(stretch.first_slot);
  const auto add_those = [&](uint8_t mask, uint8_t flags) {
    for (const Slot& slot : rest.first(std::min(rest.size(), kStretchSlots))) {
      const uint8_t state = slot.state.load(std::memory_order_relaxed);
      const std::string_view value = slot.value(state & kFormMask);
      if ((state & mask) != flags || value.empty()) continue;
      if (batch.view().size() + value.size() > most_bytes) return;
      batch.add(slot.key(), value);
    }
  };
  if (most_bytes == SIZE_MAX) return add_those(0, 0);
  add_those(kFound, kFound);
  add_those(kFound, 0);
}

void WriteOnceTable::tidy() {
  if (!has_outgrown_.exchange(false)) return;
  if (shards_ != nullptr) empty(first_);
  for (const Shard& shard : shards()) {
    if (Block* const block = *shard.block) free_blocks(std::exchange(block->outgrown, nullptr));
  }
}

bool WriteOnceTable::may_have_unneeded() { return std::ranges::any_of(shards(), &Shard::may_have_unneeded); }

size_t WriteOnceTable::thin(bool keeps_needed) {
  Shard& shard = shards()[thinnings_++ % shards().size()];
  Block* const old = *shard.block;
  if (old == nullptr || (keeps_needed && !shard.may_have_unneeded)) return 0;
  const auto has_value = [](const Slot& slot) { return slot.form() != kEmpty && slot.form() <= kApart; };
  const auto may_go = [&](const Slot& slot) {
    return has_value(slot) && !(keeps_needed && (slot.state & kNeeded) != 0);
  };
  const size_t candidates = keeps_needed ? std::ranges::count_if(old->slots(), may_go) : SIZE_MAX;
  const bool do_all_go = candidates <= shard.used_slots / 2;
  if (do_all_go) shard.may_have_unneeded = false;
  if (candidates == 0) return 0;
  const auto stays = [&](const Slot& slot) {
    if (!may_go(slot)) return has_value(slot) || slot.form() == kMarked;
    return !do_all_go && scramble(slot.key().low ^ (salt_ + thinnings_)) % 2 == 0;
  };
  const size_t kept = std::ranges::count_if(old->slots(), stays);
  const std::forward_list<std::string> old_values = std::exchange(shard.values, {});
  count(-static_cast<ptrdiff_t>(std::exchange(shard.value_bytes, 0)));
  Block* const block = kept == 0 ? nullptr : make_block(std::max(kLeastSlots, kept * 7 / 4));
  for (const Slot& from : old->slots()) {
    if (block != nullptr && stays(from)) copy_entry(from, shard, *block);
  }
  *shard.block = block;
  free_blocks(old);
  const size_t dropped = std::exchange(shard.used_slots, kept) - kept;
  if (shards_ != nullptr && bytes_ == sizeof(Shards)) clear();
  return dropped;
}

void WriteOnceTable::empty(Shard& shard) {
  free_blocks(shard.block->exchange(nullptr));
  count(-static_cast<ptrdiff_t>(std::exchange(shard.value_bytes, 0)));
  shard.values.clear();
  shard.used_slots = 0;
  shard.may_have_unneeded = false;
}

void WriteOnceTable::clear() {
  empty(first_);
  page_ = nullptr;
  const std::unique_ptr<Shards> shards(shards_.exchange(nullptr));
  if (shards == nullptr) return;
  for (Shard& shard : shards->all) empty(shard);
  count(-static_cast<ptrdiff_t>(sizeof(Shards)));
}

}  // namespace lazuli::memo
