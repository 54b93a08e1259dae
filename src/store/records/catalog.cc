#include "store/records/catalog.h"

#include <algorithm>

namespace lazuli::store {
namespace {

constexpr size_t kPageRecords = 1024;
constexpr uint64_t kLastPosition = INT64_MAX;

// Of keys and positions, in any order.
struct Tally {
  uint64_t rows = 0;
  uint64_t sum = 0;

  void add(const Record& summary) {
    ++rows;
    sum += Hash::of(summary.key() + std::to_string(summary.position())).prefix();
  }
  bool operator==(const Tally&) const = default;
};

bool is_sound(Table& table, const Record& summary, bool checks_checksums) {
  if (summary.checksum().size() != sizeof(Hash)) return false;
  if (!checks_checksums) return true;
  if (summary.value_bytes() <= Table::kSmallValueBytes) return is_intact(summary);
  if (is_bulky(kind_of(summary.key()))) return true;
  const std::optional<Record> record = table.get(summary.key());
  if (!record) throw DiskBroken("a record is in the table but not in its index");
  return record->key() == summary.key() && is_intact(*record);
}

Tally tally_index(Table& table) {
  Tally tally;
  std::string key;
  while (true) {
    const std::vector<Record> page = table.scan("", key, kPageRecords);
    if (page.empty()) return tally;
    for (const Record& summary : page) {
      if (summary.key() <= key) throw DiskBroken("the index is out of order");
      key = summary.key();
      tally.add(summary);
    }
  }
}

}  // namespace

Record Catalog::summary_of(const Entries::value_type& entry) {
  Record summary;
  summary.set_key(entry.first);
  summary.set_rank(entry.second.rank);
  summary.set_checksum(std::string(entry.second.checksum.view()));
  summary.set_position(entry.second.position);
  summary.set_value_bytes(entry.second.value_bytes);
  return summary;
}

std::optional<Record> Catalog::summary(std::string_view key) const {
  const auto found = entries_.find(key);
  if (found == entries_.end()) return std::nullopt;
  return summary_of(*found);
}

std::vector<Record> Catalog::scan(std::string_view prefix, std::string_view after_key, size_t limit) const {
  std::vector<Record> found;
  auto next = after_key < prefix ? entries_.lower_bound(prefix) : entries_.upper_bound(after_key);
  for (; next != entries_.end() && next->first.starts_with(prefix) && found.size() < limit; ++next)
    found.push_back(summary_of(*next));
  return found;
}

std::vector<Record> Catalog::log(uint64_t after, size_t limit) const {
  std::vector<Record> found;
  for (auto next = log_.upper_bound(after); next != log_.end() && found.size() < limit; ++next)
    found.push_back(summary_of(*next->second));
  return found;
}

std::optional<Record> Catalog::newest() const {
  if (log_.empty()) return std::nullopt;
  return summary_of(*log_.rbegin()->second);
}

void Catalog::put(const Record& record) {
  const Entry entry{record.rank(), Hash::from_bytes(record.checksum()), ++last_position_,
                    std::max<uint64_t>(record.value_bytes(), record.value().size())};
  if (const auto found = entries_.find(record.key()); found != entries_.end()) remove(found);
  log_[entry.position] = &*entries_.emplace(record.key(), entry).first;
  toggle(entry.checksum);
}

void Catalog::erase(std::string_view prefix) {
  auto next = entries_.lower_bound(prefix);
  while (next != entries_.end() && next->first.starts_with(prefix)) next = remove(next);
}

Catalog::Entries::iterator Catalog::remove(Entries::iterator entry) {
  log_.erase(entry->second.position);
  toggle(entry->second.checksum);
  return entries_.erase(entry);
}

void Catalog::toggle(const Hash& checksum) {
  std::ranges::transform(digest_.bytes, checksum.bytes, digest_.bytes.begin(), std::bit_xor<uint8_t>());
}

Survey survey(Table& table, bool checks_checksums) {
  Survey found;
  Tally rows;
  uint64_t position = 0;
  for (std::vector<Record> page; !(page = table.log(position, kLastPosition, kPageRecords)).empty();) {
    for (const Record& summary : page) {
      if (summary.position() <= position || summary.position() >= kLastPosition)
        throw DiskBroken("the table is out of order");
      if (!is_key(summary.key())) throw DiskBroken("a key is malformed");
      position = summary.position();
      rows.add(summary);
      if (is_sound(table, summary, checks_checksums)) {
        found.catalog.put(summary);
      } else {
        found.damaged.push_back(summary.key());
      }
    }
  }
  if (position != table.last_position() || rows != tally_index(table) ||
      rows.rows != found.catalog.size() + found.damaged.size()) {
    throw DiskBroken("the index disagrees with the table");
  }
  // A file whose pages are of different ages can hold a record beside its tombstone.
  for (const Record& tombstone : found.catalog.scan(prefix_of(Kind::kTombstone), "", SIZE_MAX)) {
    for (const Kind kind : kBuriedKinds) {
      const Hash folder = folder_of(tombstone.key());
      const std::string prefix = prefix_with_rows(kind, folder);
      for (const Record& buried : found.catalog.scan(prefix, "", SIZE_MAX)) {
        if (lingers(kind, folder)) {
          found.graves.insert(folder);
        } else {
          found.damaged.push_back(buried.key());
        }
      }
      found.catalog.erase(prefix);
    }
  }
  return found;
}

}  // namespace lazuli::store
