// How a sweep's rows are cut into pages, so that one row can be read without the rest.
#pragma once

#include <string>
#include <vector>

#include "store/job.pb.h"
#include "store/row_ids.h"

namespace lazuli::store {

inline uint32_t row_count(const Rows& rows) {
  return rows.last_rows().empty() ? 0 : *rows.last_rows().rbegin();
}

// Describes the pages in `index`. The cuts depend only on the rows. Throws StoreError (kRefused).
std::vector<std::string> cut_into_pages(const std::vector<Row>& rows, Rows& index);
// Throws StoreError (kRefused) if it is malformed or past a limit.
void check_shape(const Rows& rows);
// The page that has the row, and the number of a page's first row.
int page_of(const Rows& rows, uint32_t number);
inline uint32_t first_row_of(const Rows& rows, int page) {
  return page == 0 ? 1 : rows.last_rows(page - 1) + 1;
}

// Lists every chunk of a job's upload. It is only for checking and copying those.
Manifest with_pages(Manifest input, const Rows& rows);

}  // namespace lazuli::store
