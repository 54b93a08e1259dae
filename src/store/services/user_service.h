// Who may use the store, and how fast. One thread. All throw StoreError.
//
// The transport has already checked that a credential was issued. A user's record says which one serial is
// good, so admitting a user denies that there is a newer record, and must be as certain as any other denial.
// It is done for each request, and nothing is remembered: no clock bounds a revocation.
//
// Note [Two steps]
// A request can arrive after its client has gone on to another replica, and after later commands. So a change
// of a user or of a module takes two requests. The first only gives the client a number, which is above that
// of every change that was begun before. The second writes the change under that number, and under no other.
// However late or often it arrives, it takes effect once, and below every later command. No clock takes part.
#pragma once

#include <map>
#include <random>
#include <string>

#include "store/services/allowances.h"
#include "store/services/data_service.h"
#include "store/services/dispatcher.h"
#include "store/services/push_service.h"

namespace lazuli::store {

// The user that a request acts for. Only a holder of the cluster key may name one.
std::string acting_user(const net::Identity& identity, const std::string& named);

class UserService {
 public:
  UserService(Executor& executor, std::mt19937_64& random, Ledger& ledger, Merger& merger, Quorum& quorum,
              Dispatcher& dispatcher, PushService& pushes, DataService& data, Allowances& allowances)
      : executor_(executor),
        random_(random),
        ledger_(ledger),
        merger_(merger),
        quorum_(quorum),
        dispatcher_(dispatcher),
        pushes_(pushes),
        data_(data),
        allowances_(allowances) {}

  // Refuses a credential that this replica knows to be revoked. That is quick, and grants nothing.
  void screen(const net::Identity& identity);
  // Refuses every credential whose revocation was acknowledged before the call.
  Task<> admit(const net::Identity& identity);
  // Refuses a user who submits or pushes too fast. Each kind of request, and each step of a push, has an
  // allowance of its own.
  void charge(const net::Identity& identity, const Request& request);

  // Makes one serial the good one, or revokes all. Then no push or put of an earlier credential can land, and
  // a revoked user's jobs have been cancelled.
  Task<Reply> set_user(const SetUser& request, bool revoked);
  Task<Reply> set_allowance(const SetAllowance& request);
  // With those who have an allowance and no credential.
  Task<Reply> list();

 private:
  struct Bucket {
    double tokens = kSubmissionBurst;
    Time filled;
  };

  Executor& executor_;
  std::mt19937_64& random_;
  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  Dispatcher& dispatcher_;
  PushService& pushes_;
  DataService& data_;
  Allowances& allowances_;
  std::map<std::tuple<std::string, Request::BodyCase, bool>, Bucket>
      buckets_;  // Only for those with credentials.
};

}  // namespace lazuli::store
