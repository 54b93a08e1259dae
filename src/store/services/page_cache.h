// Keeps the pages of rows that were last used, so that a row's words cost no read and no parsing. One thread.
#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "store/records/ledger.h"

namespace lazuli::store {

class PageCache {
 public:
  explicit PageCache(Ledger& ledger) : ledger_(ledger) {}

  // Null unless this replica can read the row's page just now. It lasts until the next call.
  const Row* find(const JobRecord& sweep, uint32_t row);

 private:
  struct Entry {
    std::string hash;
    RowPage page;
  };

  Ledger& ledger_;
  std::deque<Entry> entries_;  // The newest is first.
};

}  // namespace lazuli::store
