// Gives nodes records to keep, and takes back those that the replicas have lost: see store/witness.h. One
// thread.
#pragma once

#include "store/services/job_records.h"

namespace lazuli::store {

class WitnessService {
 public:
  WitnessService(Executor& executor, Ledger& ledger, Quorum& quorum, LossAlarm& loss_alarm)
      : executor_(executor), ledger_(ledger), quorum_(quorum), loss_alarm_(loss_alarm) {}

  // Has the records that the root of a job which has ended is to keep. Throws StoreError.
  Task<Reply> copy_of(Hash job);
  // Throws StoreError.
  Task<Reply> hear(const Testimony& testimony);

 private:
  Task<bool> is_on_all(std::string key);

  Executor& executor_;
  Ledger& ledger_;
  Quorum& quorum_;
  LossAlarm& loss_alarm_;
};

}  // namespace lazuli::store
