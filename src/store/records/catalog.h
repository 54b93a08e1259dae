// What a replica holds: the summary of every record, in memory. One thread.
//
// A checksum shows that a record is right, but not that it is missing: one flipped bit can end a scan early
// or hide a key, and a file can go back. So the disk is never asked what it holds, except once, by survey().
#pragma once

#include <absl/container/btree_map.h>

#include <concepts>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/records/disk.h"
#include "store/records/record.h"

namespace lazuli::store {

// Whether storing the record would change a Table or a Catalog.
template <typename Holder>
bool is_news(Holder& holder, const Record& record) {
  const std::optional<Record> present = holder.summary(record.key());
  if (present) return supersedes(record, *present);
  return !holder.summary(tombstone_key(folder_of(record.key())));
}

// The store's one rule, for both of them. Returns whether the record was news. It leaves a Table the
// chunks and the rows of a deleted folder: see Note [Graves] in ledger.h.
template <typename Holder>
bool merge_into(Holder& holder, const Record& record) {
  if (!is_news(holder, record)) return false;
  // First, so that a full disk has their room for the tombstone.
  for (const Kind kind : kBuriedKinds) {
    if (kind_of(record.key()) != Kind::kTombstone) break;
    const Hash folder = folder_of(record.key());
    if (!lingers(kind, folder) || !std::derived_from<Holder, Table>)
      holder.erase(prefix_with_rows(kind, folder));
  }
  holder.put(record);
  return true;
}

// Its calls mean what a Table's do, but its positions are its own.
class Catalog {
 public:
  Catalog() = default;
  Catalog(Catalog&&) = default;
  Catalog& operator=(Catalog&&) = default;

  [[nodiscard]] std::optional<Record> summary(std::string_view key) const;
  [[nodiscard]] std::vector<Record> scan(std::string_view prefix, std::string_view after_key,
                                         size_t limit) const;
  [[nodiscard]] std::vector<Record> log(uint64_t after, size_t limit) const;
  [[nodiscard]] uint64_t last_position() const { return last_position_; }
  [[nodiscard]] std::optional<Record> newest() const;
  [[nodiscard]] size_t size() const { return entries_.size(); }
  // Equal for two that hold the same records.
  [[nodiscard]] const Hash& digest() const { return digest_; }

  // The record may be a summary.
  void put(const Record& record);
  void erase(std::string_view prefix);

 private:
  struct Entry {
    uint64_t rank = 0;
    Hash checksum;
    uint64_t position = 0;
    uint64_t value_bytes = 0;
  };
  using Entries = std::map<std::string, Entry, std::less<>>;

  static Record summary_of(const Entries::value_type& entry);
  void toggle(const Hash& checksum);
  Entries::iterator remove(Entries::iterator entry);

  Entries entries_;
  absl::btree_map<uint64_t, const Entries::value_type*> log_;
  uint64_t last_position_ = 0;
  Hash digest_;
};

struct Survey {
  Catalog catalog;
  std::vector<std::string> damaged;  // The keys of rows that are not in it, and must be erased.
  std::set<Hash> graves;             // Deleted folders whose chunks or rows are still in the table.
};

// Reads every row in the table's order, and again in its index's, and throws DiskBroken unless the two agree.
// It checks the checksums of all records but large bulky ones, whose summaries decide nothing.
Survey survey(Table& table, bool checks_checksums);

}  // namespace lazuli::store
