#include "store/session.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>

#include "store/chunks.h"
#include "store/encoding.h"
#include "store/limits.h"
#include "store/repeats.h"
#include "store/rows.h"

namespace lazuli::store {
namespace {

// In the middle of a transfer there is more to lose.
constexpr Duration kTransferPatience = 10s;
constexpr Duration kWatchInterval = 200ms;
constexpr Duration kListRetryDelay = 100ms;
constexpr size_t kChunksAhead = 8;

void check_input_size(uint64_t bytes) {
  if (bytes > kMaxInputBytes) refuse("the input is over the limit of {} GiB", kMaxInputBytes >> 30);
}

Task<> finish(ChunkWriter& writer) { co_await writer.finish(); }

}  // namespace

Session::Session(net::Transport& transport, std::vector<net::Address> replicas, const Hash& secret,
                 std::function<Duration()> date, std::optional<Hash> followed)
    : rpc_(transport, executor_, secret.prefix() / 2),
      caller_(rpc_, std::move(replicas)),
      secret_(secret),
      date_(std::move(date)),
      followed_(followed) {}

void Session::on_message(net::Message message, Time now) {
  executor_.set_now(now);
  rpc_.on_message(message);
}

void Session::on_peer_lost(const net::Peer& peer, Time now) {
  executor_.set_now(now);
  rpc_.on_peer_lost(peer);
}

std::string Session::fresh_name() {
  secret_ = Hash::of(secret_.view());
  return secret_.hex().substr(0, kFreshNameDigits);
}

Task<Reply> Session::ask(Request request) {
  if (request.has_add_user() || request.has_revoke_user() || request.has_set_allowance() ||
      request.has_hold()) {
    const uint64_t serial = (co_await caller_.call(request, kPatience)).next_number();
    if (request.has_add_user()) request.mutable_add_user()->set_serial(serial);
    if (request.has_revoke_user()) request.mutable_revoke_user()->set_serial(serial);
    if (request.has_set_allowance()) request.mutable_set_allowance()->set_serial(serial);
    if (request.has_hold()) request.mutable_hold()->set_serial(serial);
  }
  while (request.has_remove()) {
    if (const Reply reply = co_await caller_.call(request, kPatience); !reply.more()) co_return reply;
    request.mutable_remove()->set_is_announced(true);
  }
  co_return co_await caller_.call(std::move(request), kPatience);
}

Task<bool> Session::prepare(const Submission& submission, Commit& commit) {
  Request prepare;
  *prepare.mutable_prepare() = co_await lock(submission.program, submission.versions);
  prepare.mutable_prepare()->set_may_be_repeat(!commit.first_use_of_key());
  for (const DataVersion& asked : commit.asked_data())
    *commit.add_data() = co_await find_data(asked.name(), asked.version(), submission.user, asked.owner());
  const Reply prepared = co_await ask(std::move(prepare));
  commit.mutable_program()->mutable_sources()->MergeFrom(prepared.pushed_sources());
  commit.set_compile_seconds(prepared.compile_seconds());
  co_return prepared.uses_input();
}

Task<Hash> Session::submit(Submission submission, std::string user) {
  receipt_ = {};
  Request request;
  Commit& commit = *request.mutable_commit();
  *commit.mutable_program() = submission.program;
  commit.mutable_arguments()->Assign(submission.arguments.begin(), submission.arguments.end());
  commit.set_first_use_of_key(submission.key.empty());
  set_key(commit, submission.key.empty() ? fresh_name() : submission.key);
  *commit.mutable_limits() = submission.limits;
  commit.set_user(submission.user);
  commit.set_label(submission.label);
  for (const auto& [name, version] : submission.data) {
    DataVersion& asked = *commit.add_asked_data();
    asked.set_name(name);
    asked.set_version(version);
    asked.set_owner(submission.data_owners[name]);
  }
  commit.mutable_feeds()->Assign(submission.feeds.begin(), submission.feeds.end());
  for (const auto& [module, version] : submission.versions) {
    ModuleVersion& pin = *commit.add_pins();
    pin.set_module(module);
    pin.set_version(version);
  }
  std::vector<std::string> pages;
  if (!submission.rows.empty()) pages = cut_into_pages(submission.rows, *commit.mutable_rows());
  check_limits(commit);

  if (user.empty()) user = submission.user.empty() ? kOperator : submission.user;
  // Users spread over the replicas, and each edit of a program goes to the one that has its blocks cached.
  caller_.prefer(Hash::of(user + submission.program.sources(0).file_name()).prefix());
  Task<bool> uses_input =
      commit.is_origin_given() ? prepare_repeat(submission, user, commit) : prepare(submission, commit);
  if (!co_await uses_input) submission.read_input = nullptr;
  const std::string nonce = fresh_name();
  commit.mutable_input()->set_folder(nonce);
  const bool uploads = submission.read_input || !submission.files.empty();
  const bool is_large = commit.program().ByteSizeLong() > kMaxTailBytes;
  // What was uploaded for nothing would count against the user's share of the disks.
  bool may_have_parts = uploads || commit.has_rows();
  std::exception_ptr refusal;
  try {
    Refusal no_room;
    Refusal* if_repeat = commit.first_use_of_key() ? nullptr : &no_room;
    if (uploads) *commit.mutable_input() = co_await upload(submission, nonce, if_repeat);
    if (!no_room) co_await note_refusal(upload_pages(std::move(pages), nonce), if_repeat);
    const bool has_chunks = !commit.input().chunks().empty() || commit.has_rows();
    may_have_parts = has_chunks || is_large;
    co_await choose_origin(user, commit);
    const Hash job = job_id(user, commit);
    commit.set_unix_ms(date_() / 1ms);
    is_committing_ = true;
    const absl::Cleanup done = [this] { is_committing_ = false; };
    co_await commit_or_find(std::move(request), user, std::move(no_room));
    if (has_chunks && receipt_.is_repeat) co_await succeeds(discard_upload(nonce));
    co_return job;
  } catch (const StoreError& error) {
    if (!may_have_parts || error.kind() == StoreError::Kind::kUnknown) throw;
    refusal = std::current_exception();
  }
  co_await succeeds(discard_upload(nonce));
  std::rethrow_exception(refusal);
}

Task<> Session::send_commit(Request request, Hash job) {
  receipt_.key = request.commit().key();
  receipt_.repeat_key = repeat_key(request.commit());
  Reply reply;
  try {
    reply = co_await ask(std::move(request));
  } catch (const StoreError& error) {
    if (error.kind() != StoreError::Kind::kUnknown) throw;
    throw StoreError(error.kind(), fmt::format("contact was lost while submitting ({}), so job {} may or may "
                                               "not run: repeat the command with --id {}",
                                               error.what(), job.hex(), receipt_.repeat_key));
  }
  followed_ = job;
  receipt_.is_repeat = reply.is_repeat();
  if (reply.is_outdated()) receipt_.is_outdated = true;
}

Task<> Session::discard_upload(std::string nonce) {
  Request request;
  request.mutable_discard_upload()->set_name(std::move(nonce));
  return try_briefly(std::move(request));
}

Task<> Session::try_briefly(Request request) { co_await caller_.call(std::move(request), Duration{}); }

Task<> Session::append(ChunkWriter& writer, const Reader& read, Refusal* refusal) {
  std::string buffer(kChunkBytes / 4, '\0');
  while (const size_t size = read(buffer)) {
    const uint64_t chunks_before = writer.size_bytes() / kChunkBytes;
    writer.append(std::string_view(buffer).substr(0, size));
    check_input_size(writer.size_bytes());
    // Reading blocks the thread, so after a new chunk let it be sent, and let the clock catch up.
    if (writer.size_bytes() / kChunkBytes > chunks_before) co_await executor_.sleep(1ns);
    co_await note_refusal(writer.await_room(), refusal);
  }
  co_await executor_.sleep(1ns);
}

Task<Manifest> Session::upload(const Submission& submission, std::string nonce, Refusal* refusal) {
  const uint64_t known_bytes = submission.file_bytes + (submission.read_input ? submission.input_bytes : 0);
  check_input_size(known_bytes);
  ChunkWriter writer(executor_, caller_, ChunkWriter::Stream::kInput, std::move(nonce), kTransferPatience);
  writer.foretell(known_bytes);
  std::vector<AttachedFile> files;
  for (const auto& [name, read] : submission.files) {
    const uint64_t begin = writer.size_bytes();
    co_await append(writer, read, refusal);
    files.emplace_back().set_name(name);
    files.back().set_size_bytes(writer.size_bytes() - begin);
  }
  if (submission.read_input) co_await append(writer, submission.read_input, refusal);
  co_await note_refusal(finish(writer), refusal);
  Manifest manifest = writer.so_far();
  manifest.mutable_files()->Assign(files.begin(), files.end());
  co_return manifest;
}

// A store that cannot be reached at all is reported. Once it has acknowledged a job, or answered a wait for
// it, any outage is waited out: "unavailable" would then be taken to mean that the job never ran.
Duration Session::patience_for(const Hash& job, Duration otherwise) const {
  return follows(job) ? ReplicaCaller::kForever : otherwise;
}

Task<Reply> Session::get_status(Hash job, bool linger, bool followed) {
  Request request;
  request.mutable_get_status()->set_job(bytes_of(job));
  request.mutable_get_status()->set_linger(linger);
  request.mutable_get_status()->set_followed(followed);
  Reply reply = co_await caller_.call(std::move(request), followed ? ReplicaCaller::kForever : kPatience);
  if (reply.jobs(0).state() == SAVED) last_saved_ = reply;
  co_return reply;
}

Task<JobStatus> Session::status(Hash job) { co_return (co_await get_status(job, false, false)).jobs(0); }

Task<JobStatus> Session::wait(Hash job, Client::Observer observer) {
  while (true) {
    const JobStatus seen = (co_await get_status(job, true, follows(job))).jobs(0);
    followed_ = job;
    if (is_finished(seen.state())) co_return seen;
    if (observer) observer(seen);
  }
}

Task<> Session::fetch_chunk(Hash job, ChunkWriter::Stream stream, const Manifest& manifest, int index,
                            Future<Reply> reply) {
  Request request;
  request.mutable_get_result()->set_job(bytes_of(job));
  request.mutable_get_result()->set_index(index);
  request.mutable_get_result()->set_hash(manifest.chunks(index));
  request.mutable_get_result()->set_of_input(stream == ChunkWriter::Stream::kInput);
  request.mutable_get_result()->set_followed(follows(job));
  return transfer(job, std::move(request), std::move(reply));
}

Task<> Session::transfer(Hash job, Request request, Future<Reply> reply) {
  try {
    reply.set(co_await caller_.call(std::move(request), patience_for(job, kTransferPatience)));
  } catch (const StoreError& error) {
    reply.set(failure_reply(error.kind(), error.what()));
  }
}

Task<Manifest> Session::saved(Hash job) {
  if (last_saved_.jobs().empty() || last_saved_.jobs(0).id() != job.view()) {
    const JobStatus seen = (co_await get_status(job, false, follows(job))).jobs(0);
    require_saved(seen);
  }
  require_single(job);
  co_return std::exchange(last_saved_, {}).result();
}

Task<> Session::result(Hash job, Client::Sink sink) {
  co_await download(job, ChunkWriter::Stream::kResult, co_await saved(job), std::move(sink));
}

Task<> Session::download(Hash job, ChunkWriter::Stream stream, Manifest manifest, Client::Sink sink) {
  co_await read_chunks(manifest,
                       std::bind_front(&Session::fetch_chunk, this, job, stream, std::cref(manifest)),
                       std::move(sink));
}

Task<> Session::for_each_chunk(int chunks, Asker ask_about, std::function<void(int, Reply&)> take) {
  std::deque<Future<Reply>> ahead;
  int asked = 0;
  for (int index = 0; index < chunks; ++index) {
    while (asked < chunks && ahead.size() < kChunksAhead) {
      executor_.spawn(ask_about(asked++, ahead.emplace_back(executor_)));
    }
    Reply reply = co_await ahead.front();
    ahead.pop_front();
    if (failed(reply)) throw error_of(reply);
    if (take) take(index, reply);
  }
}

Task<> Session::read_chunks(const Manifest& manifest, Asker ask_about, Client::Sink sink) {
  const auto take = [&](int index, Reply& reply) {
    if (Hash::of(reply.data(0)).view() != manifest.chunks(index))
      unavailable("a part of the job's data arrived damaged");
    sink(expand_chunk(std::move(*reply.mutable_data(0)), plain_bytes_of(manifest, index)));
  };
  co_await for_each_chunk(manifest.chunks_size(), std::move(ask_about), take);
  sink(manifest.tail());
}

Task<JobStatus> Session::watch(Hash job, Client::Sink sink, Client::Observer observer) {
  require_single(job);
  Request request;
  GetOutput& wanted = *request.mutable_get_output();
  wanted.set_job(bytes_of(job));
  while (true) {
    wanted.set_followed(follows(job));
    const Reply reply = co_await caller_.call(request, patience_for(job, kPatience));
    followed_ = job;
    const JobStatus& status = reply.jobs(0);
    if (observer) observer(status);
    if (!reply.data().empty()) {
      sink(reply.data(0));
      wanted.set_offset(wanted.offset() + reply.data(0).size());
    } else if (is_finished(status.state()) && !reply.more()) {
      co_return status;
    }
    // A job that prints a little at a time is not asked for each piece.
    if (reply.data().empty() || (!is_finished(status.state()) && reply.data(0).size() < kMaxTailBytes))
      co_await executor_.sleep(kWatchInterval);
  }
}

Task<std::string> Session::trace(Hash job) {
  require_single(job);
  Request request;
  request.mutable_get_trace()->set_job(bytes_of(job));
  request.mutable_get_trace()->set_followed(follows(job));
  co_return (co_await caller_.call(std::move(request), kTransferPatience)).data(0);
}

Task<JobList> Session::list(JobFilter filter) {
  JobList list;
  Request request;
  Page& wanted = *request.mutable_list_jobs();
  wanted.set_id_prefix(filter.id_prefix);
  wanted.set_key(filter.key);
  wanted.set_is_brief(filter.is_brief);
  if (filter.user) wanted.set_user(*filter.user);
  if (filter.label) wanted.set_label(*filter.label);
  for (const JobState state : filter.states) wanted.add_states(state);
  for (bool more = true; more;) {
    if (filter.last > 0) wanted.set_most_jobs(filter.last - list.jobs.size());
    Reply page = co_await ask(request);
    // As for any other answer that a replica cannot be sure of: another may be, or this one in a moment.
    for (const Time end = executor_.now() + kPatience;
         list.complete && page.incomplete() && executor_.now() < end;) {
      co_await executor_.sleep(kListRetryDelay);
      caller_.move_on();
      page = co_await ask(request);
    }
    std::ranges::move(*page.mutable_jobs(), std::back_inserter(list.jobs));
    list.complete = list.complete && !page.incomplete();
    list.users_of_deleted.insert(page.users_of_deleted().begin(), page.users_of_deleted().end());
    list.ids_of_deleted.insert(page.ids_of_deleted().begin(), page.ids_of_deleted().end());
    if (page.has_forgotten_keys()) list.has_forgotten_keys = true;
    wanted.set_after(page.next_page());
    more = page.more() && (filter.last == 0 || list.jobs.size() < filter.last);
  }
  std::ranges::sort(list.jobs, {}, [](const JobStatus& job) {
    return std::pair<uint64_t, std::string_view>(job.submitted_unix_ms(), job.id());
  });
  co_return list;
}

Task<JobStatus> Session::cancel(Hash job) {
  Request request;
  request.mutable_cancel()->set_job(bytes_of(job));
  co_return (co_await ask(std::move(request))).jobs(0);
}

Task<> Session::remove(Hash job) {
  last_saved_.Clear();
  Request request;
  request.mutable_remove()->set_job(bytes_of(job));
  co_await ask(std::move(request));
}

Task<size_t> Session::prune(Duration age) {
  Request request;
  request.mutable_read_clocks()->set_unix_ms(date_() / 1ms);
  const Reply clocks = co_await ask(std::move(request));
  const uint64_t now_ms = std::min<uint64_t>(clocks.standing().unix_ms(), date_() / 1ms);
  const JobList listed = co_await list({.is_brief = true});
  std::vector<Hash> old;
  for (const JobStatus& job : listed.jobs) {
    const uint64_t since_ms = job.aged_from_unix_ms() != 0 ? job.aged_from_unix_ms() : clocks.epoch_unix_ms();
    const bool is_old =
        age == Duration{} || (since_ms <= now_ms && now_ms - since_ms >= static_cast<uint64_t>(age / 1ms));
    if (is_finished(job.state()) && is_old) old.push_back(Hash::from_bytes(job.id()));
  }
  size_t removed = 0;
  std::vector<Hash> staying;
  std::string reason;
  const auto remove_each = [&](std::vector<Hash> jobs) -> Task<> {
    for (const Hash& id : jobs) {
      try {
        co_await remove(id);
        ++removed;
      } catch (const StoreError& error) {
        // Somebody else was first.
        if (error.what() == deleted_job_message(id)) continue;
        if (!error.says(kMustStayMessage)) throw;
        staying.push_back(id);
        reason = error.what();
      }
    }
  };
  co_await remove_each(std::move(old));
  co_await sweep_uploads(age);
  // Their readers may have room for their copies now.
  co_await remove_each(std::exchange(staying, {}));
  if (!staying.empty()) unavailable("{} jobs were deleted, and {} not: {}", removed, staying.size(), reason);
  if (!listed.complete) unavailable("{} jobs were deleted, but {}", removed, kIncompleteListMessage);
  co_return removed;
}

Task<> Session::sweep_uploads(Duration age) {
  Request request;
  request.mutable_sweep_uploads()->set_least_age_ms(age / 1ms);
  co_await ask(std::move(request));
}

}  // namespace lazuli::store
