// The rules that the store's promises rest on. The simulation breaks each in turn, to show that it notices.
// No program can break one.
#pragma once

#include <cstdint>

namespace lazuli::store {

enum class Rule : uint8_t {
  kNone,
  kWriteToMajority,
  kReadFromMajority,
  kConfirmLives,        // After two acknowledgements, both replicas must still be in the same life.
  kDenyOnlyWhenMerged,  // Only a replica that has merged from both peers can say that a record is absent.
  kRewindCursors,       // In a new life of either replica, a cursor goes back to the log's start.
  kVerifyChecksums,
  kWriteBack,            // What a read reports is first written to a majority.
  kRefuseOnlyUnwritten,  // Once a job's record may be written, a failure is "unknown" and not "refused".
  kCheckBallots,         // A proposer gives up when it sees a higher ballot.
  kAdmitFromMajority,    // One replica's own ledger admits nobody.
  kAdmitWhenCertain,     // A credential is good only if its revocation is certainly absent.
  kShowWhenCertain,      // A job is shown only if its tombstone is certainly absent.
};

}  // namespace lazuli::store
