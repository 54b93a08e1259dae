// Reading one job's records from a majority, and ending a job. One thread. All throw StoreError.
#pragma once

#include <optional>

#include "store/records/quorum.h"
#include "store/rows.h"
#include "store/services/wall_clock.h"

namespace lazuli::store {

struct JobView {
  View view;
  bool deleted = false;
  std::optional<JobRecord> job;  // Of a row, its sweep's.
  std::optional<Lease> lease;
  std::optional<Outcome> outcome;  // Of a row that has none, its sweep's.
  uint64_t hold_rank = 0;          // The higher of its own and its sweep's.
};

// The folder of the upload that holds parts of the job, if one does.
inline std::optional<Hash> upload_of(const JobRecord& job) {
  if (job.input().chunks().empty() && !job.has_rows() && !job.program().empty()) return std::nullopt;
  return Hash::from_bytes(job.input().folder());
}

inline uint64_t rank_of(const Lease& lease) {
  constexpr int kRevisionBits = 24;
  return (2 * lease.attempt() + (lease.is_over() ? 1 : 0)) << kRevisionBits | lease.revision();
}

// What a lease has kept of its roots' reports.
Stats stats_of(const Lease& lease);

Record chunk_record(const Hash& folder, std::string data);
Record lease_record(const Hash& job, const Lease& lease);
Record outcome_record(const Hash& job, uint64_t round, const Outcome& outcome);
// Nothing for null, or for one that has been taken back.
std::optional<Outcome> outcome_in(const Record* record);

// By the best of two answers.
Task<bool> has_tombstone(Quorum& quorum, Hash folder);

// See Note [Announcing]. The witnesses are as in View::certain.
Task<bool> is_deletion_announced(Quorum& quorum, Hash folder,
                                 google::protobuf::RepeatedField<uint64_t> witnesses);

// A serialised Program.
Task<std::string> read_program(Quorum& quorum, const JobRecord& job);

// For a write-once part of a job's record: as Quorum::fetch. A row has its sweep's.
Task<std::optional<JobRecord>> fetch_record(Quorum& quorum, Hash job);
// The error is kRejected if the page has been lost, or is not what the sweep's record says.
Task<RowPage> read_page(Quorum& quorum, const JobRecord& sweep, int page);
// The record that a row would have as a job of its own. Any other job's is returned as it is.
Task<JobRecord> own_record(Quorum& quorum, Hash job, JobRecord record);

// As in JobView.
uint64_t hold_rank_in(const View& view, const Hash& job);
// What the view, which has read the keys that read_job does, says of the job.
JobView job_in(View view, const Hash& job);
// Does not write back.
Task<JobView> read_job(Quorum& quorum, Hash job);

// Makes what was seen safe to report. Full disks may have no room for what only the third replica holds.
// Nobody has been told of that yet, and a read that the third had answered too late would not have seen it.
// So `seen` then becomes what such a read would have seen, if that is certain.
Task<> write_back(Quorum& quorum, Hash job, JobView& seen);

// Whether it is certain that some row has no outcome at a majority. If not, all their outcomes are at one.
Task<bool> has_open_row(Quorum& quorum, Hash sweep, JobRecord record);

// Note [Final steps]
// A replica's own records may be behind, or may have a write that no other has. So they only say when to
// look. Whatever cannot be undone rests on what a majority holds:
//
//     ending a job or a sweep     settle(), through which every such decision passes
//     finding a user over quota   DiskShares::judge
//     stopping a root             Dispatcher::stop_if_over, and set_aside_if_held
//
// Stores the outcome at a majority, unless the job is seen to have ended: then that end is stored there
// instead. Only a result replaces a cancellation. Two that race are both stored, and the higher rank stays. A
// root gives its `attempt`, since one that has been replaced may not fail the job for the cluster's reasons.
// Returns whether it stored this one.
Task<bool> settle(Quorum& quorum, Hash job, Outcome outcome, std::optional<uint64_t> attempt = {});

}  // namespace lazuli::store
