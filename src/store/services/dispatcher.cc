// What the dispatcher knows of each job. dispatcher_assign.cc acts on it.
#include "store/services/dispatcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

namespace lazuli::store {
namespace {

constexpr Duration kShunFor = 2s;
constexpr Duration kAskTimeout = 5s;
constexpr double kBreadthTolerance = 0.1;

}  // namespace

Dispatcher::Dispatcher(Rpc& rpc, const Peers& peers, Ledger& ledger, const Merger& merger, Quorum& quorum,
                       const Roster& roster, CodeService& code)
    : rpc_(rpc),
      peers_(peers),
      ledger_(ledger),
      merger_(merger),
      quorum_(quorum),
      roster_(roster),
      code_(code),
      resting_(rpc.executor()) {
  rpc_.executor().spawn(patrol());
}

Task<> Dispatcher::load() {
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kUser))) note_user(folder_of(summary.key()));
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kJob))) {
    const Hash id = folder_of(summary.key());
    if (has_ended(id)) continue;
    if (const auto record = ledger_.get_as<JobRecord>(summary.key())) track(id, *record);
  }
  co_return;
}

void Dispatcher::note_user(const Hash& folder) {
  const auto user = ledger_.get_as<User>(key_of(Kind::kUser, folder));
  if (!user) return;
  revoked_.erase(user->name());
  if (user->revoked()) revoked_.insert(user->name());
}

bool Dispatcher::has_ended(const Hash& id) {
  return ledger_.has(Kind::kOutcome, id) || ledger_.has(Kind::kTombstone, id);
}

Dispatcher::JobPointer Dispatcher::track(const Hash& id, const JobRecord& record) {
  if (jobs_.contains(id)) return jobs_.at(id);
  std::optional<Lease> lease;
  try {
    if (has_ended(id)) return nullptr;
    lease = ledger_.get_as<Lease>(key_of(Kind::kLease, id));
  } catch (const StoreError& error) {
    // This must not fail a commit that has succeeded. A rescue reads both from a majority.
    spdlog::warn("job {}: {}", id.hex(), error.what());
  }
  if (jobs_.empty()) resting_.set(true);
  JobPointer job = jobs_[id] = std::make_shared<Job>(Job{id, record});
  if (lease) adopt(*job, *lease);
  return job;
}

void Dispatcher::start(const Hash& id, const JobRecord& record) {
  const JobPointer job = track(id, record);
  if (job && !job->root && !std::exchange(job->tending, true))
    rpc_.executor().spawn(tend(job, &Dispatcher::assign));
}

void Dispatcher::adopt(Job& job, const Lease& lease) {
  if (job.root && job.root->lease.attempt() >= lease.attempt()) return;
  const net::Peer node = net::Peer::from_bytes(lease.node());
  job.root = Root{lease, node, net::Watch(rpc_.transport(), node), now(), now()};
  job.needy_since.reset();
}

void Dispatcher::on_stored(const Record& record) {
  const Hash id = folder_of(record.key());
  const Kind kind = kind_of(record.key());
  if (kind == Kind::kJob) track(id, decode<JobRecord>(record.value()));
  if (kind == Kind::kLease && jobs_.contains(id)) adopt(*jobs_.at(id), decode<Lease>(record.value()));
  if (kind == Kind::kUser) note_user(id);
  if (kind == Kind::kOutcome || kind == Kind::kTombstone) end(id);
}

void Dispatcher::end(const Hash& id) {
  const auto [first, last] = awaiting_end_.equal_range(id);
  for (auto waiter = first; waiter != last; ++waiter) waiter->second.set(true);
  const auto entry = jobs_.extract(id);
  if (entry.empty()) return;
  Job& job = *entry.mapped();
  job.ended = true;
  if (job.root) stop(job.root->node, id, job.root->lease.attempt());
}

void Dispatcher::stop(const net::Peer& node, const Hash& id, uint64_t attempt) {
  Request request;
  request.mutable_stop_root()->set_job(bytes_of(id));
  request.mutable_stop_root()->set_attempt(attempt);
  const std::optional<Record> outcome = ledger_.summary(key_of(Kind::kOutcome, id));
  request.mutable_stop_root()->set_keeps_remains(outcome && outcome->rank() != Outcome::SAVED);
  rpc_.notify(node, request);
}

void Dispatcher::on_report(const net::Peer& node, const Attempt& report) {
  const Hash id = Hash::from_bytes(report.job());
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) {
    if (has_ended(id)) stop(node, id, report.attempt());
    return;
  }
  std::optional<Root>& root = found->second->root;
  if (!root || report.attempt() > root->lease.attempt()) return;
  if (report.attempt() < root->lease.attempt()) return stop(node, id, report.attempt());
  root->heard = now();
  root->lost = false;
  root->seen_alive = true;
  root->never_began = false;
  root->report = report;
}

void Dispatcher::note_if_alone() {
  if (std::ranges::none_of(peers_.others(), [this](size_t peer) { return peers_.up(peer); }))
    alone_at_ = now();
}

void Dispatcher::on_peer_lost(const net::Peer& peer) {
  note_if_alone();
  // The loss of a replica may make it this one's turn.
  bool matters = peers_.index_of(peer.address).has_value();
  for (const auto& [id, job] : jobs_) {
    if (!job->root || job->root->node != peer) continue;
    shunned_until_[peer] = now() + kShunFor;
    if (!std::exchange(job->root->lost, true)) matters = true;
  }
  if (matters) resting_.set(true);
}

Task<> Dispatcher::await_end(Hash id, Duration limit) {
  if (has_ended(id)) co_return;
  const auto waiter = awaiting_end_.emplace(id, Future<bool>(rpc_.executor()));
  waiter->second.set_after(limit, false);
  co_await waiter->second;
  awaiting_end_.erase(waiter);
}

Future<Reply> Dispatcher::ask_root(const Lease& lease, const Request& request) {
  return rpc_.call(net::Peer::from_bytes(lease.node()), request, kAskTimeout);
}

void Dispatcher::describe(const Hash& id, JobStatus& status) const {
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) return;
  const std::optional<Root>& root = found->second->root;
  if (!root) return;
  if (root->lost && roster_.nodes().empty()) {
    status.set_state(QUEUED);
    status.clear_root();
  } else if (root->report.has_stats() && root->lease.node_name() == status.root()) {
    *status.mutable_stats() = root->report.stats();
    *status.mutable_progress() = root->report.progress();
  }
}

std::map<std::string_view, double> Dispatcher::breadths() const {
  std::map<std::string_view, double> breadths;
  for (const auto& [id, job] : jobs_) {
    const uint64_t nodes =
        std::max<uint64_t>(1, job->root ? job->root->report.progress().nodes_working() : 0);
    double& breadth = breadths[job->record.user()];
    breadth =
        std::min(1.0, breadth + static_cast<double>(nodes) / std::max<double>(1, roster_.nodes().size()));
  }
  return breadths;
}

void Dispatcher::tell_breadths() {
  const auto current = breadths();
  // Nobody competes with a user who is alone.
  if (current.size() < 2) return;
  for (const auto& [id, job] : jobs_) {
    const double breadth = current.at(job->record.user());
    std::optional<Root>& root = job->root;
    if (!root || !root->report.has_stats() ||
        std::abs(breadth - root->told_breadth) < kBreadthTolerance * breadth)
      continue;
    Request request;
    request.mutable_update_root()->set_job(bytes_of(id));
    request.mutable_update_root()->set_user_breadth(root->told_breadth = breadth);
    request.mutable_update_root()->set_pace(1);
    rpc_.notify(root->node, request);
  }
}

size_t Dispatcher::unfinished_jobs(const std::string& user) const {
  return std::ranges::count_if(jobs_, [&](const auto& entry) { return entry.second->record.user() == user; });
}

}  // namespace lazuli::store
