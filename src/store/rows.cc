#include "store/rows.h"

#include "store/encoding.h"
#include "store/limits.h"
#include "store/store_error.h"

namespace lazuli::store {
namespace {

// Only a page with one row is larger.
constexpr size_t kPageBytes = size_t{32} << 10;
constexpr size_t kRowFramingBytes = 4;
// Any two pages in a row have more than one page's worth.
constexpr size_t kMaxPages = 2 * kMaxRowsBytes / kPageBytes + 1;

}  // namespace

std::vector<std::string> cut_into_pages(const std::vector<Row>& rows, Rows& index) {
  if (rows.size() > kMaxRows) refuse("the sweep has {} rows, and the limit is {}", rows.size(), kMaxRows);
  std::vector<std::string> pages;
  RowPage page;
  size_t page_bytes = 0;
  size_t all_bytes = 0;
  const auto end_page = [&] {
    index.add_pages(bytes_of(Hash::of(pages.emplace_back(page.SerializeAsString()))));
    index.add_last_rows(row_count(index) + page.rows_size());
    page.Clear();
    page_bytes = 0;
  };
  for (const Row& row : rows) {
    const size_t bytes = row.ByteSizeLong() + kRowFramingBytes;
    if (bytes > kChunkBytes) refuse("a row has {} bytes, and the limit is {}", bytes, kChunkBytes);
    if ((all_bytes += bytes) > kMaxRowsBytes)
      refuse("the rows are over the limit of {} MiB", kMaxRowsBytes >> 20);
    if (page_bytes > 0 && page_bytes + bytes > kPageBytes) end_page();
    *page.add_rows() = row;
    page_bytes += bytes;
  }
  if (page_bytes > 0) end_page();
  return pages;
}

void check_shape(const Rows& rows) {
  const auto is_hash = [](const std::string& page) { return page.size() == sizeof(Hash); };
  if (rows.pages().empty() || rows.pages_size() != rows.last_rows_size() || rows.last_rows(0) == 0 ||
      static_cast<size_t>(rows.pages_size()) > kMaxPages || !std::ranges::all_of(rows.pages(), is_hash) ||
      std::ranges::adjacent_find(rows.last_rows(), std::greater_equal()) != rows.last_rows().end() ||
      row_count(rows) > kMaxRows) {
    refuse("the list of the sweep's rows is malformed");
  }
}

int page_of(const Rows& rows, uint32_t number) {
  return static_cast<int>(std::ranges::lower_bound(rows.last_rows(), number) - rows.last_rows().begin());
}

Manifest with_pages(Manifest input, const Rows& rows) {
  input.mutable_chunks()->MergeFrom(rows.pages());
  return input;
}

}  // namespace lazuli::store
