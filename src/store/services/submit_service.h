// Takes a submission in. One thread. All throw StoreError.
//
//              compiled           chunks at a majority        read a majority       job's record at a
//              majority
//     prepare ----------> upload ----------------------> commit ------------> decide ----------> acknowledged
//        |                  |                               |                  |  |
//        +------------------+-------------------------------+------------------+  +------------> unknown
//                           v                                 its upload was swept
//                        refused
//
// The job's record is the commit marker, and nothing runs without it. It is a decision (see decision.h), so
// all tries of one job get the same record. Once a try's proposal may be stored, it is refused only if that
// can never stand: see Note [Sweeping]. No state is kept between the steps, so a client may take each to any
// replica.
#pragma once

#include "store/services/data_service.h"
#include "store/services/disk_shares.h"
#include "store/services/dispatcher.h"
#include "store/services/mending.h"
#include "store/services/module_service.h"
#include "store/services/uploads.h"
#include "store/services/user_service.h"

namespace lazuli::store {

class SubmitService {
 public:
  SubmitService(Rpc& rpc, const Peers& peers, Ledger& ledger, Merger& merger, Quorum& quorum, Decider decider,
                CodeService& code, Dispatcher& dispatcher, ModuleService& modules, DiskShares& shares,
                DataService& data, const WallClock& clock)
      : rpc_(rpc),
        peers_(peers),
        ledger_(ledger),
        merger_(merger),
        quorum_(quorum),
        decider_(decider),
        uploads_(ledger, merger, quorum, decider),
        code_(code),
        dispatcher_(dispatcher),
        modules_(modules),
        shares_(shares),
        data_(data),
        clock_(clock) {}

  Task<Reply> prepare(Asker asker, Prepare& request);
  Task<> put_input(const net::Identity& identity, PutChunk& request);
  // The request has passed check_limits.
  Task<Reply> commit(const net::Identity& identity, const Commit& request);
  Task<Reply> finish_commit(const net::Identity& identity, Hash id);
  [[nodiscard]] Reply list_unfinished(const std::string& user) const;
  // For a submission that will not be committed.
  Task<> discard_upload(const net::Identity& identity, std::string_view nonce);
  Task<> sweep_uploads(const net::Identity& identity, std::chrono::milliseconds least_age) {
    return uploads_.sweep(identity, least_age);
  }

 private:
  Task<JobRecord> create(const net::Identity& identity, const Commit& request, Hash id, const JobView& seen);
  Task<> require_same_work(Hash id, const JobRecord& job, Commit repeat);
  Task<> require_place(std::string user);
  Task<Mended> mend(const Commit& request, Hash upload, const JobView& seen);
  [[nodiscard]] uint64_t stamp(uint64_t client_ms, const View& view) const;
  [[nodiscard]] JobRecord describe(const net::Identity& identity, const Commit& request,
                                   const JobView& seen) const;

  Rpc& rpc_;
  const Peers& peers_;
  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  Decider decider_;
  Uploads uploads_;
  CodeService& code_;
  Dispatcher& dispatcher_;
  ModuleService& modules_;
  DiskShares& shares_;
  DataService& data_;
  const WallClock& clock_;
  std::multimap<std::string, Hash> making_;  // Jobs that may be about to exist, by user.
};

}  // namespace lazuli::store
