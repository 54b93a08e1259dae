// What a user's record says of their credentials and their jobs. One thread. All throw StoreError.
#pragma once

#include <string>

#include "store/records/quorum.h"

namespace lazuli::store {

struct UserView {
  View view;
  User user;  // Without a name if there is none.
};

Record user_record(const User& user);
// Does not write back.
Task<UserView> read_user(Quorum& quorum, std::string name);

// The first of Note [Two steps], for changes that are kept in the folder. The serial is above `least` too.
// The witnesses are as in View::certain.
Task<uint64_t> take_serial(Quorum& quorum, Hash folder, uint64_t least, uint64_t random,
                           google::protobuf::RepeatedField<uint64_t> witnesses = {});

// Refuses a credential that the record has replaced or revoked.
void check_serial(const net::Identity& identity, const User& user);
// Refuses all but the cluster key and the user's one good credential. While the loss alarm is raised it
// refuses that too, since its revocation may be among what was lost.
Task<> require_admitted(Quorum& quorum, const net::Identity& identity);

// Whether a revocation has come since the job's submission, or holds still.
inline bool is_revoked(const JobRecord& job, const User& user) {
  return user.revoked() ? job.user_serial() <= user.serial() : job.user_serial() < user.last_revocation();
}

}  // namespace lazuli::store
