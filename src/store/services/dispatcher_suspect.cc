// How the dispatcher finds out whether a root that it does not hear is gone.
//
// A replica's own broken link proves nothing, since the fault may be at its end. A root is gone if its node
// says so. Otherwise it is gone only if this replica reaches other nodes, and no replica reaches that one.
#include "store/services/dispatcher.h"

namespace lazuli::store {
namespace {

// A link can break with both ends alive, as when this replica was paused. The root gets this long to say so.
constexpr Duration kProbeTimeout = 300ms;
constexpr int kNodesTried = 3;

Request probe_of(const Hash& job, const net::Peer& root) {
  Request request;
  request.mutable_probe_root()->set_job(bytes_of(job));
  request.mutable_probe_root()->set_node(root.bytes());
  return request;
}

}  // namespace

Task<bool> Dispatcher::answers(const Job& job, net::Peer node) {
  const Reply reply = co_await rpc_.call(node, probe_of(job.id, node), kOrderTimeout);
  if (failed(reply)) shun(node);
  co_return !failed(reply);
}

// It takes over a second to tell that a machine is silent, and an overloaded one may take as long to answer.
// So a late node is passed over for one that is as good. The next gets twice as long, in case all are slow.
Task<bool> Dispatcher::answers_in_time(Job& job, JobQueue::Choice choice) {
  constexpr Duration kLeastPatience = 100ms;
  constexpr int kPatiencePerUsual = 4;
  constexpr size_t kMostLateNodes = 4;
  constexpr int kRememberedAnswers = 8;
  if (!choice.has_equal || job.late_nodes.size() >= kMostLateNodes)
    co_return co_await answers(job, choice.node);
  const Duration patience =
      std::max(kLeastPatience, kPatiencePerUsual * usual_answer_) * (1 << job.late_nodes.size());
  const Time start = now();
  const Reply reply = co_await rpc_.call(choice.node, probe_of(job.id, choice.node), patience);
  const Duration took = now() - start;
  if (!failed(reply)) {
    usual_answer_ += (took - usual_answer_) / kRememberedAnswers;
  } else if (took < patience) {
    shun(choice.node);
  } else {
    job.late_nodes.insert(choice.node);
  }
  co_return !failed(reply);
}

// Links come back one by one after an outage, so it then gives the root time to be heard again.
Task<bool> Dispatcher::reaches_a_node(Job& job) {
  const Time start = now();
  for (int tries = 0; tries < kNodesTried && !job.ended; ++tries) {
    const std::optional<JobQueue::Choice> choice = choose_node(job);
    if (!choice) break;
    if (!co_await answers(job, choice->node)) continue;
    if (std::exchange(job.root.value().was_out_of_reach, false) || now() - start > kProbeTimeout)
      co_await rpc_.executor().sleep(kQuietRoot);
    co_return true;
  }
  note_out_of_reach(job.root.value());
  co_return false;
}

Task<bool> Dispatcher::root_is_gone(Job& job) {
  if (!job.root || job.root->lease.is_over() || job.root->report.is_abandoned()) co_return true;
  const uint64_t attempt = job.root->lease.attempt();
  const auto is_still_suspected = [&] {
    return job.root.value().lease.attempt() == attempt && is_needy(job);
  };
  if (!co_await reaches_a_node(job) || !is_still_suspected()) co_return false;

  const net::Peer node = job.root.value().node;
  const Request probe = probe_of(job.id, node);
  std::vector<Future<Reply>> witnesses;
  for (const size_t peer : peers_.others())
    witnesses.push_back(rpc_.call(peers_.peer(peer), probe, (peers_.up(peer) ? 2 : 1) * kProbeTimeout));
  const Reply reply = co_await rpc_.call(node, probe, kProbeTimeout);
  if (!is_still_suspected()) co_return false;
  if (!failed(reply)) {
    job.root.value().lost = false;
    shunned_until_.erase(node);
    if (reply.running()) job.root.value().heard = now();
    co_return !reply.running();
  }
  for (const Future<Reply>& witness : witnesses) {
    if ((co_await witness).running()) co_return false;
  }
  // A node whose link is up and that does not answer is only busy.
  co_return is_still_suspected() && job.root.value().lost;
}

Task<Reply> Dispatcher::witness(Attempt probe) {
  const Hash id = Hash::from_bytes(probe.job());
  const net::Peer node = net::Peer::from_bytes(probe.node());
  Reply reply = co_await rpc_.call(node, probe_of(id, node), kProbeTimeout);
  if (!failed(reply)) co_return reply;
  reply.Clear();
  if (const auto found = jobs_.find(id); found != jobs_.end()) {
    const std::optional<Root>& root = found->second->root;
    reply.set_running(root && root->node == node && root->seen_alive && !root->lost);
  }
  co_return reply;
}

}  // namespace lazuli::store
