// Data that is stored once under a name, for many jobs. One thread. All throw StoreError.
//
// A version is an upload that outlives its sweeps. Three decisions make it:
//
//              the name's owner, and then            the upload's fate is            its record is
//     upload --------------------------> numbered ---------------------> kept ------------------> named
//             the upload has this number               this version                 at a majority
//
// The client asks for the number first, so a late copy of either request cannot land above a later put. A
// sweep that finds an upload kept but not named finishes that. Note [Keepers] says how a version ends.
#pragma once

#include "store/services/data_records.h"
#include "store/services/uploads.h"

namespace lazuli::store {

class DataService {
 public:
  DataService(Ledger& ledger, Merger& merger, Quorum& quorum, Decider decider, const WallClock& clock)
      : ledger_(ledger), merger_(merger), quorum_(quorum), decider_(decider), clock_(clock) {}

  Task<Reply> answer(const net::Identity& identity, const DataRequest& request);
  // What a job's record is to say. One that `inherits` has the data from a job that it resumes.
  Task<DataVersion> attach(std::string user, DataVersion wanted, bool inherits);
  Task<> release(DataVersion data) { return keepers_.release(std::move(data)); }
  // Finishes the asker's deletions that were cut short.
  Task<> sweep(const net::Identity& identity);

 private:
  struct Entry {
    DataVersion data;
    Record record;
    [[nodiscard]] bool is_deleted() const { return record.rank() == kDeletedData; }
  };

  // By name, and then by version. An empty name means all.
  Task<std::vector<Entry>> entries(std::string name);
  // Version 0 is the newest that has not been deleted.
  Task<Entry> look_up(DataVersion wanted);
  Task<Reply> put(const net::Identity& identity, std::string user, DataRequest::Put request);
  Task<Reply> number(DataVersion data);
  Task<Reply> read(const net::Identity& identity, const DataRequest::Read& request);
  Task<Reply> list(const net::Identity& identity, std::string name);
  Task<> remove(const net::Identity& identity, DataVersion wanted);

  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  Decider decider_;
  const WallClock& clock_;
  Uploads uploads_{ledger_, merger_, quorum_, decider_};
  DataKeepers keepers_{ledger_, merger_, quorum_, decider_};
};

}  // namespace lazuli::store
