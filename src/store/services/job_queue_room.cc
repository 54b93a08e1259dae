// How the queue makes room for a job that has run short: see Note [Keeping room] in job_queue.h.
#include "store/services/job_queue.h"

namespace lazuli::store {
namespace {

// A node's own count of its memory takes about a second to show that jobs have ended.
constexpr Duration kHoldGrace = 3s;
constexpr uint64_t kPassersPartOfNode = 32;

}  // namespace

void JobQueue::guard(Time now) {
  has_guarded_ = false;
  for (const auto& [name, user] : users_) {
    for (const Hash& id : user.started) {
      Job& job = jobs_.at(id);
      Start& start = job.start.value();
      start.is_guarded = job.short_since && now - start.at < start.at - *job.short_since;
      has_guarded_ = has_guarded_ || start.is_guarded;
    }
  }
}

bool JobQueue::lets_one_pass(const Hold& hold) const {
  uint64_t bytes = 0;
  for (const auto& [name, user] : users_) {
    for (const Hash& id : user.started) {
      const Job& job = jobs_.at(id);
      if (job.start.value().at < hold.began) continue;
      if (job.start->seen.sparks == kUnknown) return false;
      bytes += bytes_of(job);
    }
  }
  return bytes <= largest_node_bytes_ / kPassersPartOfNode;
}

void JobQueue::keep_room(const std::vector<Hash>& crowded, Time now) {
  std::optional<std::pair<Time, Hash>> first;
  for (const Hash& id : crowded) {
    const Job& job = jobs_.at(id);
    const std::pair place{job.short_since.value(), id};
    if ((!first || place < *first) && fits(job, tenancy(now - (now - place.first) / 2))) first = place;
  }
  if (hold_ && first && first->second == hold_->id) hold_->ends = now + kHoldGrace;
  if (hold_ && (now >= hold_->ends || !jobs_.contains(hold_->id) || !is_waiting(hold_->id))) hold_.reset();
  // One that has waited longer keeps its hold until it has started.
  if (first && hold_ && jobs_.at(hold_->id).short_since < first->first) first.reset();
  if (first) hold_ = Hold{first->second, hold_ ? hold_->began : now, now + kHoldGrace};
  if (!hold_) return;

  const Time held_since = jobs_.at(hold_->id).short_since.value();
  std::optional<Place> passer;
  for (const Hash& id : std::exchange(admitted_, {})) {
    const Job& job = jobs_.at(id);
    const Place place = place_for(id, job);
    if (job.short_since.value_or(kNever) <= held_since) {
      admitted_.insert(id);
    } else if (job.needed_bytes == 0 && looks_short(job) && (!passer || place < *passer)) {
      passer = place;
    }
  }
  if (passer && first && lets_one_pass(*hold_)) admitted_.insert(passer->id);
}

}  // namespace lazuli::store
