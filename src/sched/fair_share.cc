#include "sched/fair_share.h"

#include <algorithm>
#include <utility>

namespace lazuli::sched {

void FairShare::add(JobKey job, const std::string& user) {
  // A user without jobs is remembered until the others have caught up.
  std::erase_if(users_, [&](const auto& entry) {
    return entry.second.jobs == 0 && entry.second.used <= user_floor_ - kCredit;
  });
  User& account = users_.try_emplace(user, User{user_floor_ - kCredit}).first->second;
  ++account.jobs;
  jobs_[job] = {&account, account.job_floor - kCredit};
}

void FairShare::remove(JobKey job) {
  const auto found = jobs_.find(job);
  if (found == jobs_.end()) return;
  --found->second.user->jobs;
  jobs_.erase(found);
}

std::optional<FairShare::JobKey> FairShare::choose(std::span<const JobKey> ready,
                                                   std::optional<JobKey> current) {
  ++choices_;
  ready_users_ = 0;
  std::optional<JobKey> choice;
  const Job* neediest = nullptr;
  const Job* incumbent = nullptr;
  for (const JobKey key : ready) {
    const auto found = jobs_.find(key);
    if (found == jobs_.end()) continue;
    Job& job = found->second;
    if (std::exchange(job.user->last_ready, choices_) != choices_) ++ready_users_;
    job.user->used = std::max(job.user->used, user_floor_ - kCredit);
    job.used = std::max(job.used, job.user->job_floor - kCredit);
    if (key == current) incumbent = &job;
    if (choice && std::pair(job.user->used, job.used) >= std::pair(neediest->user->used, neediest->used))
      continue;
    choice = key;
    neediest = &job;
  }
  if (neediest == nullptr) return std::nullopt;
  user_floor_ = std::max(user_floor_, neediest->user->used);
  neediest->user->job_floor = std::max(neediest->user->job_floor, neediest->used);
  return incumbent != nullptr && lead(*incumbent, *neediest) < kLead ? current : choice;
}

Duration FairShare::lead(const Job& job, const Job& other) {
  return job.user == other.user ? job.used - other.used : job.user->used - other.user->used;
}

void FairShare::charge(JobKey key, Duration time) {
  const auto found = jobs_.find(key);
  if (found == jobs_.end()) return;
  Job& job = found->second;
  job.used += time;
  const double least_price = 1.0 / std::max(1, ready_users_ - 1);
  const double price = job.user->used < user_floor_ ? 1 : std::max(job.breadth, least_price);
  job.user->used += std::chrono::duration_cast<Duration>(time * price);
}

}  // namespace lazuli::sched
