// Who may use the store, and how fast. One thread. All throw StoreError.
//
// The transport has already checked that a credential was issued. A user's record only says which serials
// are no longer good, so admitting a user denies that there is a newer record, and must be as certain as any
// other denial. It is done for each request, and nothing is remembered: no clock bounds a revocation.
#pragma once

#include <map>
#include <string>

#include "store/services/job_records.h"

namespace lazuli::store {

// The user that a request acts for. Only a holder of the cluster key may name one.
std::string acting_user(const net::Identity& identity, const std::string& named);

class UserService {
 public:
  UserService(Ledger& ledger, Merger& merger, Quorum& quorum, WallClock clock)
      : ledger_(ledger), merger_(merger), quorum_(quorum), clock_(std::move(clock)) {}

  // Refuses a credential that this replica knows to be revoked. That is quick, and grants nothing.
  void screen(const net::Identity& identity);
  // Refuses every credential whose revocation was acknowledged before the call.
  Task<> admit(const net::Identity& identity);
  // Refuses a user who submits or pushes too fast. Each kind of request has an allowance of its own.
  void charge(const net::Identity& identity, Request::BodyCase kind);

  // Issues a new serial, or revokes all.
  Task<Reply> set_user(const std::string& name, bool revoked);
  Task<Reply> list();

 private:
  struct Bucket {
    double tokens = kSubmissionBurst;
    Time filled;
  };

  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  const WallClock clock_;
  std::map<std::pair<std::string, Request::BodyCase>, Bucket> buckets_;  // Only for those with credentials.
};

}  // namespace lazuli::store
