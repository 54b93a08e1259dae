// How a node shares its memory and its disk between its jobs: see Note [Room] and Note [Usual room].
#include <algorithm>
#include <ranges>
#include <utility>

#include "node/node.h"
#include "store/encoding.h"

namespace lazuli::node {
namespace {

constexpr size_t kLeastRoomParts = 4;
// Neighbours that take less than one part in so many of what the machine has left take nothing from a job.
constexpr size_t kNoticeableParts = 16;
// A job that holds less than one part in so many of the node is not worth a word of its own.
constexpr size_t kTenantParts = 256;

bool is_older(const Job& one, const Job& other) {
  return std::pair(one.spec().first_start(), one.run_id()) <
         std::pair(other.spec().first_start(), other.run_id());
}

}  // namespace

// A job may use what older jobs leave, whoever's they are: when they do not all fit, the one that first
// started last gives way. A small part is any job's.
size_t Node::room_for(Job& job) const {
  const size_t limit_bytes = settings_.memory_limit_bytes;
  size_t older_bytes = 0;
  size_t largest_older_bytes = 0;
  size_t younger_bytes = 0;
  for (const auto& [run, other] : jobs_) {
    if (is_older(*other, job)) {
      older_bytes += other->used_bytes();
      largest_older_bytes = std::max(largest_older_bytes, other->used_bytes());
    } else if (other.get() != &job) {
      younger_bytes += other->used_bytes();
    }
  }
  size_t room_bytes =
      std::max(store::room_beside(older_bytes, limit_bytes), limit_bytes / kLeastRoomParts / jobs_.size());
  const uint64_t uncrowded_bytes = store::uncrowded_bytes(limit_bytes, job.spec().limits().memory_bytes());
  bool is_crowded = room_bytes < uncrowded_bytes;
  MachineUse::Shortage shortage;
  // One that has just spilled is small only for the moment, and plans its next round by its room.
  const bool is_large = job.used_bytes() >= kSmallJobBytes;
  if ((is_large || job.has_been_large()) && settings_.free_memory) {
    const FreeMemory free = settings_.free_memory();
    // A major collection needs as much again as is live. That is kept free for an older job too.
    size_t reach_bytes = job.used_bytes() + free.bytes() + younger_bytes;
    const bool are_noticeable = older_bytes > reach_bytes / kNoticeableParts;
    if (!are_noticeable) reach_bytes += older_bytes;
    const size_t reserve_bytes = are_noticeable ? largest_older_bytes : 0;
    const size_t own_bytes =
        std::max((reach_bytes - std::min(reach_bytes, reserve_bytes)) / 2, kSmallJobBytes);
    is_crowded = is_crowded || (reserve_bytes > 0 && own_bytes < uncrowded_bytes);
    room_bytes = std::min({room_bytes, is_large ? reach_bytes / 2 : own_bytes, own_bytes});
    if (room_bytes < uncrowded_bytes && free.is_short()) shortage = {free.lacking_bytes(), room_bytes};
  }
  job.note_neighbours(room_bytes, is_crowded ? room_bytes : 0, shortage);
  return room_bytes;
}

// No job's room depends on a copy, so it keeps well clear of the machine's end too.
size_t Node::room_for_copy(size_t used_bytes) const {
  constexpr size_t kMachineParts = 4;
  size_t taken_bytes = 0;
  for (const auto& [run, job] : jobs_) taken_bytes += job->used_bytes() + job->copy_bytes();
  const size_t limit_bytes = settings_.memory_limit_bytes;
  const size_t room_bytes = limit_bytes - std::min(limit_bytes, taken_bytes - used_bytes);
  if (used_bytes < kSmallJobBytes || !settings_.free_memory) return room_bytes;
  return std::min(room_bytes, (used_bytes + settings_.free_memory().bytes()) / kMachineParts);
}

// No job's room depends on the shelf either. A job needs as much again as it uses for a major collection.
bool Node::has_room_for_data(uint64_t bytes, uint64_t lacking_bytes) const {
  size_t taken_bytes = 0;
  for (const auto& [run, job] : jobs_) taken_bytes += job->used_bytes() + job->copy_bytes();
  if (taken_bytes + bytes > settings_.memory_limit_bytes) return false;
  return !settings_.free_memory || settings_.free_memory().bytes() >= lacking_bytes + bytes + 2 * taken_bytes;
}

void Node::measure_older(RunId run, Time now) {
  const Job& job = *jobs_.at(run);
  const size_t least_bytes = settings_.memory_limit_bytes / kTenantParts;
  for (const auto& other : jobs_ | std::views::values) {
    if (is_older(*other, job) && other->used_bytes() >= least_bytes) other->measure(now);
  }
}

bool Node::are_older_measured(RunId run) const {
  const Job& job = *jobs_.at(run);
  return std::ranges::none_of(jobs_ | std::views::values, [&](const auto& other) {
    return is_older(*other, job) && other->is_measuring();
  });
}

std::vector<store::NodeState::Tenant> Node::tenants() const {
  std::vector<std::pair<uint64_t, size_t>> holdings;
  for (const auto& job : jobs_ | std::views::values)
    holdings.emplace_back(job->spec().first_start(), job->used_bytes());
  std::ranges::sort(holdings, std::greater{});
  std::vector<store::NodeState::Tenant> tenants;
  size_t unlisted_bytes = 0;
  for (const auto& [first_start, bytes] : holdings) {
    unlisted_bytes += bytes;
    if (unlisted_bytes <= settings_.memory_limit_bytes / kTenantParts) continue;
    tenants.emplace_back().set_first_start(first_start);
    tenants.back().set_bytes(std::exchange(unlisted_bytes, 0));
  }
  return tenants;
}

void Node::note_use_of_disk(const Job& ended, Time now) {
  if (store::counter(ended.own_stats(), "disks_full") == 0) return;
  const auto has_spilled = [&](const auto& other) {
    return other->spec().job() != ended.spec().job() &&
           store::counter(other->own_stats(), "disk_bytes_written") +
                   store::counter(other->own_stats(), "disks_full") >
               0;
  };
  disk_room_.on_refused_run(ended.spec().job(), std::ranges::any_of(jobs_ | std::views::values, has_spilled),
                            now);
}

}  // namespace lazuli::node
