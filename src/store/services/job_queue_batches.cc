// How many lanes a batch gets, and when it must make way: see Note [Batches].
#include <algorithm>
#include <cmath>
#include <tuple>
#include <vector>

#include "store/services/job_queue.h"

namespace lazuli::store {

void JobQueue::add_batch(const Hash& id, const Hash& sweep, const JobRecord& record, const net::Peer& node,
                         size_t lanes, Time now) {
  Job& batch = make_job(id, sweep, record);
  batch.start = Start{.root = node, .at = now};
  batch.lanes = lanes;
  users_.at(batch.user).started.insert(id);
  recent_roots_[{batch.user, node}] = now;
}

void JobQueue::on_batch_report(const Hash& id, const BatchReport& report) {
  Job& batch = jobs_.at(id);
  batch.lanes = report.lanes();
  if (report.has_last_row()) learn_from_end(batch, report.last_row());
}

// One for each of the node's free threads, as far as its user's share and the node's memory go.
size_t JobQueue::lanes_for(const Hash& row, const net::Peer& node, Time now) const {
  const Job& job = jobs_.at(row);
  const double room = room_for(users_.at(job.user), job.priority, now);
  if (room <= 0) return 0;
  const NodeState& state = nodes_.at(node);
  const Tenancy::Node use = tenancy().nodes[node];
  const double width = width_of(job);
  const double free_threads = state.threads() - static_cast<double>(use.roots);
  const double free_bytes = static_cast<double>(state.memory_bytes()) - static_cast<double>(use.bytes);
  const double lanes = std::min({std::round(free_threads / width), std::ceil(room / (kOverlap * width)),
                                 free_bytes / static_cast<double>(guess_for(job).node_bytes + 1)});
  return static_cast<size_t>(std::max(lanes, 1.0));
}

// The oldest batches stay. `tenancy` loses the lanes of those that should move to another node.
void JobQueue::find_surplus(User& user, Tenancy& tenancy, Time now) {
  std::vector<Job*> batches;
  std::vector<const Job*> others;
  for (const Hash& id : user.started) {
    Job& job = jobs_.at(id);
    if (job.lanes) batches.push_back(&job);
    if (!job.lanes) others.push_back(&job);
  }
  if (batches.empty()) return;
  user.breadth = breadth(batches.front()->user);
  std::ranges::stable_sort(batches, {}, [](const Job* batch) {
    return std::pair(-int64_t{batch->priority}, batch->start.value().at);
  });

  const Job* next = user.waiting.empty() ? nullptr : &jobs_.at(user.waiting.begin()->id);
  const bool is_next_ready =
      next != nullptr && !awaits_nodes(user.waiting.begin()->id) && fit_of(*next, tenancy) == Fit::kShould;
  std::optional<int> priority;
  double kept = 0;
  double room = 0;  // For all the batches of that priority and above.
  for (Job* batch : batches) {
    if (std::exchange(priority, batch->priority) != batch->priority) {
      std::vector<const Job*> rivals = others;
      std::erase_if(rivals, [&](const Job* job) { return job->priority < batch->priority; });
      double started = 0;
      for (const Job* job : rivals) started += weight_of(*job);
      const double shares = std::max(1.0, std::floor(started / (kOverlap * user.share)));
      double young = 0;
      for (const Job* job : rivals) young += is_young(*job, shares, now) ? weight_of(*job) : 0;
      room = std::max(kOverlap * user.share - started, kYoungPart * user.share - young);
    }
    const bool holds_up_next = is_next_ready && next->priority == batch->priority && next->turns == 0 &&
                               next->submitted_unix_ms < batch->submitted_unix_ms;
    batch->is_surplus = kept >= room || holds_up_next;
    if (!batch->is_surplus) kept += weight_of(*batch);
  }

  const bool has_free_thread = std::ranges::any_of(nodes_, [&](const auto& entry) {
    return tenancy.nodes[entry.first].narrow_roots < entry.second.threads();
  });
  for (auto newest = batches.rbegin(); has_free_thread && newest != batches.rend(); ++newest) {
    Job& batch = **newest;
    const auto node = nodes_.find(batch.start.value().root);
    if (node == nodes_.end() || width_of(batch) >= 2) continue;
    size_t& roots = tenancy.nodes[node->first].narrow_roots;
    if (roots < node->second.threads() + batch.roots()) continue;
    roots -= batch.roots();
    batch.is_surplus = true;
  }
}

}  // namespace lazuli::store
