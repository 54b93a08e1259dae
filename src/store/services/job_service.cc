#include "store/services/job_service.h"

#include "store/chunks.h"
#include "store/services/mending.h"
#include "store/services/remains.h"

namespace lazuli::store {
namespace {

constexpr Duration kLinger = 250ms;

[[noreturn]] void no_such_job(const Hash& id) { reject("{}", no_such_job_message(id.hex())); }

[[noreturn]] void deleted_job(const Hash& id) { reject("{}", deleted_job_message(id)); }

// See Note [Announcing].
Task<bool> is_announced_at_majority(Quorum& quorum, Hash id) {
  const View view = co_await quorum.read_summaries({announcement(id).key()});
  co_return view.held.size() - std::ranges::count(view.held, 0U, &std::vector<Record>::size) >= kMajority;
}

// A row of a held sweep may have been released.
void show_hold(bool is_held, JobStatus& status) {
  if (!is_held && status.state() == HELD) status.set_state(QUEUED);
  if (!is_held || status.rows().running() > 0) return;
  status.set_state(HELD);
  status.clear_root();
  status.clear_progress();
}

}  // namespace

bool JobService::may_show(const View& view, const JobRecord& job) const {
  return view.has_every_removal(job.witnesses()) || quorum_.broken() == Rule::kShowWhenCertain;
}

Task<JobView> JobService::read_for(const net::Identity& identity, Hash id, bool followed) {
  JobView seen = co_await read_job(quorum_, id);
  if (!seen.job && !seen.deleted) seen.view.require_certain();
  // A tombstone of release 0.3.0 or before names no user.
  const JobRecord remains =
      seen.view.get<JobRecord>(Kind::kTombstone, submission_of(id)).value_or(JobRecord());
  if (!remains.user().empty() && !may_see(identity, remains)) no_such_job(id);
  if (seen.job && !may_see(identity, *seen.job)) no_such_job(id);
  if (seen.job && !followed && !may_show(seen.view, *seen.job)) throw_uncertain();
  co_return seen;
}

Task<JobView> JobService::look_up(const net::Identity& identity, Hash id, bool followed) {
  JobView seen = co_await read_for(identity, id, followed);
  co_await write_back(quorum_, id, seen);
  if (seen.job && !may_see(identity, *seen.job)) no_such_job(id);
  if (seen.deleted) deleted_job(id);
  if (!seen.job) no_such_job(id);
  co_return seen;
}

Task<> JobService::renew_if_lost(Hash id, const JobView& seen, bool& is_stale) {
  if (!co_await has_lost_chunks(quorum_, seen.outcome.value().result())) co_return;
  is_stale = true;
  co_await take_back_lost_result(quorum_, id, seen);
}

Task<JobView> JobService::look_up_whole(const net::Identity& identity, Hash id, bool followed) {
  JobView seen = co_await look_up(identity, id, followed);
  const auto is_here = [&](const std::string& hash) {
    return ledger_.summary(key_of(Kind::kChunk, id, hash)).has_value();
  };
  if (!seen.outcome || std::ranges::all_of(all_chunks(seen.outcome->result()), is_here)) co_return seen;
  bool is_stale = false;
  co_await succeeds(renew_if_lost(id, seen, is_stale));
  if (is_stale) seen = co_await look_up(identity, id, followed);
  co_return seen;
}

JobStatus JobService::status_of(const Hash& id, const JobRecord& job, const std::optional<Lease>& lease,
                                const std::optional<Outcome>& outcome) const {
  JobStatus status;
  status.set_id(bytes_of(id));
  status.set_user(job.user());
  status.set_submitted_unix_ms(job.submitted_unix_ms());
  if (job.aged_from_unix_ms() != 0)
    status.set_aged_from_unix_ms(std::max(job.submitted_unix_ms(), job.aged_from_unix_ms()));
  status.set_key(job.key());
  status.set_label(job.label());
  status.set_priority(job.limits().priority());
  status.set_resumes(job.resumes());
  status.set_main_file(job.main_file());
  *status.mutable_arguments() = job.arguments();
  status.set_input_bytes(job.input().size_bytes());
  *status.mutable_pinned() = job.pinned();
  *status.mutable_data() = job.data();
  *status.mutable_feeds() = job.feeds();
  if (outcome) {
    status.set_state(state_of(outcome->kind()));
    status.set_root(outcome->root());
    status.set_error(outcome->error());
    status.set_cluster_failure(outcome->kind() == Outcome::CLUSTER_FAILURE);
    status.set_result_bytes(outcome->result().size_bytes());
    status.set_files(outcome->result().written().list_size());
    status.set_file_bytes(file_bytes_of(outcome->result()));
    *status.mutable_stats() = outcome->stats();
  } else if (lease) {
    status.set_state(RUNNING);
    status.set_root(lease->node_name());
    *status.mutable_stats() = stats_of(*lease);
  }
  if (outcome && outcome->kind() != Outcome::SAVED) {
    const auto bytes_in = [&](const std::string& key) {
      return ledger_.summary(key).value_or(Record()).rank();
    };
    status.mutable_progress()->set_result_bytes(
        std::max(bytes_in(key_of(Kind::kPreview, id)), bytes_in(key_of(Kind::kPrinted, id))));
  }
  if (is_sweep(id)) add_tally(id, status);
  if (!is_finished(status.state())) dispatcher_.describe(id, status);
  if (!is_finished(status.state())) show_hold(is_held(id), status);
  status.mutable_stats()->set_compile_seconds(job.compile_seconds());
  return status;
}

Task<Reply> JobService::report(Hash id, const JobView& seen, bool waiting) {
  if (is_sweep(id)) co_return co_await report_sweep(id, seen, waiting);
  const JobRecord job = co_await own_record(quorum_, id, seen.job.value());
  // Either answer denies that there is a saved result, except to a client that will ask again anyway.
  if (seen.outcome ? seen.outcome->kind() < Outcome::PROGRAM_FAILURE : !waiting) {
    seen.view.require_certain(job.witnesses());
  }
  Reply reply;
  *reply.add_jobs() = status_of(id, job, seen.lease, seen.outcome);
  if (!seen.outcome) show_hold(means_held(seen.hold_rank), *reply.mutable_jobs(0));
  if (seen.outcome) *reply.mutable_result() = seen.outcome->result();
  const Record* printed = seen.view.find(Kind::kPrinted, id);
  if (printed != nullptr && seen.outcome && seen.outcome->kind() != Outcome::SAVED) {
    Progress& progress = *reply.mutable_jobs(0)->mutable_progress();
    progress.set_result_bytes(std::max(progress.result_bytes(), printed->rank()));
  }
  co_return reply;
}

Task<Reply> JobService::status(const net::Identity& identity, const GetStatus& request) {
  const Hash id = Hash::from_bytes(request.job());
  if (is_sweep(id)) {
    const JobIndex::Entry* known =
        request.linger() && co_await succeeds(index_.update()) ? index_.find(id) : nullptr;
    if (known != nullptr && !known->final_state()) co_await dispatcher_.await_end(id, kLinger);
    co_return co_await report(id, co_await look_up(identity, id, request.followed()), request.linger());
  }
  // The job may have ended without this replica having room to note it.
  if (request.linger() && ledger_.room() == Room::kLast) {
    const JobView seen = co_await look_up_whole(identity, id, request.followed());
    if (seen.outcome) co_return co_await report(id, seen, true);
  }
  if (request.linger()) co_await dispatcher_.await_end(id, kLinger);
  const JobView seen = co_await look_up_whole(identity, id, request.followed());
  Reply reply = co_await report(id, seen, request.linger());
  if (seen.outcome && seen.outcome->kind() != Outcome::SAVED && seen.lease &&
      !ledger_.has(Kind::kPreview, id) && dispatcher_.lists_node_of(*seen.lease)) {
    const uint64_t bytes = co_await bytes_on_their_way(id, *seen.lease);
    Progress& progress = *reply.mutable_jobs(0)->mutable_progress();
    progress.set_result_bytes(std::max(progress.result_bytes(), bytes));
  }
  co_return reply;
}

// A root stores its output only after the outcome.
Task<uint64_t> JobService::bytes_on_their_way(Hash id, Lease lease) {
  Request peek;
  peek.mutable_peek_output()->set_job(bytes_of(id));
  const Reply reply = co_await dispatcher_.ask_root(lease, peek);
  if (reply.running()) co_return reply.result().size_bytes();
  const View view = co_await quorum_.read({key_of(Kind::kPrinted, id)});
  const Record* printed = view.find(Kind::kPrinted, id);
  co_return printed == nullptr ? 0 : printed->rank();
}

Task<JobRecord> JobService::fetch_job(const net::Identity& identity, Hash id) {
  std::optional<JobRecord> job = co_await fetch_record(quorum_, id);
  if (!job || !may_see(identity, *job)) no_such_job(id);
  co_return std::move(*job);
}

Task<std::optional<std::string>> JobService::find_chunk(const Manifest& manifest, uint64_t index) {
  const auto chunks = static_cast<uint64_t>(manifest.chunks_size());
  if (index >= chunks) co_return index == chunks ? manifest.tail() : std::string();
  const Hash folder = Hash::from_bytes(manifest.folder());
  std::optional<Record> chunk =
      co_await quorum_.fetch(key_of(Kind::kChunk, folder, manifest.chunks(static_cast<int>(index))));
  if (!chunk) co_return std::nullopt;
  co_return expand_chunk(std::move(*chunk->mutable_value()),
                         plain_bytes_of(manifest, static_cast<int>(index)));
}

Task<Reply> JobService::chunk_of(const Manifest& manifest, uint64_t index) {
  std::optional<std::string> chunk = co_await find_chunk(manifest, index);
  if (!chunk) reject("the job's data is no longer in the store");
  Reply reply;
  reply.add_data(std::move(*chunk));
  co_return reply;
}

Task<Reply> JobService::input_chunk(const GetChunk& request) {
  const JobRecord job = co_await fetch_job({}, Hash::from_bytes(request.job()));
  co_return co_await chunk_of(job.input(), request.index());
}

Task<> JobService::put_result(PutChunk& request) {
  const Hash id = Hash::from_bytes(request.folder());
  // Without the job's record, this replica knows of no user to charge.
  if (!ledger_.has(Kind::kJob, submission_of(id)) && !ledger_.has_ended(id) &&
      co_await fetch_record(quorum_, id))
    unavailable("{}", kLagMessage);
  const std::optional<Outcome> failure = co_await shares_.excess_of(id);
  if (!failure) {
    std::vector<Record> records;
    records.push_back(chunk_record(id, std::move(*request.mutable_data())));
    if (request.plain_bytes() > 0)
      records.push_back(place_record(records.front(), request.index(), request.plain_bytes()));
    const Record summary = summary_of(records.front());
    co_await quorum_.write(std::move(records));
    co_return shares_.on_written(summary);
  }
  co_await settle(quorum_, id, *failure);
  refuse("{}", failure->error());
}

Task<Reply> JobService::save(const Save& request) {
  if (co_await has_lost_chunks(quorum_, request.outcome().result()))
    reject("a part of the result has been lost");
  const Hash id = Hash::from_bytes(request.job());
  if (is_sweep(id)) refuse("only its rows end a sweep");
  if (is_row(id)) co_await require_room_for_rows(id);
  std::optional<Outcome> failure;
  const Manifest& result = request.outcome().result();
  if (!result.chunks().empty() || result.has_written())
    failure = co_await shares_.excess_over_quota(id, result.ByteSizeLong());
  if (failure) *failure->mutable_stats() = request.outcome().stats();
  co_await settle(quorum_, id, failure.value_or(request.outcome()), request.attempt());
  co_return co_await witnesses_.copy_of(id);
}

Task<> JobService::put_remains(const Attempt& remains) {
  const Hash id = Hash::from_bytes(remains.job());
  std::vector<Record> records;
  if (const Manifest& output = remains.output(); output.size_bytes() > 0)
    records = preview_records(key_of(Kind::kPreview, id), output);
  if (!remains.trace().empty() && shares_.has_room_for_timeline(id, remains.trace().size()))
    records.push_back(make_record(key_of(Kind::kTrace, id), remains.attempt(), remains.trace()));
  if (!records.empty()) co_await quorum_.write(std::move(records));
}

Task<Reply> JobService::result_chunk(const net::Identity& identity, const GetChunk& request) {
  const Hash id = Hash::from_bytes(request.job());
  // The outcome of a large result is large too, so each chunk reads only the tombstone from a majority.
  const JobRecord job = co_await fetch_job(identity, id);
  const View view = co_await quorum_.read({tombstone_key(id)});
  if (!view.records.empty()) deleted_job(id);
  if (!request.followed() && !may_show(view, job)) throw_uncertain();
  if (request.of_input()) co_return co_await chunk_of(job.input(), request.index());
  const std::string key = key_of(Kind::kChunk, id, Hash::from_bytes(request.hash()).view());
  if (std::optional<Record> chunk = co_await quorum_.fetch(key)) {
    Reply reply;
    reply.add_data(std::move(*chunk->mutable_value()));
    co_return reply;
  }
  const std::optional<Outcome> outcome = (co_await look_up(identity, id, request.followed())).outcome;
  if (!outcome || outcome->kind() != Outcome::SAVED) unavailable("the job's result cannot be reached");
  reject("the job's data is no longer in the store");
}

// A root answers for its job until it has stored what remains of it, so it is asked before that is read.
Task<Reply> JobService::unsaved_output(const JobView& seen, const GetOutput& request) {
  const Hash id = Hash::from_bytes(request.job());
  const std::string key = key_of(Kind::kPreview, id);
  Reply stored;
  const auto suffices = [&](const std::optional<Record>& preview) {
    if (!preview || preview->rank() <= request.offset()) return false;
    *stored.mutable_result() = decode<Manifest>(preview->value());
    return true;
  };
  if (suffices(ledger_.get(gathered_key(id)))) co_return stored;
  if (seen.lease && !ledger_.summary(key)) {
    Request peek;
    *peek.mutable_peek_output() = request;
    Reply reply = co_await dispatcher_.ask_root(*seen.lease, peek);
    if (reply.running()) co_return reply;
  }
  if (!seen.outcome) co_return stored;
  if (suffices(co_await quorum_.fetch(key))) co_return stored;
  const View gathered = co_await quorum_.read({gathered_key(id)});
  if (!gathered.records.empty() && suffices(gathered.records.begin()->second)) co_return stored;
  // More may have come since the outcome, or there may have been no room then.
  *stored.mutable_result() = co_await gather_output(quorum_, id);
  co_return stored;
}

Task<Reply> JobService::output(const net::Identity& identity, const GetOutput& request) {
  const Hash id = Hash::from_bytes(request.job());
  const JobView seen = co_await look_up_whole(identity, id, request.followed());
  Reply reply = co_await report(id, seen, true);
  Reply source;
  if (reply.jobs(0).state() == SAVED) {
    source.mutable_result()->Swap(reply.mutable_result());
  } else {
    source = co_await unsaved_output(seen, request);
  }
  const Manifest& manifest = source.result();
  const uint64_t offset = request.offset();
  const uint64_t chunked_bytes = manifest.size_bytes() - manifest.tail().size();
  if (offset >= manifest.size_bytes()) co_return reply;
  if (offset >= chunked_bytes) {
    reply.add_data(manifest.tail().substr(offset - chunked_bytes));
  } else if (const std::optional<std::string> chunk = co_await find_chunk(manifest, offset / kChunkBytes)) {
    reply.add_data(chunk->substr(offset % kChunkBytes));
  } else if (reply.jobs(0).state() == SAVED) {
    reject("the job's data is no longer in the store");
  } else {
    reply.set_more(source.running());
  }
  co_return reply;
}

Task<Reply> JobService::submitted(const net::Identity& identity, Hash id) {
  Reply reply;
  *reply.mutable_job() = co_await own_record(quorum_, id, (co_await look_up(identity, id)).job.value());
  reply.mutable_job()->set_program(co_await read_program(quorum_, reply.job()));
  for (const Feed& feed : reply.job().feeds()) {
    if (const std::optional<DataVersion> copy = co_await fetch_copy(quorum_, id, feed))
      *reply.add_data_versions() = *copy;
  }
  co_return reply;
}

Task<Reply> JobService::trace(const net::Identity& identity, const JobId& wanted) {
  const Hash id = Hash::from_bytes(wanted.job());
  const JobView seen = co_await look_up(identity, id, wanted.followed());
  const std::string key = key_of(Kind::kTrace, id);
  if (seen.lease && !ledger_.summary(key)) {
    Request request;
    request.mutable_peek_trace()->set_job(bytes_of(id));
    Reply reply = co_await dispatcher_.ask_root(*seen.lease, request);
    if (!reply.data().empty()) co_return reply;
  }
  std::optional<Record> trace = co_await quorum_.fetch(key);
  if (!trace && seen.outcome) reject("job {} ended without a timeline", id.hex());
  if (!trace) reject("job {} is not running, and has no timeline yet", id.hex());
  Reply reply;
  reply.add_data(std::move(*trace->mutable_value()));
  co_return reply;
}

Task<Reply> JobService::cancel(const net::Identity& identity, Hash id) {
  const JobView seen = co_await look_up(identity, id);
  // Its answer may have to deny a result.
  if (!seen.outcome) seen.view.require_certain(seen.job.value().witnesses());
  if (is_sweep(id)) {
    // This only spares reading the rows of one that has ended. Their outcomes may be here alone.
    co_await index_.update();
    const JobIndex::Entry* known = index_.find(id);
    if (known == nullptr || !known->final_state() || !co_await succeeds(share_rows(id)))
      co_await dispatcher_.cancel_sweep(id, {});
    co_return co_await report(id, co_await look_up(identity, id), false);
  }
  co_await dispatcher_.await_last_snapshots(id);
  Outcome outcome;
  outcome.set_kind(Outcome::CANCELLED);
  if (is_row(id)) outcome.set_error(std::string(kCancelledAloneMessage));
  *outcome.mutable_stats() = status_of(id, seen.job.value(), seen.lease, std::nullopt).stats();
  co_await settle(quorum_, id, std::move(outcome));
  co_return co_await report(id, co_await look_up(identity, id), false);
}

Task<Reply> JobService::hold(const net::Identity& identity, const Hold& request, uint64_t random) {
  const Hash id = Hash::from_bytes(request.job());
  JobView seen = co_await look_up(identity, id);
  if (request.serial() == 0) {
    Reply reply;
    reply.set_next_number(co_await take_serial(quorum_, submission_of(id), seen.hold_rank / 2, random,
                                               seen.job.value().witnesses()));
    co_return reply;
  }
  // A user could otherwise write one that no later serial outranks.
  const View taken = co_await quorum_.read({key_of(Kind::kSerial, submission_of(id))});
  if (taken.records.empty() || taken.records.begin()->second.rank() < request.serial()) throw_uncertain();
  if (request.is_held()) co_await dispatcher_.await_last_snapshots(id);
  co_await quorum_.write(
      make_record(key_of(Kind::kHold, id), 2 * request.serial() + (request.is_held() ? 1 : 0), {}));
  seen = co_await look_up(identity, id);
  co_return co_await report(id, seen, true);
}

Task<Reply> JobService::read_clocks(const Clock& client) {
  const std::string key = key_of(Kind::kEpoch, Hash());
  const View view = co_await quorum_.read({key});
  Reply reply;
  reply.mutable_standing()->set_unix_ms(earliest_clock(view));
  const Record* epoch = view.find(Kind::kEpoch, Hash());
  reply.set_epoch_unix_ms(epoch == nullptr ? std::max(latest_clock(view), client.unix_ms()) : epoch->rank());
  if (epoch == nullptr) co_await succeeds(quorum_.write(make_record(key, reply.epoch_unix_ms(), {})));
  co_return reply;
}

Task<std::optional<JobRecord>> JobService::remove(const net::Identity& identity, const Remove& request) {
  const Hash id = Hash::from_bytes(request.job());
  // The records that are about to go need no second copy, for which there may be no room.
  JobView seen = co_await read_for(identity, id);
  if (is_row(id) && seen.job) reject("a row can only be deleted with the rest of its sweep");
  if (const auto remains = seen.view.get<JobRecord>(Kind::kTombstone, id)) {
    co_await quorum_.write_back(seen.view);
    co_await finish_removal(*remains);
    if (request.is_retry() && !remains->user().empty()) co_return JobRecord();
    deleted_job(id);
  }
  if (!seen.job || !seen.outcome) seen = co_await look_up(identity, id);
  Stats stats = seen.outcome.value_or(Outcome()).stats();
  bool has_ended = seen.outcome.has_value();
  if (is_sweep(id)) {
    // On full disks, this replica's own count must do.
    if (ledger_.room() != Room::kLast) co_await merger_.catch_up();
    co_await index_.update();
    JobStatus status = status_of(id, seen.job.value(), std::nullopt, seen.outcome);
    if (!is_finished(status.state())) status = (co_await report_sweep(id, seen, false)).jobs(0);
    stats = status.stats();
    has_ended = is_finished(status.state());
  }
  if (!has_ended) {
    seen.view.require_certain(seen.job.value().witnesses());
    reject("job {} has not finished: cancel it first", id.hex());
  }
  const bool is_announced = request.is_announced() && co_await is_announced_at_majority(quorum_, id);
  // Only the look after the announcement is sure. The one before it keeps a refusal from leaving that behind.
  if (co_await is_source(quorum_, id, seen.job.value()) && co_await dispatcher_.feeds_another(id))
    co_return std::nullopt;
  if (!is_announced) {
    co_await quorum_.write(announcement(id));
    co_return std::nullopt;
  }
  // The key stays, so that it is never taken for the start of another job's id.
  JobRecord remains;
  remains.set_user(seen.job.value().user());
  remains.set_key(seen.job->key());
  *remains.mutable_witnesses() = seen.job->witnesses();
  remains.set_cpu_seconds(cpu_seconds_of_all_runs(stats));
  if (const std::optional<Hash> upload = upload_of(*seen.job))
    remains.mutable_input()->set_folder(bytes_of(*upload));
  co_await quorum_.write(make_record(key_of(Kind::kTombstone, id), 0, remains.SerializeAsString()));
  co_await finish_removal(remains);
  co_return seen.job;
}

// Only once the job's tombstone is at a majority: of two records in one write, either may be stored alone.
Task<> JobService::finish_removal(JobRecord remains) {
  if (remains.has_input()) co_await quorum_.write(tombstone(Hash::from_bytes(remains.input().folder())));
}

}  // namespace lazuli::store
