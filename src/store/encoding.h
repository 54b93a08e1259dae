// Conversions and names that clients, nodes and replicas must agree on.
#pragma once

#include <string>
#include <string_view>

#include "base/error.h"
#include "base/hash.h"
#include "store/protocol.pb.h"

namespace lazuli::store {

// Whose jobs those of the cluster key's holders are, unless they name a user.
inline constexpr std::string_view kOperator = "operator";
// A key that the client makes up, for want of an --id, has this many random hexadecimal digits.
inline constexpr size_t kFreshNameDigits = 24;

template <typename Message>
Message decode(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw Error("malformed {}", message.GetTypeName());
  }
  return message;
}

// Equal messages give equal bytes, and so one record, though they hold a map.
std::string encode_alike(const google::protobuf::MessageLite& message);

inline std::string bytes_of(const Hash& hash) { return std::string(hash.view()); }

inline bool is_finished(JobState state) { return state == SAVED || state == FAILED || state == CANCELLED; }

inline double counter(const Stats& stats, const char* name, double otherwise = 0) {
  const auto found = stats.more().find(name);
  return found == stats.more().end() ? otherwise : found->second;
}

inline std::string no_such_job_message(const std::string& name) { return "there is no job " + name; }
inline std::string deleted_job_message(const Hash& id) { return "job " + id.hex() + " has been deleted"; }

Hash program_hash(const Program& program);
// A function of the user, the key, the program, the arguments, any rows, the input's bytes, the data's
// versions and the feeds.
Hash content_of(std::string_view user, const Commit& commit);
// That, unless the commit has an origin: see Note [Repeats].
Hash job_id(std::string_view user, const Commit& commit);

// Each throws StoreError (kRefused) if its argument is malformed or past a limit.
void check_limits(const Program& program);
void check_limits(const Commit& commit);
void check_limits(const DataRequest::Put& put);

// The kernel's count, and not only the evaluation that workers have claimed. Stored jobs may lack it.
inline double cpu_seconds_of_run(const Stats& stats) {
  return counter(stats, "processor_seconds", stats.cpu_seconds());
}

inline double cpu_seconds_of_all_runs(const Stats& stats) {
  return cpu_seconds_of_run(stats) + counter(stats, "earlier_cpu_seconds");
}

inline double cpu_seconds_of_all_runs(const Lease& lease) {
  return std::max(lease.cpu_seconds(), lease.spent().cpu_seconds());
}

}  // namespace lazuli::store
