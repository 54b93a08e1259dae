// Answers about jobs that have been submitted, and takes in what their roots produce. One thread. All throw
// StoreError. To a user, another's job does not exist.
//
// To show a job is to deny that it has a tombstone, so it needs a certain read. Only a command that has had
// such an answer, and so began before any deletion, goes on with the best of two.
#pragma once

#include "store/services/disk_shares.h"
#include "store/services/dispatcher.h"
#include "store/services/job_index.h"
#include "store/services/witness_service.h"

namespace lazuli::store {

inline bool may_see(const net::Identity& identity, const JobRecord& job) {
  return identity.is_member() || identity.user == job.user();
}

class JobService {
 public:
  JobService(Ledger& ledger, Merger& merger, Quorum& quorum, Dispatcher& dispatcher, DiskShares& shares,
             WitnessService& witnesses, JobIndex& index)
      : ledger_(ledger),
        merger_(merger),
        quorum_(quorum),
        dispatcher_(dispatcher),
        shares_(shares),
        witnesses_(witnesses),
        index_(index) {}

  Task<Reply> status(const net::Identity& identity, const GetStatus& request);
  Task<Reply> list(const net::Identity& identity, const Page& page);
  // Some rows of a sweep, in order. `more` means that the last of them is not the sweep's.
  Task<Reply> rows(const net::Identity& identity, const GetRows& request);
  Task<Reply> result_chunk(const net::Identity& identity, const GetChunk& request);
  // The job's status, and some of what it has printed after the offset. `more` means that some is on its way.
  Task<Reply> output(const net::Identity& identity, const GetOutput& request);
  Task<Reply> submitted(const net::Identity& identity, Hash id);
  Task<Reply> trace(const net::Identity& identity, const JobId& wanted);
  Task<Reply> cancel(const net::Identity& identity, Hash id);
  // Holds or releases it, in Note [Two steps]. The second gives its status.
  Task<Reply> hold(const net::Identity& identity, const Hold& request, uint64_t random);
  // Returns what the job was, unless an earlier try deleted it, or nothing if it has only announced that, or
  // waits for Note [Feeds].
  Task<std::optional<JobRecord>> remove(const net::Identity& identity, const Remove& request);
  // What `prune` judges ages by: see Note [Clocks].
  Task<Reply> read_clocks(const Clock& client);

  Task<Reply> input_chunk(const GetChunk& request);
  // Fails the job instead, if its user has no room.
  Task<> put_result(PutChunk& request);
  // Refuses a result whose chunks have been lost, so that the job runs again. The reply has the records that
  // the root is to keep: see Note [Third copies].
  Task<Reply> save(const Save& request);
  // It leaves out the rows that have ended meanwhile, and those that save() would refuse.
  Task<> save_rows(const SaveRows& request);
  Task<> put_remains(const Attempt& remains);

  // A sweep's is as of the index's last update.
  [[nodiscard]] JobStatus status_of(const Hash& id, const JobRecord& job, const std::optional<Lease>& lease,
                                    const std::optional<Outcome>& outcome) const;

 private:
  // Throws if the asker may not be told what is returned.
  Task<JobView> read_for(const net::Identity& identity, Hash id, bool followed = false);
  // The job exists and is the asker's, and what is returned is at a majority.
  Task<JobView> look_up(const net::Identity& identity, Hash id, bool followed = false);
  // Likewise, but a result that has lost chunks is first taken back.
  Task<JobView> look_up_whole(const net::Identity& identity, Hash id, bool followed);
  Task<> renew_if_lost(Hash id, const JobView& seen, bool& is_stale);
  Task<Reply> report(Hash id, const JobView& seen, bool waiting);
  [[nodiscard]] bool may_show(const View& view, const JobRecord& job) const;
  Task<uint64_t> bytes_on_their_way(Hash id, Lease lease);
  Task<Reply> unsaved_output(const JobView& seen, const GetOutput& request);
  // In job_service_list.cc.
  Task<std::vector<Hash>> find_named(const net::Identity& identity, const Page& page, Reply& reply);
  [[nodiscard]] std::vector<Hash> find_newest(const net::Identity& identity, const Page& page,
                                              Reply& reply) const;
  Task<> share_outcomes(Reply& page, std::vector<Record> unshared);
  Task<> share_ends_of_sweeps(Reply& page);
  Task<> drop_uncertain(Reply& page);
  // In job_service_rows.cc.
  // By this replica's records. So is a sweep whose unfinished rows all are.
  [[nodiscard]] bool is_held(const Hash& job) const;
  void add_tally(const Hash& sweep, JobStatus& status) const;
  Task<Reply> report_sweep(Hash id, const JobView& seen, bool waiting);
  Task<> share_rows(Hash sweep);
  // Fails the row's sweep instead, if its user has no room.
  Task<> require_room_for_rows(Hash row);

  Task<> finish_removal(JobRecord remains);
  Task<JobRecord> fetch_job(const net::Identity& identity, Hash id);
  Task<std::optional<std::string>> find_chunk(const Manifest& manifest, uint64_t index);
  Task<Reply> chunk_of(const Manifest& manifest, uint64_t index);

  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  Dispatcher& dispatcher_;
  DiskShares& shares_;
  WitnessService& witnesses_;
  JobIndex& index_;
};

}  // namespace lazuli::store
