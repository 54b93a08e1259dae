// What the operator has granted users: weights and quotas. It follows this replica's records. One thread.
//
// A user has three records, so that a change of one part never carries a stale copy of another: the weight, a
// weight for a while, and the quota. The second holds until it runs out, or the first is set again. Only this
// replica's clock says when that is, since a wrong weight costs nothing but time.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "store/services/roster.h"
#include "store/services/wall_clock.h"

namespace lazuli::store {

class Allowances {
 public:
  Allowances(Executor& executor, Ledger& ledger, Roster& roster, const WallClock& clock);

  // Throws StoreError (kRefused) if the request is out of range.
  static std::vector<Record> records_for(const SetAllowance& request, uint64_t now_ms);

  void on_stored(const Record& record);
  // As they hold now, by user. Throws StoreError.
  const std::map<std::string, Allowance>& by_user();
  // Without waiting for on_stored(). Throws StoreError.
  void read_again() {
    life_ = 0;
    by_user();
  }
  // If the records cannot be read just now, it is as they last were.
  std::optional<uint64_t> quota_of(const std::string& user);

 private:
  Task<> follow();
  Task<> publish();

  Executor& executor_;
  Ledger& ledger_;
  Roster& roster_;
  const WallClock& clock_;
  Future<bool> resting_;
  std::map<std::string, Allowance> by_user_;
  uint64_t life_ = 0;               // In which that was read, or 0 if it is stale.
  uint64_t until_ms_ = UINT64_MAX;  // When a weight in it runs out.
};

}  // namespace lazuli::store
