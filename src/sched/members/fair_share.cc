#include "sched/members/fair_share.h"

#include <algorithm>
#include <utility>

namespace lazuli::sched {

void FairShare::add(JobKey job, const std::string& user, int priority, uint64_t sweep) {
  // A user without jobs is remembered until the others have caught up.
  std::erase_if(users_, [&](const auto& entry) {
    return entry.second.jobs == 0 && entry.second.used <= user_floor_ - kCredit;
  });
  User& account = users_.try_emplace(user, User{user_floor_ - kCredit}).first->second;
  if (account.jobs++ == 0) account.arrived = charged_;
  account.weight = weight_of(user);
  jobs_[job] = {.user = &account,
                .used = account.job_floor - kCredit,
                .added = charged_,
                .priority = priority,
                .sweep = sweep};
}

double FairShare::weight_of(const std::string& user) const {
  const auto found = weights_.find(user);
  return found == weights_.end() ? 1 : found->second;
}

void FairShare::set_weights(std::map<std::string, double> weights) {
  weights_ = std::move(weights);
  for (auto& [name, user] : users_) user.weight = weight_of(name);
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
  for (const JobKey key : ready) {
    const auto found = jobs_.find(key);
    if (found == jobs_.end()) continue;
    Job& job = found->second;
    note_ready(job);
    const bool is_first = std::exchange(job.user->last_ready, choices_) != choices_;
    if (is_first) ++ready_users_;
    User& user = *job.user;
    if (!is_first && std::pair(user.top_priority, job.used) >= std::pair(job.priority, user.least_used))
      continue;
    user.top_priority = job.priority;
    user.least_used = job.used;
  }
  // A loan counts only against other users, so it helps a job only when that is its user's next.
  std::optional<JobKey> choice;
  const Job* neediest = nullptr;
  const Job* incumbent = nullptr;
  for (const JobKey key : ready) {
    const auto found = jobs_.find(key);
    if (found == jobs_.end()) continue;
    const Job& job = found->second;
    if (job.priority < job.user->top_priority) continue;
    const Duration own_lead = job.used - job.user->least_used;
    if (key == current && is_within_lead(job, ready)) incumbent = &job;
    if (own_lead > Duration{} || (choice && standing(job) >= standing(*neediest))) continue;
    choice = key;
    neediest = &job;
  }
  if (neediest == nullptr) return std::nullopt;
  user_floor_ = std::max(user_floor_, standing(*neediest));
  neediest->user->job_floor = std::max(neediest->user->job_floor, neediest->used);
  return incumbent != nullptr &&
                 (incumbent->user == neediest->user || standing(*incumbent) - standing(*neediest) < kLead)
             ? current
             : choice;
}

void FairShare::note_ready(Job& job) {
  User& user = *job.user;
  user.used = std::max(user.used, user_floor_ - kCredit);
  // New jobs start at the bound of the credit. One that they owe a turn must be able to lie below them.
  job.used = std::max(job.used, user.job_floor - kCredit - 4 * kLead);
  // There may be a choice for each core between two charges.
  if (std::exchange(user.counted, charged_) != charged_) user.new_jobs = 0;
  if (std::exchange(job.counted, charged_) != charged_ && job.had < kCredit) ++user.new_jobs;
}

Duration FairShare::standing(const Job& job) const {
  if (job.added - job.user->arrived < kYouth || charged_ - job.added >= kYouth) return job.user->used;
  return job.user->used - (job.breadth ? loan_ : loan_ / kLoanParts);
}

bool FairShare::is_within_lead(const Job& job, std::span<const JobKey> ready) const {
  const Duration lead = job.used - job.user->least_used;
  if (lead < kLead || job.sweep == 0 || lead >= kLeadOfRow) return lead < kLead;
  return std::ranges::none_of(ready, [&](JobKey key) {
    const auto found = jobs_.find(key);
    if (found == jobs_.end()) return false;
    const Job& other = found->second;
    return other.user == job.user && other.priority == job.priority && other.sweep != job.sweep &&
           job.used - other.used >= kLead;
  });
}

void FairShare::charge(JobKey key, Duration time) {
  const auto found = jobs_.find(key);
  if (found == jobs_.end()) return;
  Job& job = found->second;
  job.used += time;
  if (job.had < kCredit) job.user->job_floor += time / std::max<int64_t>(job.user->new_jobs, 1);
  job.had += time;
  charged_ += time;
  const double least_price = 1.0 / std::max(1, ready_users_ - 1);
  const double price = job.user->used < user_floor_ ? 1 : std::max(job.breadth.value_or(1), least_price);
  job.user->used += std::chrono::duration_cast<Duration>(time * price / job.user->weight);
}

}  // namespace lazuli::sched
