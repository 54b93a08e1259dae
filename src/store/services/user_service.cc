#include "store/services/user_service.h"

#include <algorithm>

#include "net/config.h"

namespace lazuli::store {
namespace {

void check_name(const std::string& name) {
  if (!net::is_valid_user_name(name)) refuse("a user's name has 1 to 64 letters, digits, '.', '_' and '-'");
}

void check_serial(const net::Identity& identity, const std::optional<User>& user) {
  if (user && (identity.serial < user->serial() || (identity.serial == user->serial() && user->revoked()))) {
    refuse("this credential of {} has been revoked", identity.user);
  }
}

}  // namespace

std::string acting_user(const net::Identity& identity, const std::string& named) {
  if (!identity.is_member()) {
    if (!named.empty() && named != identity.user) refuse("only an operator may act for another user");
    return identity.user;
  }
  if (named.empty()) return std::string(kOperator);
  check_name(named);
  return named;
}

void UserService::screen(const net::Identity& identity) {
  if (identity.is_member()) return;
  check_serial(identity, ledger_.get_as<User>(key_of(Kind::kUser, Hash::of(identity.user))));
}

Task<> UserService::admit(const net::Identity& identity) {
  if (identity.is_member() || quorum_.broken() == Rule::kAdmitFromMajority) co_return;
  const Hash folder = Hash::of(identity.user);
  const View view = co_await quorum_.read({key_of(Kind::kUser, folder)});
  check_serial(identity, view.get<User>(Kind::kUser, folder));
  if (quorum_.broken() != Rule::kAdmitWhenCertain) view.require_certain();
}

void UserService::charge(const net::Identity& identity, Request::BodyCase kind) {
  if (identity.is_member()) return;
  const Time now = clock_.executor.now();
  Bucket& bucket = buckets_[{identity.user, kind}];
  const double earned = kSubmissionsPerSecond * seconds(now - std::exchange(bucket.filled, now));
  bucket.tokens = std::min(kSubmissionBurst, bucket.tokens + earned);
  if (bucket.tokens < 1) refuse("too many submissions: the limit is {} a second", kSubmissionsPerSecond);
  bucket.tokens -= 1;
}

Task<Reply> UserService::set_user(const std::string& name, bool revoked) {
  check_name(name);
  if (name == kOperator) refuse("the name {} belongs to the holders of the cluster key", name);
  const Hash folder = Hash::of(name);
  const View view = co_await quorum_.read({key_of(Kind::kUser, folder)});
  // A serial below one that the read had missed would revoke nothing.
  view.require_certain();
  const std::optional<User> known = view.get<User>(Kind::kUser, folder);
  if (revoked && !known) reject("there is no user {}", name);

  // Serials follow the clock where they can, so that two commands that race do not issue the same one.
  User user;
  user.set_name(name);
  user.set_serial(std::max(clock_.unix_ms(), known.value_or(User()).serial() + 1));
  user.set_revoked(revoked);
  co_await quorum_.write(make_record(key_of(Kind::kUser, folder), 2 * user.serial() + (revoked ? 1 : 0),
                                     user.SerializeAsString()));
  Reply reply;
  *reply.add_users() = user;
  co_return reply;
}

Task<Reply> UserService::list() {
  if (!co_await merger_.catch_up()) throw_uncertain();
  Reply reply;
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kUser))) {
    if (const auto user = ledger_.get_as<User>(summary.key())) *reply.add_users() = *user;
  }
  std::ranges::sort(*reply.mutable_users(), {}, [](const User& user) { return user.name(); });
  co_return reply;
}

}  // namespace lazuli::store
