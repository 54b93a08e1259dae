#include "memo/archive.h"

#include <algorithm>
#include <utility>

namespace lazuli::memo {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kMostShortBytes = kPageBytes / 4;
constexpr size_t kBytesPerExtent = 2 * sizeof(Disk::Extent);  // With its share of a container.
constexpr Digest kLastKey{UINT64_MAX, UINT64_MAX};

// A page is a row of these.
struct Record {
  Digest key;
  std::string_view value;  // If it is empty, the number of a long value follows.
  uint64_t number = 0;

  static Record read(ByteReader& in) {
    Record record{Digest::read(in), in.sized()};
    if (record.value.empty()) record.number = in.varint();
    return record;
  }
  void write(ByteWriter& out) const {
    out.raw(key.view());
    out.sized(value);
    if (value.empty()) out.varint(number);
  }
};

std::optional<Record> find_in(std::string_view page, Digest key) {
  for (ByteReader in(page); !in.done();) {
    if (const Record record = Record::read(in); record.key == key) return record;
  }
  return std::nullopt;
}

// Empty if it is damaged.
std::string contents(const Disk::Extent& extent) {
  std::string bytes(extent.bytes(), '\0');
  if (!extent.read(bytes.data())) bytes.clear();
  return bytes;
}

}  // namespace

Archive::~Archive() {
  for (Shard& shard : shards_) empty(shard);
}

std::string Archive::find(Digest key) {
  Shard& shard = shard_for(key);
  const std::scoped_lock lock(shard.mutex);
  const auto found = shard.pages.lower_bound(key);
  if (found == shard.pages.end()) return {};
  const std::string page = contents(found->second);
  const std::optional<Record> record = find_in(page, key);
  if (!record) return {};
  return record->value.empty() ? contents(shard.long_values.at(record->number)) : std::string(record->value);
}

void Archive::add(Digest key, std::string_view value) {
  if (is_held_up()) return;
  Shard& shard = shard_for(key);
  const std::scoped_lock lock(shard.mutex);
  if (is_crowded()) return empty(shard);
  const auto found = shard.pages.lower_bound(key);
  ByteWriter page;
  if (found != shard.pages.end()) page.raw(contents(found->second));
  if (find_in(page.view(), key)) return;
  Record record{key, value};
  if (value.size() > kMostShortBytes) {
    std::optional<Disk::Extent> extent = disk_.write(value);
    if (!extent) return;
    record = {key, {}, shard.long_values.size()};
    shard.long_values.push_back(std::move(*extent));
  }
  record.write(page);
  write_page(shard, found == shard.pages.end() ? kLastKey : found->first, page.view());
  recount(shard);
}

// If the disk refuses a part, some entries are lost, and no more: each is found only by its whole key.
void Archive::write_page(Shard& shard, Digest last, std::string_view page) {
  if (page.size() <= kPageBytes) {
    if (std::optional<Disk::Extent> extent = disk_.write(page))
      shard.pages.insert_or_assign(last, std::move(*extent));
    return;
  }
  std::vector<Record> records;
  for (ByteReader in(page); !in.done();) records.push_back(Record::read(in));
  std::ranges::sort(records, {}, &Record::key);
  const size_t half = records.size() / 2;
  ByteWriter lower;
  ByteWriter upper;
  for (size_t i = 0; i < records.size(); ++i) records[i].write(i < half ? lower : upper);
  write_page(shard, records[half - 1].key, lower.view());
  write_page(shard, last, upper.view());
}

void Archive::give_way() {
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    if (is_crowded()) empty(shard);
  }
}

void Archive::recount(Shard& shard) {
  const size_t bytes = (shard.pages.size() + shard.long_values.size()) * kBytesPerExtent;
  budget_.bytes += bytes - std::exchange(shard.counted_bytes, bytes);
}

void Archive::empty(Shard& shard) {
  shard.pages.clear();
  shard.long_values.clear();
  shard.long_values.shrink_to_fit();
  recount(shard);
}

}  // namespace lazuli::memo
