#include "store/services/user_service.h"

#include <algorithm>

#include "net/config.h"

namespace lazuli::store {
namespace {

void check_name(const std::string& name) {
  if (!net::is_valid_user_name(name)) refuse("a user's name has 1 to 64 letters, digits, '.', '_' and '-'");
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
  check_serial(identity, ledger_.get_as<User>(key_of(Kind::kUser, Hash::of(identity.user))).value_or(User()));
}

Task<> UserService::admit(const net::Identity& identity) { return require_admitted(quorum_, identity); }

void UserService::charge(const net::Identity& identity, const Request& request) {
  if (identity.is_member()) return;
  const Time now = executor_.now();
  Bucket& bucket = buckets_[{identity.user, request.body_case(), request.push().version() != 0}];
  const double earned = kSubmissionsPerSecond * seconds(now - std::exchange(bucket.filled, now));
  bucket.tokens = std::min(kSubmissionBurst, bucket.tokens + earned);
  if (bucket.tokens < 1) refuse("too many submissions: the limit is {} a second", kSubmissionsPerSecond);
  bucket.tokens -= 1;
}

Task<Reply> UserService::set_user(const SetUser& request, bool revoked) {
  const std::string& name = request.name();
  check_name(name);
  if (name == kOperator) refuse("the name {} belongs to the holders of the cluster key", name);
  const auto [view, known] = co_await read_user(quorum_, name);
  // A serial below one that the read had missed would revoke nothing.
  view.require_certain();
  Reply reply;
  if (request.serial() == 0) {
    if (revoked && known.name().empty()) reject("there is no user {}", name);
    reply.set_next_number(co_await take_serial(quorum_, Hash::of(name), known.serial(), random_()));
    co_return reply;
  }

  User& user = *reply.add_users();
  user.set_name(name);
  user.set_serial(request.serial());
  user.set_revoked(revoked);
  if (!revoked) user.set_last_revocation(known.revoked() ? known.serial() : known.last_revocation());
  co_await quorum_.write(user_record(user));
  co_await pushes_.end_pushes(name);
  if (revoked) co_await dispatcher_.cancel_jobs(user);
  if (!known.name().empty()) co_await data_.end_puts(user);
  co_return reply;
}

Task<Reply> UserService::set_allowance(const SetAllowance& request) {
  const std::string& name = request.allowance().user();
  check_name(name);
  if (name == kOperator && request.allowance().has_quota_bytes())
    reject("the holders of the cluster key can have no quota");
  std::vector<std::string> keys;
  for (const Record& record : Allowances::records_for(request, 0)) keys.push_back(record.key());
  const View view = co_await quorum_.read(keys);
  Reply reply;
  if (request.serial() == 0) {
    // A backup may have a record without the serial that it was given.
    uint64_t least = 0;
    for (const auto& [key, record] : view.records) least = std::max(least, record.rank());
    reply.set_next_number(co_await take_serial(quorum_, Hash::of(name), least, random_()));
  } else {
    co_await quorum_.write(Allowances::records_for(request, latest_clock(view)));
  }
  co_return reply;
}

Task<Reply> UserService::list() {
  if (!co_await merger_.catch_up()) throw_uncertain();
  Reply reply;
  const std::vector<Record> listed = ledger_.scan(prefix_of(Kind::kUser));
  for (const Record& summary : listed) {
    if (const auto user = ledger_.get_as<User>(summary.key())) *reply.add_users() = *user;
  }
  for (const auto& [name, allowance] : allowances_.by_user()) {
    const auto known = std::ranges::find(*reply.mutable_users(), name, &User::name);
    User& user = known == reply.mutable_users()->end() ? *reply.add_users() : *known;
    user.set_name(name);
    *user.mutable_allowance() = allowance;
  }
  std::ranges::sort(*reply.mutable_users(), {}, [](const User& user) { return user.name(); });
  co_await quorum_.write_back(listed);
  co_await quorum_.write_back(ledger_.scan(prefix_of(Kind::kAllowance)));
  co_return reply;
}

}  // namespace lazuli::store
