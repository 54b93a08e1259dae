// Data that is stored once under a name, for many jobs. One thread. All throw StoreError.
//
// A version is an upload that outlives its sweeps. Three decisions make it:
//
//              any sharer, and then that             the upload's fate is            its record is
//     upload --------------------------> numbered ---------------------> kept ------------------> named
//             the upload has this number               this version                 at a majority
//
// The client asks for the number first, so a late copy of either request cannot land above a later put. A
// sweep that finds an upload kept but not named finishes that. Note [Keepers] says how a version ends.
//
// A put is given the highest number that has landed or still may, if that has the same bytes and sharing, and
// nobody has set out to delete it: see Note [Announcing]. It then takes that version through the remaining
// steps, and mends it from its own upload.
//
// Whatever must not be overtaken by a numbered upload decides that upload's fate: so does a deletion of the
// name, and a change of the user. The put is admitted again once it has its number, and a change of the user
// is written before it looks for numbers. So the put is refused, or the change finds it.
#pragma once

#include <set>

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
  // Every put of an earlier credential of the user has then landed, or never will.
  Task<> end_puts(User user);
  // As release(), for all deleted versions.
  Task<> release_all();
  // Finishes the asker's deletions that were cut short, and the submissions that hold them up.
  Task<> sweep(const net::Identity& identity);

 private:
  struct Entry {
    DataVersion data;
    Record record;
    [[nodiscard]] bool is_deleted() const { return record.rank() == kDeletedData; }
  };

  // These two are by name, owner and version. Null means every series.
  Task<std::vector<Entry>> entries(const DataVersion* series);
  // One of these may be on this replica alone.
  Task<std::vector<Entry>> own_entries(const DataVersion* series);
  // In the series of `wanted`. Version 0 is the newest that has not been deleted.
  Task<std::optional<Entry>> look_up(DataVersion wanted);
  // What the user means: see Note [Names of data].
  Task<DataVersion> find(std::string user, DataVersion wanted);
  Task<Reply> read(const net::Identity& identity, const DataRequest::Read& request);
  Task<Reply> list(const net::Identity& identity, std::string name);
  // Also announces their deletion. Version 0 means all.
  Task<Reply> list_to_remove(const net::Identity& identity, const DataRequest& request);
  // Whose data the cluster key means, if it names no user.
  Task<std::string> only_owner(std::string name);
  Task<> remove(const net::Identity& identity, DataVersion wanted);
  std::vector<DataVersion> unreleased();

  // In data_service_put.cc.
  Task<Reply> put(const net::Identity& identity, std::string user, DataRequest::Put request);
  Task<uint64_t> number(Reservation wanted);
  Task<Reply> publish(const net::Identity& identity, DataVersion data, Manifest manifest);
  // The version that has the number, whether or not it has landed.
  Task<std::optional<DataVersion>> numbered(DataVersion series, uint64_t version);
  // By this replica's records.
  std::vector<Reservation> reservations();
  // Those that have been reserved since format 1. They have a gap below each floor: see Note [Floors].
  Task<std::set<uint64_t>> reserved_numbers(DataVersion series);
  // With only what its keys are made of.
  Task<DataVersion> series_of(std::string owner, std::string name);
  // These two are empty if there is none.
  Task<std::string> former_owner_of(std::string name);
  Task<std::string> sharer_of(std::string name);
  Task<> check_claim(const DataVersion& series, bool is_shared);

  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  Decider decider_;
  const WallClock& clock_;
  Uploads uploads_{ledger_, merger_, quorum_, decider_};
  DataKeepers keepers_{ledger_, merger_, quorum_, decider_};
};

}  // namespace lazuli::store
