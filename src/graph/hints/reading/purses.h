// Decides when a reader of data that is in no region fetches more than it waits for. Not thread-safe.
//
// Note [Waits buy bytes]
// Nobody knows how much of a structure will be read. So all the placeholders below one loan or one fetched
// value share a purse, and each wait for one earns four times what the last did, up to a bound. The credit
// fetches the others ahead, in large packets. So waits cost a bounded share of the data, and data that is
// never read a bounded multiple of the waits.
//
// The same part of the results of one kind of spark has a purse too, which the first wait in each result
// fills. So the reader of one column of an exchange gets that from all the others.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "graph/codec/messages.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

struct Purse {
  size_t waits = 0;
  int64_t credit_bytes = 0;
  bool is_closed = false;  // It has bought mostly what this node had, and earns no more.
  std::deque<Id> members;  // Some have ended.
  size_t prune_at = 0;
  Id last_result = 0;                        // That has earned, by its first placeholder.
  absl::flat_hash_map<PeerId, Id> requests;  // The last purchase from each source.
};

class Purses {
 public:
  struct Purchase {
    Placeholder* record = nullptr;
    Fetch fetch;
  };

  explicit Purses(Tables& tables) : tables_(tables) {}

  // For what a packet has left. `asked` is what it answers, and has no address for a loan.
  void add(Frontier frontier, const Placeholder& asked);
  // For a new wait. `task` is 0 if it is not known. Gives the purses that have earned by it.
  std::vector<std::shared_ptr<Purse>> earn(Placeholder& record, uint64_t task);
  // The caller sends each, and takes the bytes of its reply off the credit. `awaited` may be null.
  std::vector<Purchase> spend(const std::shared_ptr<Purse>& purse, Placeholder* awaited);

 private:
  void join(Purse& purse, Id member);
  void earn(Purse& purse) const;
  bool counts(uint64_t task);
  const std::shared_ptr<Purse>& of_results(const Frontier& result, size_t index);
  std::vector<std::shared_ptr<Purse>> earn_as_result(const Placeholder& part);
  [[nodiscard]] bool is_open(Id request) const;
  [[nodiscard]] int64_t least_bytes() const;

  Tables& tables_;
  absl::flat_hash_map<std::pair<uint32_t, size_t>, std::shared_ptr<Purse>> results_;  // By code and column.
  absl::flat_hash_map<uint64_t, size_t> waits_by_task_;                               // Lately.
  size_t early_waits_ = 0;
};

}  // namespace lazuli::graph
