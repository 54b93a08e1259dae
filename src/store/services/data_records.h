// The records of stored data, and how long its chunks stay. One thread. All throw StoreError.
//
// Note [Keepers]
// A version is deleted by marking its record. Its keepers are the jobs that have it, and the proposals that
// have it and may yet become jobs. Whoever finds none decides a list of them: it writes a promise at a
// majority, and then lists those that a majority has. Lists are numbered. The chunks go when one is empty.
//
// A commit proposes its job, and then looks. If it finds no mark, or no promise for the next list, that list
// is yet to be made, and will have the job. If it finds an empty one, the job does not stand, and never will.
//
//              deleted             a list is decided             it is empty
//     named ------------> marked ---------------------> kept ---------------> gone
//                            ^--- its keepers have gone ---'
#pragma once

#include "store/records/decision.h"

namespace lazuli::store {

inline constexpr uint64_t kDeletedData = 1;  // A rank.

// Note [Names of data]
// Each user's name has its own series of versions. The first user to share a version of a name is its sharer
// for good, and other users' jobs see only that user's shared versions.
//
// Up to format 6 a name had one owner, whether or not it was shared. Such an owner is the name's sharer, and
// goes on with its series, whose keys have no user in them. Nothing decides that question any more.

// The folder of a series' records, or with a suffix the question of a number. Without is_in_own_names, the
// first is also the question of who owns the name. No module's name has an "=".
Hash series_id(const DataVersion& data, std::string_view suffix = {});
inline Hash sharer_id(std::string_view name) { return Hash::of(fmt::format("=sharer/{}", name)); }
std::string data_key(const DataVersion& data);
Record data_record(const DataVersion& data, uint64_t rank = 0);

class DataKeepers {
 public:
  DataKeepers(Ledger& ledger, Merger& merger, Quorum& quorum, Decider decider)
      : ledger_(ledger), merger_(merger), quorum_(quorum), decider_(decider) {}

  // If so, it stays for as long as any job that has been proposed with it by now. If not, it never is again.
  Task<bool> is_kept(DataVersion data);
  // Erases the chunks of a deleted version, unless it has a keeper.
  Task<> release(DataVersion data);
  // By this replica's records.
  bool keeps(const Hash& job, const DataVersion& data);

 private:
  struct Lists {
    uint64_t count = 0;
    std::vector<Hash> last;
    [[nodiscard]] bool has_empty() const { return count > 0 && last.empty(); }
  };

  Task<bool> is_deleted(const DataVersion& data);
  // Finishes one that has been begun.
  Task<Lists> read_lists(const DataVersion& data);
  Task<std::vector<Hash>> decide_list(const DataVersion& data, uint64_t number);
  std::vector<Hash> keepers_of(const DataVersion& data);

  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  Decider decider_;
};

}  // namespace lazuli::store
