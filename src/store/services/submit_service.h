// Takes a submission in. One thread. All throw StoreError.
//
//              compiled           chunks at a majority        read a majority      job's record at a majority
//     prepare ----------> upload ----------------------> commit ------------> write ----------> acknowledged
//        |                  |                               |                   |
//        +------------------+-------------------------------+                   +-------------> unknown
//                           v
//                        refused
//
// The job's record is the commit marker: nothing runs without it, and nothing is refused once its write has
// begun. No state is kept between the steps, so a client may take each to any replica.
#pragma once

#include "store/services/disk_shares.h"
#include "store/services/dispatcher.h"
#include "store/services/module_service.h"
#include "store/services/user_service.h"

namespace lazuli::store {

class SubmitService {
 public:
  SubmitService(const Peers& peers, Ledger& ledger, Merger& merger, Quorum& quorum, CodeService& code,
                Dispatcher& dispatcher, ModuleService& modules, DiskShares& shares, WallClock clock)
      : peers_(peers),
        ledger_(ledger),
        merger_(merger),
        quorum_(quorum),
        code_(code),
        dispatcher_(dispatcher),
        modules_(modules),
        shares_(shares),
        clock_(std::move(clock)) {}

  // Appends the pushed modules that the program needs, and returns them.
  Task<Reply> resolve(Prepare& request);
  Task<Reply> prepare(Asker asker, Prepare& request);
  Task<> put_input(const net::Identity& identity, PutChunk& request);
  Task<Reply> commit(const net::Identity& identity, const Commit& request);
  // For a submission that will not be committed.
  Task<> discard_upload(const net::Identity& identity, std::string_view nonce);
  // Deletes the asker's uploads that no job has, and that were begun at least that long ago, or a day ago.
  Task<> sweep_uploads(const net::Identity& identity, std::chrono::milliseconds least_age);

 private:
  // Stores a part of an upload, which nothing reads until a job's record names it.
  Task<> stage(std::string user, Record record);
  // Takes out the uploads that a job names.
  Task<> keep_committed(std::map<Hash, Record>& uploads);
  [[nodiscard]] JobRecord describe(const net::Identity& identity, const Commit& request,
                                   const JobView& seen) const;

  const Peers& peers_;
  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  CodeService& code_;
  Dispatcher& dispatcher_;
  ModuleService& modules_;
  DiskShares& shares_;
  const WallClock clock_;
};

}  // namespace lazuli::store
