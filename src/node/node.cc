#include "node/node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/rpc/rpc.h"

namespace lazuli::node {
namespace {

constexpr size_t kEndedRunsKept = 4096;

std::filesystem::path folder(const Settings& settings, const std::string& name) {
  return settings.data_dir.empty() ? std::filesystem::path{} : settings.data_dir / name;
}

}  // namespace

Node::Node(net::Transport& transport, Settings settings, sched::Clock& clock, Workshop& workshop)
    : settings_(std::move(settings)),
      transport_(transport),
      store_(transport, settings_.replicas, settings_.name, *this,
             folder(settings_, "witness/" + settings_.cluster.hex())),
      blocks_(transport, store_, folder(settings_, "blocks")),
      data_(store_, folder(settings_, "data-cache")),
      cores_(settings_.evaluators),
      context_{settings_,
               transport,
               store_,
               members_,
               blocks_,
               data_,
               shelf_,
               vault_,
               partners_,
               keeper_,
               clock,
               cores_,
               workshop,
               disk_room_,
               [this](RunId run) { return room_for(*jobs_.at(run)); },
               std::bind_front(&Node::measure_older, this),
               std::bind_front(&Node::are_older_measured, this),
               std::bind_front(&Node::room_for_copy, this),
               std::bind_front(&Node::tell_of_crash, this)},
      last_crash_(settings_.previous_crash) {}

void Node::on_message(net::Message message, Time now) {
  if (message.channel == net::Channel::kStore) return store_.on_message(message, now);
  if (message.channel == net::Channel::kParts) {
    auto parsed = parse<wire::PartMessage>(message.bytes);
    if (parsed.has_data()) return shelf_.on_message(message.from, parsed.data(), now);
    return partners_.on_message(message.from, std::move(parsed));
  }
  const RunId run = take_run_id(message.bytes);
  if (message.channel == net::Channel::kCode) return blocks_.on_message(message.from, run, message.bytes);
  const auto found = jobs_.find(run);
  if (found == jobs_.end() || found->second->is_over()) return on_unknown_run(run, std::move(message), now);
  Job& job = *found->second;
  if (message.channel == net::Channel::kJobs)
    return job.on_control(message.from, parse<wire::Control>(message.bytes), now);
  job.on_message(std::move(message), now);
}

void Node::on_unknown_run(RunId run, net::Message message, Time now) {
  const bool may_join = !left_.contains(run) && !jobs_.contains(run) && !is_draining_;
  if (message.channel == net::Channel::kJobs) {
    const auto control = parse<wire::Control>(message.bytes);
    if (!control.has_pulse() && (!control.has_report() || control.report().is_last())) return;
    if (may_join && control.has_pulse()) {
      if (std::optional<sched::Roster> roster = JobTree::announced(control.pulse(), members_))
        return join(run, message.from, control, std::move(*roster), now);
      wire::Control reply;
      reply.mutable_report()->set_lacks_spec(true);
      return send_in_run(transport_, message.from, net::Channel::kJobs, run, reply.SerializeAsString());
    }
  } else if (may_join) {
    return strays_.keep(run, std::move(message), now);
  } else if (has_ended_everywhere(run)) {
    // The sender is about to hear of it too, and would only begin repairs.
    return;
  }
  refuse(run, message.from);
}

void Node::refuse(RunId run, const net::Peer& sender) {
  wire::Control reply;
  reply.mutable_gone();
  send_in_run(transport_, sender, net::Channel::kJobs, run, reply.SerializeAsString());
}

bool Node::has_ended_everywhere(RunId run) const {
  const auto found = jobs_.find(run);
  if (found != jobs_.end()) return found->second->has_ended_everywhere();
  return std::find(ended_.rbegin(), ended_.rend(), run) != ended_.rend();
}

void Node::join(RunId run, const net::Peer& parent, const wire::Control& control, sched::Roster roster,
                Time now) {
  const wire::Spec& spec = control.pulse().spec();
  if (!make_way(spec.job(), spec.attempt(), now)) {
    left_.insert(run);
    return;
  }
  Job& job = add(run, Job::join(context_, run, parent, control.pulse(), std::move(roster), now));
  job.on_control(parent, control, now);
  for (net::Message& message : strays_.take(run)) job.on_message(std::move(message), now);
}

bool Node::make_way(const std::string& id, uint64_t attempt, Time now) {
  bool is_latest = true;
  for (const auto& [run, job] : jobs_) {
    if (job->spec().job() != id || job->is_over() || job->is_root()) continue;
    if (job->spec().attempt() < attempt) job->leave(now);
    is_latest = is_latest && job->spec().attempt() <= attempt;
  }
  return is_latest;
}

Job& Node::add(RunId run, std::unique_ptr<Job> job) { return *(jobs_[run] = std::move(job)); }

void Node::on_peer_lost(const net::Peer& peer, Time now) {
  store_.on_peer_lost(peer, now);
  blocks_.on_peer_lost(peer);
  shelf_.on_peer_lost(peer);
  keeper_.on_peer_lost(peer);
  partners_.on_peer_lost(peer);
  strays_.on_peer_lost(peer);
  for (const auto& [run, job] : jobs_) {
    if (!job->is_over()) job->on_peer_lost(peer, now);
  }
}

void Node::on_members(std::span<const net::Peer> /*joined*/, std::span<const net::Peer> /*left*/, Time now) {
  has_joined_ = true;
  members_ = sched::Members(store_.members());
  for (const auto& [id, root] : roots_) root->on_members(store_.members(), now);
}

// A sweep's rows all have the same.
std::shared_ptr<const code::Executable> Node::parse_executable(const std::string& bytes) {
  if (!last_executable_ || bytes != last_executables_bytes_) {
    last_executable_ = std::make_shared<const code::Executable>(code::Executable::parse(bytes));
    last_executables_bytes_ = bytes;
  }
  return last_executable_;
}

void Node::run_root(const store::RootOrder& order, Time now) {
  const Hash id = Hash::from_bytes(order.job());
  spdlog::log(store_.is_in_batch(id) ? spdlog::level::debug : spdlog::level::info,
              "starting job {}, attempt {}", id.hex(), order.attempt());
  make_way(order.job(), order.attempt(), now);
  const RunId run = make_run_id(id, order.attempt(), transport_.self(), now);
  try {
    auto root = std::make_unique<RootJob>(context_, run, order, parse_executable(order.executable()), now);
    roots_[id] = root.get();
    add(run, std::move(root));
    cores_.set_breadth(run, order.user_breadth());
  } catch (const Error& error) {
    spdlog::warn("cannot start job {}: {}", id.hex(), error.what());
    store_.abandon(id, error.what());
  }
}

void Node::stop_root(const Hash& job, bool /*has_ended*/, Time now) {
  const auto found = roots_.find(job);
  if (found == roots_.end()) return;
  found->second->cancel(now);
  roots_.erase(found);
}

void Node::on_limit(const Hash& job, const std::string& message, Time now) {
  if (const auto found = roots_.find(job); found != roots_.end()) found->second->on_limit(message, now);
}

void Node::on_snapshot_wanted(const Hash& job) {
  if (const auto found = roots_.find(job); found != roots_.end()) found->second->on_snapshot_wanted();
}

void Node::on_trace_wanted(const Hash& job, Time /*now*/) {
  if (const auto found = roots_.find(job); found != roots_.end()) found->second->on_trace_wanted();
}

store::NodeUse Node::use() const {
  store::NodeUse use{.threads = settings_.evaluators,
                     .busy = busy_in_ended_jobs_,
                     .memory_limit_bytes = settings_.memory_limit_bytes,
                     .resident_bytes = settings_.resident_bytes ? settings_.resident_bytes() : 0,
                     .crash = last_crash_,
                     .kills_at_start = settings_.kills_at_start,
                     .is_preemptible = settings_.is_preemptible,
                     .has_snapshots_folder = vault_.is_shared(),
                     .disk_bytes = settings_.disk_bytes,
                     .tenants = tenants()};
  for (const auto& [run, job] : jobs_) {
    use.busy += job->busy_time();
    use.live_bytes += job->used_bytes();
  }
  return use;
}

void Node::on_user_breadth(const Hash& job, double breadth) {
  if (const auto found = roots_.find(job); found != roots_.end())
    cores_.set_breadth(found->second->run_id(), breadth);
}

void Node::on_node_freed(const Hash& job, const net::Peer& node, Time now) {
  if (const auto found = roots_.find(job); found != roots_.end()) found->second->on_node_freed(node, now);
}

void Node::on_result_room(const Hash& job, Time now) {
  if (const auto found = roots_.find(job); found != roots_.end()) found->second->on_result_room(now);
}

Time Node::step(Time now) {
  now = context_.clock.read(now);
  vault_.poll(now);
  spare_vault_.poll(now);
  store_.step(now);
  context_.workshop.poll();
  Time next = std::min(shelf_.step(now), strays_.step(now));
  for (const auto& [run, job] : jobs_) next = std::min(next, job->serve(now));
  next = std::min({next, cores_.step(now), sweeper_.step(now), spare_sweeper_.step(now)});
  next = std::min(next, store_.step(now));
  remove_finished_jobs(now);
  next = std::min(next, disk_room_.step(now));
  if (is_draining_ && !does_a_job_owe_snapshot()) hand_over_.begin(keeper_.tended_jobs());
  next = std::min({next, vault_.next_poll(now), spare_vault_.next_poll(now)});
  const bool is_any_due =
      std::ranges::any_of(jobs_, [](const auto& entry) { return entry.second->is_due(); });
  return is_any_due || shelf_.is_due() ? now : std::max(next, now);
}

// Its state tells of the latest crash, in case this message is lost.
void Node::tell_of_crash(const store::Crash& crash) {
  if (!crash.has_kills()) last_crash_ = crash;
  store::Request request;
  request.mutable_report()->set_job(crash.job());
  *request.mutable_report()->mutable_crash() = crash;
  store::Executor executor;
  store::Rpc rpc(transport_, executor);
  for (const net::Address& replica : settings_.replicas) rpc.notify(net::Peer::any_at(replica), request);
}

void Node::remove_finished_jobs(Time now) {
  for (const auto& [run, job] : jobs_) {
    if (job->is_over()) note_use_of_disk(*job, now);
  }
  std::erase_if(jobs_, [&](const auto& entry) {
    const auto& [run, job] = entry;
    if (!job->is_over()) return false;
    std::erase_if(roots_, [&](const auto& root) { return root.second == entry.second.get(); });
    busy_in_ended_jobs_ += job->busy_time();
    left_.insert(run);
    if (job->has_ended_everywhere()) ended_.push_back(run);
    return true;
  });
  for (; ended_.size() > kEndedRunsKept; ended_.pop_front()) left_.erase(ended_.front());
}

void Node::drain(Time now) {
  is_draining_ = true;
  store_.leave();
  keeper_.drain();
  for (const auto& [run, job] : jobs_) job->drain(now);
}

bool Node::does_a_job_owe_snapshot() const {
  return std::ranges::any_of(jobs_, [](const auto& entry) { return entry.second->owes_snapshot(); });
}

bool Node::owes_snapshot() const {
  return does_a_job_owe_snapshot() || (is_draining_ && !hand_over_.is_done());
}

bool Node::is_drained() const {
  return !store_.saving() &&
         std::ranges::all_of(jobs_, [](const auto& entry) { return entry.second->is_idle(); });
}

void Node::stop(Time now) {
  for (const auto& [id, root] : std::exchange(roots_, {})) {
    root->cancel(now);
    store_.abandon(id);
  }
  for (const auto& [run, job] : jobs_) job->leave(now);
}

}  // namespace lazuli::node
