#include "sched/members/fair_share.h"

#include <algorithm>
#include <utility>

namespace lazuli::sched {

void FairShare::add(JobKey job, const std::string& user) {
  // A user without jobs is remembered until the others have caught up.
  std::erase_if(users_, [&](const auto& entry) {
    return entry.second.jobs == 0 && entry.second.used <= user_floor_ - kCredit;
  });
  User& account = users_.try_emplace(user, User{user_floor_ - kCredit}).first->second;
  if (account.jobs++ == 0) account.arrived = charged_;
  jobs_[job] = {&account, account.job_floor - kCredit, charged_};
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
    if (choice && std::pair(standing(job), job.used) >= std::pair(standing(*neediest), neediest->used))
      continue;
    choice = key;
    neediest = &job;
  }
  if (neediest == nullptr) return std::nullopt;
  user_floor_ = std::max(user_floor_, standing(*neediest));
  neediest->user->job_floor = std::max(neediest->user->job_floor, neediest->used);
  return incumbent != nullptr && lead(*incumbent, *neediest) < kLead ? current : choice;
}

Duration FairShare::standing(const Job& job) const {
  if (job.added - job.user->arrived < kYouth || charged_ - job.added >= kYouth) return job.user->used;
  return job.user->used - (job.breadth ? loan_ : loan_ / kLoanParts);
}

Duration FairShare::lead(const Job& job, const Job& other) const {
  return job.user == other.user ? job.used - other.used : standing(job) - standing(other);
}

void FairShare::charge(JobKey key, Duration time) {
  const auto found = jobs_.find(key);
  if (found == jobs_.end()) return;
  Job& job = found->second;
  job.used += time;
  // Or a stream of jobs that each end within their credit would leave none for a long one.
  job.user->job_floor += time / static_cast<int64_t>(job.user->jobs + 1);
  charged_ += time;
  const double least_price = 1.0 / std::max(1, ready_users_ - 1);
  const double price = job.user->used < user_floor_ ? 1 : std::max(job.breadth.value_or(1), least_price);
  job.user->used += std::chrono::duration_cast<Duration>(time * price);
}

}  // namespace lazuli::sched
