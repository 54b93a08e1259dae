// What the dispatcher does for Note [Room] and Note [Making way].
#include "store/services/dispatcher.h"

namespace lazuli::store {
namespace {

constexpr uint64_t kStartsPerMs = 1000;
// No snapshot is excused so many: see Note [Troubles].
constexpr uint32_t kTroublesOfVainWait = 3;

}  // namespace

// Modulo 3 it is this replica, as an attempt is. A wrong clock only changes which job gives way.
uint64_t Dispatcher::next_first_start() {
  last_first_start_ = std::max(last_first_start_ + 1, clock_.unix_ms() * kStartsPerMs);
  return last_first_start_ * kReplicas + peers_.self();
}

// Another replica may have given the order, so at first it takes every node to have been left out.
void Dispatcher::tell_of_freed_nodes(Job& job) {
  constexpr Duration kInterval = 1s;
  Root& root = job.root.value();
  if (root.lease.needed_bytes() == 0 || !root.seen_alive || (root.full_nodes && root.full_nodes->empty()) ||
      now() < std::max(root.since, root.full_nodes_seen) + kInterval)
    return;
  root.full_nodes_seen = now();
  const std::set<net::Peer> full_now = queue_.full_nodes(job.id);
  std::set<net::Peer> still_full;
  Request request;
  request.mutable_update_root()->set_job(bytes_of(job.id));
  for (const auto& [node, state] : roster_.nodes()) {
    if (root.full_nodes && !root.full_nodes->contains(node)) continue;
    if (full_now.contains(node)) {
      still_full.insert(node);
    } else {
      request.mutable_update_root()->add_freed_nodes(node.bytes());
    }
  }
  root.full_nodes = std::move(still_full);
  if (request.update_root().freed_nodes_size() > 0) rpc_.notify(root.node, request);
}

// The work in its snapshots has taken no longer than its age, nor than its processor time.
void Dispatcher::limit_wait_for_full_nodes(const Hash& id, const Lease& lease) {
  constexpr Duration kLeastWait = 10s;
  constexpr int kWorkPerWait = 4;
  const bool has_shown_need = lease.awaits_nodes() && !lease.goes_back();
  if (!lease.is_over() || !lease.needs_every_node() || has_shown_need) return;
  const uint64_t unix_ms = clock_.unix_ms();
  const std::chrono::milliseconds age(unix_ms -
                                      std::min(unix_ms, lease.first_start() / kReplicas / kStartsPerMs));
  const Duration work =
      std::chrono::duration_cast<Duration>(std::min(seconds(age), cpu_seconds_of_all_runs(lease)) * 1s);
  queue_.limit_wait(id, now() + std::max(kLeastWait, work / kWorkPerWait));
}

// If the full nodes had no room in time, the job leaves its snapshots.
void Dispatcher::note_end_of_wait(const Hash& id, Lease& next) const {
  if (!next.needs_every_node() || queue_.needs_every_node(id)) return;
  next.clear_needs_every_node();
  next.set_troubles(next.troubles() + kTroublesOfVainWait);
}

// It is as if the job were held, and released at once, but its limits start again. The store cannot tell how
// much work is lost: even a new snapshot lacks the calls of kernels that are under way. An endless row still
// fails, since its turns double until one reaches the limit.
Task<> Dispatcher::end_turn(JobPointer job) {
  while (job->tending && !job->ended) co_await rpc_.executor().sleep(kLeastRestartInterval);
  co_await await_last_snapshot(job->id);
  if (job->ended || !job->root || job->root->lease.is_over()) co_return;
  Lease lease = job->root->renewed_lease();
  lease.set_has_made_way(true);
  lease.set_turns(lease.turns() + 1);
  lease.set_cpu_seconds(cpu_seconds_of_all_runs(lease));
  lease.clear_spent();
  take_back(*job, std::move(lease));
}

}  // namespace lazuli::store
