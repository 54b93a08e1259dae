#include "store/services/user_records.h"

namespace lazuli::store {

Record user_record(const User& user) {
  return make_record(key_of(Kind::kUser, Hash::of(user.name())), 2 * user.serial() + (user.revoked() ? 1 : 0),
                     user.SerializeAsString());
}

Task<UserView> read_user(Quorum& quorum, std::string name) {
  const Hash folder = Hash::of(name);
  UserView seen{co_await quorum.read({key_of(Kind::kUser, folder)})};
  seen.user = seen.view.get<User>(Kind::kUser, folder).value_or(User());
  co_return seen;
}

Task<uint64_t> take_serial(Quorum& quorum, Hash folder, uint64_t least, uint64_t random,
                           google::protobuf::RepeatedField<uint64_t> witnesses) {
  // These keep apart the serials of commands that race, or that a restored store has forgotten.
  constexpr int kRandomBits = 24;
  const std::string key = key_of(Kind::kSerial, folder);
  View view = co_await quorum.read({key});
  view.require_certain(witnesses);
  const uint64_t last = std::max(least, view.records[key].rank());
  const uint64_t serial = ((last >> kRandomBits) + 1) << kRandomBits | random >> (64 - kRandomBits);
  co_await quorum.write(make_record(key, serial, {}));
  co_return serial;
}

void check_serial(const net::Identity& identity, const User& user) {
  if (identity.serial < user.serial() || (identity.serial == user.serial() && user.revoked()))
    refuse("this credential of {} has been revoked", identity.user);
}

Task<> require_admitted(Quorum& quorum, const net::Identity& identity) {
  if (identity.is_member() || quorum.broken() == Rule::kAdmitFromMajority) co_return;
  const UserView seen = co_await read_user(quorum, identity.user);
  check_serial(identity, seen.user);
  if (quorum.broken() != Rule::kAdmitWhenCertain && !seen.view.has_every_removal()) throw_uncertain();
  // The store was restored from a backup, and may have forgotten the credential's revocation too.
  if (seen.user.name().empty() || identity.serial != seen.user.serial())
    refuse("the store does not know this credential of {}: ask for a new one", identity.user);
  if (seen.view.loss_alarm() % 2 == 1) {
    unavailable(
        "the store has been restored or has lost data, so users are refused until the operator runs `lazuli "
        "cluster accept-loss`");
  }
}

}  // namespace lazuli::store
