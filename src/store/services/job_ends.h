// Keeps a job's own end and a failure for the cluster's reasons from both being stored. One thread.
//
// Note [Claims]
// Of two outcomes the higher rank stays, so a result whose write is late would replace a failure that users
// have seen. So each side first writes a *claim*, which is its outcome without the counters, and then looks
// for the other's. At least one of them sees the other.
//
//     the program's end:  claim -> no rival? -----------------------------------> store it
//                                  a rival:   ask Paxos, for the program's end ---> store the winner
//     a failure:          claim -> a rival:   likewise
//                                  no rival?  ask Paxos, for the failure ---------> store the winner
//
// So once an end has seen no rival, nobody ever asks for a failure. Each round has its own claims and
// question. Rows make no claims, since that would double what a sweep writes.
#pragma once

#include "store/records/quorum.h"

namespace lazuli::store {

// For an outcome that is no cancellation. Returns the one that may be stored in its place, or nothing if that
// is itself. The witnesses are as in View::certain. Throws StoreError.
Task<std::optional<Outcome>> contest_end(Quorum& quorum, Hash job, uint64_t round, const Outcome& outcome,
                                         google::protobuf::RepeatedField<uint64_t> witnesses);

}  // namespace lazuli::store
