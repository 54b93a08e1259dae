// Note [Lost jobs]
// When two disks are lost, a job's record may go while its root lives on, and nothing tells that root's
// writes from those of a later job with the same id. That is harmless while an id names one piece of work,
// since every run of it has the same result. So after such a loss:
//
//     a repeat makes its job anew only with the versions that its origin stands for
//     a job that is made anew does not inherit a failure
//     settle() stores no outcome for a job that is certainly absent
#pragma once

#include "store/services/job_records.h"

namespace lazuli::store {

// For a commit whose job is absent from `seen`, before it is proposed. Throws StoreError: kRefused if the id
// cannot be used.
Task<> clear_for_new_job(Quorum& quorum, const Epoch& epoch, std::string user, const Commit& commit,
                         const JobView& seen);

}  // namespace lazuli::store
