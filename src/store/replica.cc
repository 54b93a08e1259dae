#include "store/replica.h"

#include <algorithm>

#include "store/chunks.h"

namespace lazuli::store {
namespace {

constexpr size_t kMaxRequestsForEachUser = 2048;

bool is_for_users(Request::BodyCase body) { return body < Request::kAddUser || body > Request::kMeet; }
bool is_for_replicas(Request::BodyCase body) { return body >= Request::kWrite; }

}  // namespace

Replica::Replica(net::Transport& transport, const ReplicaSettings& settings, Disk& disk, Compiler& compiler)
    : disk_(disk),
      compiler_(compiler),
      cluster_(settings.cluster),
      on_set_aside_(settings.on_set_aside),
      random_(transport.self().incarnation.low),
      clock_{executor_, settings.unix_offset},
      rpc_(transport, executor_),
      peers_(transport, settings.replicas),
      ledger_(disk, settings.cluster, executor_, random_, settings.broken,
              [this](const Record& record) {
                dispatcher_.on_stored(record);
                feeder_.on_stored(record);
                allowances_.on_stored(record);
                shares_.on_stored();
                index_.on_stored();
                snapshots_.on_stored(record);
              }),
      vetting_(
          rpc_, peers_, ledger_, random_,
          settings.fresh_now ? settings.fresh_now : [this] { return executor_.now(); },
          settings.has_stood_still),
      kinship_(executor_, peers_, vetting_, ledger_, settings.cluster),
      epochs_(
          rpc_, peers_, vetting_, ledger_, random_, [this] { return clock_.unix_ms(); },
          [this] {
            merger_.hurry();
            roster_.tell_peers();
          }),
      loss_alarm_(rpc_, peers_, ledger_),
      merger_(rpc_, peers_, vetting_, ledger_, epochs_, loss_alarm_, settings.broken,
              [this](const Record& record) { dispatcher_.on_left_out(record); }),
      quorum_(rpc_, peers_, vetting_, ledger_, merger_, settings.broken),
      roster_(rpc_, peers_, ledger_),
      shares_(executor_, ledger_, merger_, quorum_, allowances_),
      code_(rpc_, peers_, quorum_, compiler),
      dispatcher_(rpc_, peers_, ledger_, merger_, quorum_, roster_, code_, feeder_, clock_),
      modules_(ledger_, merger_, quorum_, compiler),
      pushes_(ledger_, quorum_, {quorum_, executor_, random_}, code_, modules_, clock_),
      users_(executor_, random_, ledger_, merger_, quorum_, dispatcher_, pushes_, data_, allowances_),
      submissions_(rpc_, peers_, ledger_, merger_, quorum_, {quorum_, executor_, random_}, code_, dispatcher_,
                   modules_, shares_, data_, clock_),
      jobs_(ledger_, merger_, quorum_, dispatcher_, shares_, witnesses_, index_) {}

void Replica::on_message(net::Message message, Time now) {
  executor_.set_now(now);
  watch_clock();
  if (message.channel != net::Channel::kStore) throw Error("a replica speaks only the store's protocol");
  if (message.identity.is_member() && peers_.heard_from(message.from)) {
    merger_.hurry();
    roster_.tell_peers();
  }
  if (std::optional<Incoming> incoming = rpc_.on_message(message)) {
    executor_.spawn(handle(std::move(*incoming)));
  }
  // Answering now keeps requests in their order with losses, and a long batch from piling up.
  executor_.run(now);
}

void Replica::on_peer_lost(const net::Peer& peer, Time now) {
  executor_.set_now(now);
  peers_.on_peer_lost(peer);
  roster_.remove(peer);
  dispatcher_.on_peer_lost(peer);
  code_.on_peer_lost(peer);
  rpc_.on_peer_lost(peer);
}

Time Replica::step(Time now) {
  executor_.set_now(now);
  watch_clock();
  disk_.poll(now);
  compiler_.poll(now);
  const Time next = executor_.run(now);
  kinship_.require_own_folder();
  if (ledger_.is_abandoned()) on_set_aside_();
  return std::min({next, disk_.next_poll(), compiler_.next_poll()});
}

void Replica::retire() {
  executor_.after({}, [this] { executor_.spawn(hand_over()); });
}

Task<> Replica::hand_over() {
  co_await merger_.hand_over();
  has_retired_ = true;
}

void Replica::watch_clock() {
  const uint64_t life = ledger_.life();
  vetting_.watch_clock();
  if (ledger_.life() == life) return;
  epochs_.hurry();
  merger_.hurry();
}

Task<> Replica::handle(Incoming incoming) {
  const net::Identity& identity = incoming.identity;
  const Request::BodyCase body = incoming.request.body_case();
  size_t& in_hand = ++user_requests_[identity.user];
  Reply reply;
  std::optional<size_t> peer;
  try {
    if (!identity.is_member() && in_hand > kMaxRequestsForEachUser) unavailable("too many requests at once");
    if (is_for_users(body)) {
      reply = co_await answer_user(incoming.from, identity, incoming.request);
    } else if (identity.is_member()) {
      if (is_for_replicas(body)) peer = vetting_.admit(incoming.from, incoming.request);
      reply = co_await answer_member(incoming.from, incoming.request);
    } else {
      refuse("that needs the cluster key");
    }
  } catch (const StoreError& error) {
    reply = failure_reply(error.kind(), error.what());
  } catch (const Error& error) {
    reply = failure_reply(StoreError::Kind::kRefused, error.what());
  }
  --in_hand;
  ++counters_.requests;
  if (failed(reply) && (body == Request::kPrepare || body == Request::kCommit)) ++counters_.refusals;
  if (peer && incoming.request.has_greeting()) *reply.mutable_greeting() = vetting_.greeting_for(*peer);
  rpc_.reply(incoming, reply);
}

Task<Reply> Replica::answer_user(const net::Peer& from, const net::Identity& identity, Request& request) {
  merger_.require_serving();
  users_.screen(identity);
  if (request.has_prepare() || request.has_commit() || request.has_push() || request.has_discard_upload() ||
      request.data().has_put())
    users_.charge(identity, request);
  if (request.has_ping()) co_return Reply();
  co_await users_.admit(identity);
  switch (request.body_case()) {
    case Request::kPrepare:
      co_return co_await submissions_.prepare({identity.user, from}, *request.mutable_prepare());
    case Request::kResolve:
      co_return co_await modules_.supply(*request.mutable_resolve()->mutable_program(),
                                         request.resolve().lock());
    case Request::kLookUp:
      co_return co_await modules_.look_up(acting_user(identity, request.look_up().user()), request.look_up());
    case Request::kPutInput:
      co_await submissions_.put_input(identity, *request.mutable_put_input());
      break;
    case Request::kCommit:
      co_return co_await commit(identity, request.commit());
    case Request::kFinishCommit:
      co_return co_await submissions_.finish_commit(identity,
                                                    Hash::from_bytes(request.finish_commit().job()));
    case Request::kReadClocks:
      co_return co_await jobs_.read_clocks(request.read_clocks());
    case Request::kSweepUploads:
      co_await submissions_.sweep_uploads(identity,
                                          std::chrono::milliseconds(request.sweep_uploads().least_age_ms()));
      co_await data_.sweep(identity);
      break;
    case Request::kDiscardUpload:
      co_await submissions_.discard_upload(identity, request.discard_upload().name());
      break;
    case Request::kGetStatus:
      co_return co_await jobs_.status(identity, request.get_status());
    case Request::kGetRows:
      co_return co_await jobs_.rows(identity, request.get_rows());
    case Request::kGetResult:
      co_return co_await jobs_.result_chunk(identity, request.get_result());
    case Request::kGetOutput:
      co_return co_await jobs_.output(identity, request.get_output());
    case Request::kGetJob:
      co_return co_await jobs_.submitted(identity, Hash::from_bytes(request.get_job().job()));
    case Request::kGetModule:
      co_return co_await modules_.get(request.get_module().module(), request.get_module().version());
    case Request::kListJobs:
      co_return co_await jobs_.list(identity, request.list_jobs());
    case Request::kGetUsage:
      co_return co_await usage_.answer(identity, request.get_usage());
    case Request::kListNodes:
      co_return list_nodes();
    case Request::kCancel:
      co_return co_await jobs_.cancel(identity, Hash::from_bytes(request.cancel().job()));
    case Request::kHold:
      co_return co_await jobs_.hold(identity, request.hold(), random_());
    case Request::kGetTrace:
      co_return co_await jobs_.trace(identity, request.get_trace());
    case Request::kRemove: {
      const std::optional<JobRecord> job = co_await jobs_.remove(identity, request.remove());
      if (!job) co_return reply_to_go_on();
      for (const DataVersion& data : job->data()) co_await succeeds(data_.release(data));
      if (job->user().empty()) co_await succeeds(data_.release_all());
      break;
    }
    case Request::kPush:
      co_await shares_.require_room(identity.user);
      (co_await quorum_.read({})).require_room();
      co_return co_await pushes_.push(identity, {acting_user(identity, request.push().user()), from},
                                      request.push());
    case Request::kData:
      co_return co_await answer_about_data(identity, request.data());
    case Request::kListModules:
      co_return co_await modules_.list(request.list_modules().name());
    default:
      refuse("the replica does not know that request");
  }
  co_return Reply();
}

Task<Reply> Replica::commit(const net::Identity& identity, const Commit& request) {
  check_limits(request);
  const std::string user = acting_user(identity, request.user());
  SnapshotService::Slots bequest;
  if (!request.resumes().empty()) bequest = co_await snapshots_.bequest_for(user, request);
  const Reply reply = co_await submissions_.commit(identity, request);
  if (reply.more()) co_return reply;
  try {
    if (!bequest.empty() && !co_await snapshots_.bequeath(std::move(bequest), job_id(user, request)))
      co_return reply_to_go_on();
  } catch (const StoreError& error) {
    throw StoreError(StoreError::Kind::kUnknown, error.what());
  }
  ++counters_.submissions;
  co_return reply;
}

Reply Replica::list_nodes() const {
  Reply reply;
  for (const auto& [node, state] : roster_.nodes()) {
    NodeState& listed = *reply.add_nodes() = state;
    listed.clear_crash();  // It names a job, which may be another user's.
    if (roster_.is_unreachable(node)) listed.set_unreachable_at(node.address.str());
  }
  for (const size_t peer : peers_.others()) {
    if (!peers_.up(peer)) reply.add_data(peers_.peer(peer).address.str());
  }
  reply.set_results_may_be_lost(loss_alarm_.is_raised());
  return reply;
}

// After a restore, the store may never have heard of one.
Reply Replica::find_gone_data(const Keys& folders) {
  Reply reply;
  for (const std::string& bytes : folders.keys()) {
    const Hash folder = Hash::from_bytes(bytes);
    if (ledger_.has(Kind::kTombstone, folder) ||
        (merger_.merged() && !ledger_.has(Kind::kUpload, folder) && !ledger_.has(Kind::kDecision, folder) &&
         !ledger_.has(Kind::kJob, folder)))
      reply.add_data(bytes);
  }
  return reply;
}

Task<Reply> Replica::answer_about_data(const net::Identity& identity, const DataRequest& request) {
  if (request.has_put()) co_await shares_.require_room(identity.user);
  if (request.has_copy()) {
    Reply chunk = co_await jobs_.result_chunk(identity, request.copy().chunk());
    PutChunk put;
    put.set_folder(request.copy().nonce());
    put.set_data(expand_chunk(std::move(*chunk.mutable_data(0)), request.copy().plain_bytes()));
    chunk.set_data(0, bytes_of(Hash::of(put.data())));
    co_await submissions_.put_input(identity, put);
    co_return chunk;
  }
  co_return co_await data_.answer(identity, request);
}

void Replica::require_own_epoch(const net::Peer& from, const Request& request) {
  // Two fresh folders order roots before they have an epoch: see Note [Epochs].
  if (request.root_epoch() == 0 || request.root_epoch() == ledger_.epoch().id()) return;
  // It may be this replica that is astray, and a refusal makes a node drop its third copy.
  merger_.require_serving();
  if (!ledger_.is_live() || (request.has_witness() && !merger_.standing().merged())) throw_uncertain();
  if (request.has_report()) {
    Request stop;
    stop.set_root_epoch(request.root_epoch());
    stop.mutable_stop_root()->set_job(request.report().job());
    stop.mutable_stop_root()->set_attempt(request.report().attempt());
    rpc_.notify(from, stop);
  }
  refuse("the job began before the store was restored");
}

Task<Reply> Replica::answer_member(const net::Peer& from, Request& request) {
  require_own_epoch(from, request);
  Reply reply;
  switch (request.body_case()) {
    case Request::kJoin:
      roster_.join(from, request.join());
      break;
    case Request::kNodeState:
      roster_.update(from, request.node_state());
      break;
    case Request::kLeave:
      roster_.remove(from);
      break;
    case Request::kReport:
      // Another history may have ended the job, and the dispatcher would stop its root.
      if (!ledger_.is_bare() && !epochs_.is_outdated()) dispatcher_.on_report(from, request.report());
      break;
    case Request::kBatchReport:
      if (!ledger_.is_bare() && !epochs_.is_outdated())
        reply = dispatcher_.on_batch_report(from, request.batch_report());
      break;
    case Request::kProbeRoot:
      co_return co_await dispatcher_.witness(request.probe_root());
    case Request::kMembers:
      roster_.on_members(from, request.members());
      break;
    case Request::kShare:
      code_.accept(std::move(*request.mutable_share()));
      break;
    case Request::kWrite:
      co_return co_await quorum_.answer_write(*request.mutable_write());
    case Request::kConfirm:
      *reply.mutable_standing() = merger_.standing_for({});
      break;
    case Request::kHandOver:
      if (const std::optional<size_t> peer = peers_.index_of(from.address)) co_await merger_.inherit(*peer);
      break;
    case Request::kRead:
      reply = quorum_.answer_read(request.read());
      reply.mutable_standing()->set_unix_ms(clock_.unix_ms());
      break;
    case Request::kMerge:
      reply = merger_.answer_merge(peers_.index_of(from.address), request.merge());
      reply.mutable_standing()->set_unix_ms(clock_.unix_ms());
      break;
    case Request::kMeet:
      *reply.mutable_meeting() = epochs_.introduction();
      break;
    case Request::kRecognise:
      co_return kinship_.answer(request.recognise());
    case Request::kLossAlarm:
      loss_alarm_.advance_to(request.loss_alarm());
      *reply.mutable_note() = ledger_.note();
      break;
    case Request::kListUnfinished:
      co_return submissions_.list_unfinished(request.list_unfinished().name());
    case Request::kCopy:
      co_return merger_.answer_copy(request.copy());
    default:
      co_return co_await answer_when_serving(request);
  }
  co_return reply;
}

Task<Reply> Replica::answer_backup(const BackUp& request) {
  if (!ledger_.is_live()) throw_uncertain();
  Reply reply;
  if (request.has_copy()) {
    reply = merger_.answer_copy(request.copy());
  } else {
    // Only its peers can tell it that it has gone back.
    co_await quorum_.read({});
    Cursor cursor;
    *cursor.mutable_merged() = request.after();
    cursor.set_has_gaps(true);
    reply = ledger_.log_after(cursor);
    reply.mutable_standing()->set_merged(merger_.has_forgotten_nothing());
    reply.add_data(bytes_of(cluster_));
  }
  *reply.mutable_epoch() = ledger_.epoch();
  co_return reply;
}

Task<Reply> Replica::answer_when_serving(Request& request) {
  merger_.require_serving();
  Reply reply;
  switch (request.body_case()) {
    case Request::kAddUser:
      co_return co_await users_.set_user(request.add_user(), false);
    case Request::kRevokeUser:
      co_return co_await users_.set_user(request.revoke_user(), true);
    case Request::kSetAllowance:
      co_return co_await users_.set_allowance(request.set_allowance());
    case Request::kListUsers:
      co_return co_await users_.list();
    case Request::kAcceptLoss:
      co_await loss_alarm_.accept();
      break;
    case Request::kBackUp:
      co_return co_await answer_backup(request.back_up());
    case Request::kGetInput:
      co_return co_await jobs_.input_chunk(request.get_input());
    case Request::kGetBlocks:
      co_return co_await code_.answer_blocks(request.get_blocks());
    case Request::kPutResult:
      co_await jobs_.put_result(*request.mutable_put_result());
      break;
    case Request::kSave:
      reply = co_await jobs_.save(request.save());
      ++counters_.outcomes;
      break;
    case Request::kSaveRows:
      co_await jobs_.save_rows(request.save_rows());
      counters_.outcomes += request.save_rows().saves_size();
      break;
    case Request::kSnapshot:
      co_return co_await snapshots_.answer(request.snapshot());
    case Request::kFindGoneData:
      co_return find_gone_data(request.find_gone_data());
    case Request::kWitness:
      co_return co_await witnesses_.hear(request.witness());
    case Request::kPutRemains:
      co_await jobs_.put_remains(request.put_remains());
      break;
    default:
      refuse("the replica does not know that request");
  }
  co_return reply;
}

ReplicaCounters Replica::counters() const {
  ReplicaCounters counters = counters_;
  counters.serving = merger_.serving();
  counters.merged = merger_.merged();
  counters.nearly_full = ledger_.nearly_full();
  counters.results_may_be_lost = loss_alarm_.is_raised();
  counters.peers_up = std::ranges::count_if(peers_.others(), [this](size_t peer) { return peers_.up(peer); });
  counters.nodes = roster_.nodes().size();
  counters.unfinished_jobs = dispatcher_.unfinished_jobs();
  counters.assignments = dispatcher_.assignments();
  counters.compilations = code_.compilations();
  counters.copied_records = merger_.copied_records();
  counters.damaged_records = ledger_.damage_count();
  counters.free_bytes = ledger_.free_bytes();
  counters.bytes_by_user = shares_.bytes_by_user();
  return counters;
}

}  // namespace lazuli::store
