// The parts of submissions that are stored before their jobs are, and the sweeping of those that no job will
// ever use. One thread. All throw StoreError.
//
// Note [Sweeping]
// A commit proposes the job's record, and then looks whether its upload is condemned. A sweep condemns, and
// then looks for records and proposals at a majority. So at least one sees the other. A sweep that
// sees the job leaves the upload. Otherwise the sweep, like a commit that sees the mark, puts the upload's
// fate to a decision, and obeys it. A proposal whose upload was swept does not stand: it never becomes a job.
// Up to release 0.3.0 a job had no proposal, and its record may be on one replica alone. So an upload of that
// time, which has no witnesses, is swept only after looking at all three.
//
//              a sweep               decided for the sweep
//     open ------------> condemned --------------------------> deleted
//       |                    | decided for a job
//       +--------------------+-------------------------------> kept, until its job is deleted
//        proposed, and then found open
#pragma once

#include <map>

#include "store/services/data_records.h"
#include "store/services/job_records.h"

namespace lazuli::store {

// Users choose their nonces, so the folder includes the user: nobody can name another's input.
Hash upload_folder(const net::Identity& identity, std::string_view nonce);

class Uploads {
 public:
  Uploads(Ledger& ledger, Merger& merger, Quorum& quorum, Decider decider)
      : ledger_(ledger), merger_(merger), quorum_(quorum), decider_(decider) {}

  // Stores a part of an upload, which nothing reads until a job's record names it.
  Task<> stage(std::string user, Record record);
  // Decides that an upload is stored data, and returns that as the first try made it, unless it has gone.
  Task<std::optional<DataVersion>> keep_as(DataVersion data);
  // Deletes a put's upload, unless it has been decided to be stored data. It then returns that.
  Task<std::optional<DataVersion>> withdraw(Hash folder);
  // False once the upload has gone, or has become another version.
  Task<bool> may_become(DataVersion data);
  // For one that will not be committed. It stays if it has become stored data.
  Task<> discard(Hash folder);
  // Whether the job has parts in an upload that has been deleted.
  Task<bool> is_gone(const JobRecord& job);
  // What the job's record is. Only an answer whose upload is kept stands.
  Question question_of(const Hash& job);
  // Makes a proposal into its job, or else finds that it does not stand.
  Task<> finish_commit(Hash id, JobRecord proposal);
  // Deletes the asker's uploads that no job has, and that were begun at least that long ago, or a day ago.
  // Those under a day old stay unless all three replicas are there.
  Task<> sweep(const net::Identity& identity, std::chrono::milliseconds least_age);

 private:
  Task<bool> is_kept(Hash id, std::string proposal);
  Task<> leave_out_used(std::map<Hash, Record>& uploads, uint64_t now_ms);
  Task<bool> may_delete(Hash folder);

  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  Decider decider_;
  DataKeepers data_{ledger_, merger_, quorum_, decider_};
};

}  // namespace lazuli::store
