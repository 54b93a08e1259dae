#include "cli/overview.h"

#include <map>

#include "store/encoding.h"

namespace lazuli::cli {
namespace {

std::vector<ProfilePart> with_shares(std::vector<ProfilePart> parts) {
  std::erase_if(parts, [](const ProfilePart& part) { return part.amount <= 0; });
  double total = 0;
  for (const ProfilePart& part : parts) total += part.is_local ? 0 : part.amount;
  for (ProfilePart& part : parts) part.share = part.amount / total;
  return parts;
}

std::string format_share(double share) { return fmt::format("{:4.1f}%", 100 * share); }

}  // namespace

Table shares_table(const store::Usage& usage) {
  struct Sums {
    size_t running = 0;
    size_t queued = 0;
    double cpu_seconds = 0;
    uint64_t live_bytes = 0;
  };
  std::map<std::string, Sums> users;
  for (const store::JobStatus& job : usage.unfinished()) {
    Sums& sums = users[job.user()];
    ++(job.state() == store::RUNNING ? sums.running : sums.queued);
    sums.cpu_seconds += job.stats().cpu_seconds();
    sums.live_bytes += job.progress().held_bytes();
  }
  Table rows{{"USER", "RUNNING", "QUEUED", "CPU", "LIVE"}};
  for (const auto& [user, sums] : users) {
    rows.push_back({printable(user), std::to_string(sums.running), std::to_string(sums.queued),
                    format_seconds(sums.cpu_seconds), format_bytes(sums.live_bytes)});
  }
  return rows;
}

Table running_table(const store::Usage& usage) {
  Table rows{{"JOB", "USER", "NODES", "TIME", "CPU", "LIVE", "PROGRAM"}};
  for (const store::JobStatus& job : usage.unfinished()) {
    if (job.state() != store::RUNNING) continue;
    const bool is_own = !job.id().empty();
    rows.push_back({is_own ? short_id(job) : "-", printable(job.user()),
                    std::to_string(job.progress().nodes_working()), format_seconds(job.stats().run_seconds()),
                    format_seconds(job.stats().cpu_seconds()), format_bytes(job.progress().held_bytes()),
                    is_own ? printable(job.main_file()) : "-"});
  }
  return rows;
}

std::vector<ProfilePart> profile_parts(const store::Stats& stats) {
  std::vector<ProfilePart> parts;
  for (const store::Profile::Function& function : stats.profile().functions()) {
    parts.push_back({function.name(), function.seconds()});
    for (const store::Profile::Function& local : function.locals())
      parts.push_back({.name = local.name(), .amount = local.seconds(), .is_local = true});
  }
  parts.push_back({"(other)", stats.profile().other_seconds()});
  parts.push_back({"(collecting)", store::counter(stats, "collecting_seconds")});
  parts.push_back({"(communicating)", store::counter(stats, "communicating_seconds")});
  return with_shares(std::move(parts));
}

Table profile_table(const std::vector<ProfilePart>& parts) {
  Table rows{{"SHARE", "TIME", "FUNCTION"}};
  for (const auto& [name, seconds, share, is_local] : parts)
    rows.push_back({format_share(share), format_seconds(seconds), (is_local ? "- " : "") + printable(name)});
  return rows;
}

std::vector<ProfilePart> heap_parts(const store::Stats& stats) {
  std::vector<ProfilePart> parts;
  for (const store::Profile::Data& data : stats.profile().heap())
    parts.push_back({data.name(), static_cast<double>(data.size_bytes())});
  return with_shares(std::move(parts));
}

Table heap_table(const std::vector<ProfilePart>& parts) {
  Table rows{{"SHARE", "SIZE", "DATA"}};
  for (const auto& [name, bytes, share, is_local] : parts)
    rows.push_back({format_share(share), format_bytes(static_cast<uint64_t>(bytes)), printable(name)});
  return rows;
}

}  // namespace lazuli::cli
