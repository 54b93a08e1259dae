#include "store/services/page_cache.h"

#include <algorithm>
#include <optional>

#include "store/rows.h"

namespace lazuli::store {
namespace {

constexpr size_t kMostPages = 16;

}  // namespace

const Row* PageCache::find(const JobRecord& sweep, uint32_t row) {
  const Rows& rows = sweep.rows();
  const int number = page_of(rows, row);
  auto entry = std::ranges::find(entries_, rows.pages(number), &Entry::hash);
  if (entry == entries_.end()) {
    std::optional<Record> stored;
    try {
      stored =
          ledger_.get(key_of(Kind::kChunk, Hash::from_bytes(sweep.input().folder()), rows.pages(number)));
    } catch (const StoreError&) {
      return nullptr;
    }
    RowPage page;
    if (!stored || !page.ParseFromString(stored->value())) return nullptr;
    if (entries_.size() == kMostPages) entries_.pop_back();
    entries_.push_front({rows.pages(number), std::move(page)});
    entry = entries_.begin();
  }
  const uint32_t first = first_row_of(rows, number);
  if (first + entry->page.rows_size() != rows.last_rows(number) + 1) return nullptr;
  return &entry->page.rows(static_cast<int>(row - first));
}

}  // namespace lazuli::store
