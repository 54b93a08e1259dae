// Where the queue's jobs fit in memory: see Note [Room] in job_queue.h.
#include <ranges>

#include "store/limits.h"
#include "store/services/job_queue.h"

namespace lazuli::store {
namespace {

// A job that has run short is guessed to need so many times that room.
constexpr uint64_t kGuessPerNeed = 2;
// A job that is guessed to take less than one part in so many of a node makes no difference to the others.
constexpr uint64_t kSmallJobParts = 16;
// A node where a job has little more than it is known to need is full, or each would end a run in turn.
constexpr uint64_t kFullMarginParts = 4;

}  // namespace

// A guess from other jobs never holds back a user's only one.
uint64_t JobQueue::guessed_bytes(const Job& job) const {
  if (job.start && job.start->held_bytes) return *job.start->held_bytes;
  const bool is_guessed = !users_.at(job.user).started.empty();
  return std::max(kGuessPerNeed * job.needed_bytes, is_guessed ? guess_for(job).node_bytes : 0);
}

JobQueue::Tenancy JobQueue::tenancy() const {
  Tenancy tenancy;
  for (const auto& [name, user] : users_) {
    for (const Hash& id : user.started) {
      const Job& job = jobs_.at(id);
      Tenancy::Node& node = tenancy.nodes[job.start.value().root];
      node.roots += job.roots();
      if (width_of(job) < 2) node.narrow_roots += job.roots();
      Tenancy::Node& holder = guess_for(job).spreads ? tenancy.on_all : node;
      holder.jobs += job.roots();
      holder.bytes += job.roots() * attainable(job, guessed_bytes(job));
    }
  }
  return tenancy;
}

uint64_t JobQueue::room_bytes(const Job& job, const NodeState& node) {
  uint64_t older_bytes = node.live_bytes();
  for (const NodeState::Tenant& tenant : node.tenants()) {
    if (job.first_start == 0 || tenant.first_start() < job.first_start) break;
    older_bytes -= std::min(older_bytes, tenant.bytes());
  }
  return room_beside(older_bytes, node.memory_bytes());
}

// So a job that seems too large for every node goes to the largest.
uint64_t JobQueue::attainable(const Job& job, uint64_t bytes) const {
  return std::min(bytes, uncrowded_bytes(nearly(largest_node_bytes_), job.asked_bytes));
}

JobQueue::Fit JobQueue::fit_of(const Job& job, const net::Peer& node, const Tenancy& tenancy) const {
  const NodeState& state = nodes_.at(node);
  const auto found = tenancy.nodes.find(node);
  const Tenancy::Node use = found == tenancy.nodes.end() ? Tenancy::Node() : found->second;
  if (!job.start && tenancy.on_all.jobs + use.jobs >= kMaxJobsOnNode) return Fit::kNot;
  if (job.needed_bytes > 0 && room_bytes(job, state) < attainable(job, job.needed_bytes)) return Fit::kNot;
  const uint64_t bytes = attainable(job, guessed_bytes(job));
  if (std::max(bytes, attainable(job, guess_for(job).node_bytes)) > state.memory_bytes()) return Fit::kMay;
  if (job.needed_bytes == 0 && bytes <= state.memory_bytes() / kSmallJobParts) return Fit::kShould;
  // A job that spreads is guessed to be on every node, but a node that it has left alone says so.
  const uint64_t others_bytes =
      job.needed_bytes == 0 ? tenancy.on_all.bytes + use.bytes : std::max(use.bytes, state.live_bytes());
  return bytes <= room_beside(others_bytes, state.memory_bytes()) ? Fit::kShould : Fit::kMay;
}

bool JobQueue::lacks_a_node(const Job& job) const {
  const auto is_full = [&](const NodeState& node) {
    return room_bytes(job, node) < std::min(attainable(job, job.needed_bytes), node.memory_bytes());
  };
  return job.needs_every_node && std::ranges::any_of(nodes_ | std::views::values, is_full);
}

JobQueue::Fit JobQueue::fit_of(const Job& job, const Tenancy& tenancy) const {
  if (guessed_bytes(job) == 0) return Fit::kShould;
  if (lacks_a_node(job)) return Fit::kNot;
  // One that has not run short leaves no node out.
  const bool uses_all = job.needed_bytes == 0 && guess_for(job).spreads;
  Fit best = Fit::kNot;
  for (const auto& [node, state] : nodes_) {
    const Fit fit = fit_of(job, node, tenancy);
    if (uses_all && fit != Fit::kShould && attainable(job, guessed_bytes(job)) <= state.memory_bytes())
      return fit;
    if (!uses_all && fit == Fit::kShould) return fit;
    best = std::min(best, fit);
  }
  return best;
}

std::set<net::Peer> JobQueue::full_nodes(const Hash& id) const {
  const Job& job = jobs_.at(id);
  std::set<net::Peer> full;
  if (job.needed_bytes == 0 || job.needs_every_node) return full;
  const uint64_t bytes = attainable(job, job.needed_bytes + job.needed_bytes / kFullMarginParts);
  for (const auto& [node, state] : nodes_) {
    const bool is_root = job.start && job.start->root == node;
    if (!is_root && room_bytes(job, state) < std::min(bytes, state.memory_bytes())) full.insert(node);
  }
  return full;
}

}  // namespace lazuli::store
