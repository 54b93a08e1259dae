// Finds jobs by their --id keys. It follows this replica's log, but only when it is asked. One thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "store/records/ledger.h"

namespace lazuli::store {

class KeyIndex {
 public:
  KeyIndex(Executor& executor, Ledger& ledger) : executor_(executor), ledger_(ledger) {}

  // Reads most of what is new in the log, without holding up the replica. Both throw StoreError.
  Task<> prepare();
  // Summaries of the records, or else the tombstones, of every user's jobs with the key.
  std::vector<Record> find(const std::string& key);

 private:
  // Returns whether more may follow.
  bool read_page();

  Executor& executor_;
  Ledger& ledger_;
  uint64_t life_ = 0;
  uint64_t position_ = 0;
  absl::flat_hash_map<std::string, std::vector<Hash>> jobs_;  // Some have been deleted.
};

}  // namespace lazuli::store
