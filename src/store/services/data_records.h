// The records of stored data, and how long its chunks stay. One thread. All throw StoreError.
//
// Note [Keepers]
// A version is deleted by marking its record. Once the mark is at a majority, a decision lists its keepers:
// the jobs and proposals that a majority then has with that data. Once all of those have tombstones at a
// majority, a further decision lists the next keepers, and so on. The chunks go when a list is empty.
//
// A commit proposes its job, and then looks. If it finds no mark, or a keeper that is still there, the next
// list is yet to be made, and will have the job. Otherwise the job does not stand, and never will.
//
//              deleted             a list is decided             it is empty
//     named ------------> marked ---------------------> kept ---------------> gone
//                            ^---- its jobs are deleted ---'
#pragma once

#include "store/records/decision.h"

namespace lazuli::store {

inline constexpr uint64_t kDeletedData = 1;  // A rank.

// The folder of a name's records, and the question of who owns it. No module's name has an "=".
inline Hash data_name_id(std::string_view name) { return Hash::of(fmt::format("=data/{}", name)); }
std::string data_key(const DataVersion& data);
Record data_record(const DataVersion& data, uint64_t rank = 0);

class DataKeepers {
 public:
  DataKeepers(Ledger& ledger, Merger& merger, Quorum& quorum, Decider decider)
      : ledger_(ledger), merger_(merger), quorum_(quorum), decider_(decider) {}

  // If so, it stays for as long as any job that has been proposed with it by now. If not, it never is again.
  Task<bool> is_kept(DataVersion data);
  // Erases the chunks, unless it is kept.
  Task<> release(DataVersion data);

 private:
  Task<std::vector<Hash>> keepers_of(const DataVersion& data, uint64_t generation);
  Task<bool> is_any_left(std::vector<Hash> jobs);

  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  Decider decider_;
};

}  // namespace lazuli::store
