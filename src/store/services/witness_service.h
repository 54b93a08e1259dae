// Gives nodes records to keep, and takes back those that the replicas have lost: see store/witness.h. One
// thread.
#pragma once

#include "store/services/job_records.h"
#include "store/services/roster.h"

namespace lazuli::store {

class WitnessService {
 public:
  WitnessService(Rpc& rpc, Ledger& ledger, Quorum& quorum, LossAlarm& loss_alarm, const Roster& roster)
      : rpc_(rpc), ledger_(ledger), quorum_(quorum), loss_alarm_(loss_alarm), roster_(roster) {}

  // Has the records that the root of a job which has ended is to keep. Throws StoreError.
  Task<Reply> copy_of(Hash job);
  // For a deletion that two replicas have stored. `seen` is the job from before it.
  Task<> tell_deletion(std::vector<Record> tombstones, const JobView& seen);
  Task<> tell_change(const User& user);
  // Throws StoreError.
  Task<Reply> hear(const Testimony& testimony);

 private:
  Task<bool> is_on_all(std::string key);
  Task<> tell_unless_on_all(std::vector<Record> tombstones, JobView seen);
  Task<> tell(std::vector<net::Peer> nodes, Request request);
  Task<Reply> hear_of_job(const Testimony& testimony);
  Task<Reply> hear_of_credential(const Record& end);

  Rpc& rpc_;
  Ledger& ledger_;
  Quorum& quorum_;
  LossAlarm& loss_alarm_;
  const Roster& roster_;
};

}  // namespace lazuli::store
