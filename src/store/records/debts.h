// The records that a replica had no room for when it first read its peers' logs in a life. One thread.
//
// Note [Debts]
// A replica that has started may have forgotten records that it had acknowledged. Whichever those are, a peer
// has them, so once it has read both logs it either holds each or has its summary here. It can then vouch for
// every other key, and for these to a reader who has got the record elsewhere. What it leaves out later it
// has never acknowledged, and is no debt. Nor is a lease, which is only a hint.
//
// For a list, the reader must hold them all. It checks them page by page, and each only once: when both logs
// have been read debts only shrink, and in one life the reader forgets nothing.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "store/records/ledger.h"

namespace lazuli::store {

class Debts {
 public:
  explicit Debts(Ledger& ledger) : ledger_(ledger) {}

  void add(const Record& summary);
  // The summary of what is still owed for the key.
  std::optional<Record> find(const std::string& key);
  // Up to `limit` of those that are still owed, by key, but for bulky ones.
  std::vector<Record> small(size_t limit, const std::string& after_key = {});
  bool has_bulky();
  void clear();

 private:
  using Summaries = std::map<std::string, Record>;

  Summaries& summaries(bool bulky);

  Ledger& ledger_;
  uint64_t life_ = 0;
  // No more than the peers' catalogs hold.
  Summaries small_;
  Summaries bulky_;
};

}  // namespace lazuli::store
