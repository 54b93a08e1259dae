// A record is no proof that the chunks which it names exist: after a restore, or the loss of two disks, the
// store can hold the one without the others. So whatever acknowledges a record looks for them first. One
// thread.
#pragma once

#include "store/services/job_records.h"

namespace lazuli::store {

enum class Mended : uint8_t {
  kWhole,   // Two replicas hold every chunk.
  kPartly,  // It has taken as long as one request may. Another call goes on.
  kLost,    // A chunk is in neither folder, or the folder has been deleted.
};

// Stores again those of the chunks that `folder` does not have on two replicas. It takes them from the one
// copy, or else from `spare`. Throws StoreError.
Task<Mended> mend_chunks(Quorum& quorum, const Manifest& manifest, Hash folder, Hash spare);

// Whether one is certainly on no replica. It writes nothing, so it works on full disks. Throws StoreError.
Task<bool> has_lost_chunks(Quorum& quorum, const Manifest& manifest);

// Whether the job failed only because the store lacked its input, program or data.
bool has_failed_for_lost_parts(const JobView& seen);

// Puts a job that has ended back in the queue, if it has all that it needs to run: see Note [Taking back].
// Returns whether it did. Throws StoreError.
Task<bool> take_back(Quorum& quorum, Hash id, const JobView& seen);
// Likewise for a saved one, if its result has lost a chunk.
Task<bool> take_back_lost_result(Quorum& quorum, Hash id, const JobView& seen);

// Likewise for each row that this replica knows to have failed for lost parts. Never returns kLost.
Task<Mended> take_back_failed_rows(Ledger& ledger, Quorum& quorum, Hash sweep);

// Has the client send its request again.
inline Reply reply_to_go_on() {
  Reply reply;
  reply.set_more(true);
  return reply;
}

}  // namespace lazuli::store
