#include "store/client.h"

#include <algorithm>
#include <atomic>

#include "base/freed_pages.h"
#include "net/socket_transport.h"
#include "store/chunks.h"
#include "store/encoding.h"
#include "store/limits.h"
#include "store/output_splitter.h"
#include "store/records/backup_file.h"
#include "store/row_ids.h"
#include "store/session.h"
#include "store/spool.h"

namespace lazuli::store {
namespace {

Hash random_hash() { return Hash{net::Credential::generate().key}; }

}  // namespace

std::string_view state_name(JobState state) {
  constexpr std::array<std::string_view, 6> kNames = {"queued", "running",   "saved",
                                                      "failed", "cancelled", "held"};
  return kNames.at(state);
}

// Outcomes are kept for years, and have only ever told these apart by their texts. No program writes those.
std::string_view failure_kind(const JobStatus& status) {
  if (status.state() != FAILED) return {};
  if (!status.cluster_failure()) return "error";
  const std::string& error = status.error();
  if (error.starts_with(kOutOfTimeMessage)) return "time";
  if (error.starts_with(kOutOfProcessorTimeMessage)) return "cpu";
  if (error.starts_with(kDependencyMessage)) return "dependency";
  if (error.starts_with(kOutOfMemoryMessage)) return "memory";
  return error.starts_with(kOutOfDiskMessage) || error.starts_with(kLargeResultMessage) ? "quota" : "cluster";
}

void require_single(const Hash& job) {
  if (is_sweep(job)) reject("job {} is a sweep: name one of its rows, as SWEEP:N", job.hex());
}

void require_saved(const JobStatus& status) {
  const std::string id = Hash::from_bytes(status.id()).hex();
  if (status.state() == FAILED) reject("{}", status.error());
  if (status.state() == CANCELLED)
    reject("job {} was cancelled{}{}", id, status.error().empty() ? "" : ": ", status.error());
  if (status.state() != SAVED) reject("job {} is {}, and has no result yet", id, state_name(status.state()));
}

class Client::Impl {
 public:
  explicit Impl(const net::ClusterConfig& config)
      : config_(config), transport_(net::SocketTransport::open({.credential = config.credential})) {
    reset();
  }

  Session& session() { return *session_; }
  [[nodiscard]] const Receipt& receipt() const {
    return session_->receipt().repeat_key.empty() ? earlier_receipt_ : session_->receipt();
  }
  [[nodiscard]] Hash cluster() const { return config_.id.value_or(Hash()); }
  [[nodiscard]] const std::string& user() const { return config_.credential.identity.user; }

  template <typename T>
  T run(Task<T> task) {
    bool done = false;
    TaskValue<T> value;
    session_->executor().spawn(finish(std::move(task), value, done));
    try {
      const auto must_stop = [&] { return done || (interrupted_ && !session_->is_committing()); };
      while (!must_stop()) transport_->run_until(*session_, must_stop, kNever);
      if (!done) {
        interrupted_ = false;
        throw Interrupted();
      }
    } catch (const StoreError& error) {
      // That will not pass, unlike an outage.
      const bool is_refused = error.kind() == StoreError::Kind::kUnavailable && session_->is_turned_away();
      reset();
      throw StoreError(is_refused ? StoreError::Kind::kRefused : error.kind(), explain(error));
    } catch (...) {
      reset();
      throw;
    }
    return value.take();
  }

  Reply ask(Request request) { return run(session_->ask(std::move(request))); }

  void follow(const Hash& job) {
    if (session_->followed() != job) reset(job);
  }

  void interrupt() {
    interrupted_ = true;
    transport_->wake();
  }

 private:
  template <typename T>
  static Task<> finish(Task<T> task, TaskValue<T>& value, bool& done) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
    } else {
      value.return_value(co_await task);
    }
    done = true;
  }

  // Drops whatever the last call left unfinished. A command that follows a job goes on doing so.
  void reset(std::optional<Hash> followed = std::nullopt) {
    if (!followed && session_) followed = session_->followed();
    if (session_) earlier_receipt_ = receipt();
    session_.emplace(
        *transport_, config_.replicas, random_hash(),
        [] { return Duration(std::chrono::system_clock::now().time_since_epoch()); }, followed);
  }

  [[nodiscard]] std::string explain(const StoreError& error) const {
    if (error.kind() != StoreError::Kind::kUnavailable) return error.what();
    std::string text = fmt::format("the store is unavailable: {}", error.what());
    for (const net::Address& replica : config_.replicas) {
      const std::string failure = transport_->last_failure(replica);
      if (!failure.empty()) text += fmt::format("\n  replica {}: {}", replica.str(), failure);
    }
    return text;
  }

  const net::ClusterConfig config_;
  const std::unique_ptr<net::SocketTransport> transport_;
  std::optional<Session> session_;
  Receipt earlier_receipt_;  // Of a session that has been dropped.
  std::atomic<bool> interrupted_ = false;
};

Client::Client(const net::ClusterConfig& config) : impl_(std::make_unique<Impl>(config)) {
  // A transfer frees and allocates several chunks for each one that it moves.
  keep_freed_pages(32 * kChunkBytes);
}

Client::~Client() = default;

Hash Client::submit(const Submission& submission) {
  return impl_->run(impl_->session().submit(submission, impl_->user()));
}

const Receipt& Client::receipt() const { return impl_->receipt(); }

JobStatus Client::status(const Hash& job) { return impl_->run(impl_->session().status(job)); }

JobStatus Client::wait(const Hash& job, const Observer& observer) {
  return impl_->run(impl_->session().wait(job, observer));
}

Manifest Client::saved(const Hash& job) { return impl_->run(impl_->session().saved(job)); }

void Client::result(const Hash& job, const Manifest& saved, const Sink& sink) {
  Spool spool;
  output(job, saved, [&](std::string_view bytes) { spool.append(bytes); });
  spool.replay(sink);
}

void Client::output(const Hash& job, const Manifest& saved, const Sink& sink) {
  impl_->run(impl_->session().download(job, ChunkWriter::Stream::kResult, saved, sink));
}

void Client::file(const Hash& job, Files files, const std::string& path, const Sink& sink) {
  const std::optional<Files> only = only_file(std::move(files), path);
  if (!only) reject("job {} wrote no file \"{}\": `--files` lists them", job.hex(), path);
  Spool spool;
  pages(job, *only, [&](std::string_view page) {
    for_each_piece(page, [&](uint32_t number, std::string_view bytes) {
      if (number == only->list(0).number()) spool.append(bytes);
    });
  });
  spool.replay(sink);
}

void Client::pages(const Hash& job, const Files& files, const Sink& sink) {
  const Manifest wanted = pages_of(files);
  if (wanted.chunks().empty()) return sink(wanted.tail());
  impl_->run(impl_->session().download(job, ChunkWriter::Stream::kPages, wanted, sink));
}

void Client::rows(const Hash& sweep, const RowSink& sink) { impl_->run(impl_->session().rows(sweep, sink)); }

size_t Client::some_rows(const Hash& sweep, const std::vector<uint32_t>& numbers, const RowSink& sink) {
  impl_->follow(sweep);  // Who has its rows' numbers has been told that it exists.
  return impl_->run(impl_->session().some_rows(sweep, numbers, sink)).jobs_size();
}

void Client::follow_rows(const Hash& sweep, const RowSink& sink) {
  impl_->run(impl_->session().follow_rows(sweep, sink));
}

JobStatus Client::watch(const Hash& job, const Sink& sink, const Observer& observer) {
  return impl_->run(impl_->session().watch(job, sink, observer));
}

Hash Client::resume(const Hash& job, const JobLimits& limits, const std::string& key) {
  return impl_->run(impl_->session().resume(job, limits, key));
}

JobRecord Client::job(const Hash& job) {
  Request request;
  request.mutable_get_job()->set_job(bytes_of(job));
  return impl_->ask(request).job();
}

void Client::input(const Hash& job, const Manifest& manifest, const Sink& sink) {
  impl_->run(impl_->session().download(job, ChunkWriter::Stream::kInput, manifest, sink));
}

DataVersion Client::put(const NewData& data) { return impl_->run(impl_->session().put(data)); }

DataVersion Client::find_data(const std::string& name, uint64_t version, const std::string& owner) {
  return impl_->run(impl_->session().find_data(name, version, {}, owner));
}

std::vector<DataVersion> Client::fed_data(const Hash& job) {
  Request request;
  request.mutable_get_job()->set_job(bytes_of(job));
  const Reply reply = impl_->ask(request);
  return {reply.data_versions().begin(), reply.data_versions().end()};
}

std::vector<DataVersion> Client::list_data(const std::string& name) {
  Request request;
  request.mutable_data()->set_list(name);
  const Reply reply = impl_->ask(request);
  return {reply.data_versions().begin(), reply.data_versions().end()};
}

void Client::read_data(const DataVersion& data, const std::optional<Hash>& job, const Sink& sink) {
  impl_->run(impl_->session().read_data(data, job, sink));
}

bool Client::remove_data(const std::string& name, uint64_t version, const std::string& user) {
  return impl_->run(impl_->session().remove_data(name, version, user));
}

JobList Client::list(const JobFilter& filter) { return impl_->run(impl_->session().list(filter)); }

JobStatus Client::cancel(const Hash& job) { return impl_->run(impl_->session().cancel(job)); }

JobStatus Client::hold(const Hash& job, bool is_held) {
  Request request;
  request.mutable_hold()->set_job(bytes_of(job));
  request.mutable_hold()->set_is_held(is_held);
  return impl_->ask(request).jobs(0);
}

std::string Client::trace(const Hash& job) { return impl_->run(impl_->session().trace(job)); }

void Client::remove(const Hash& job) { impl_->run(impl_->session().remove(job)); }

size_t Client::prune(Duration age) { return impl_->run(impl_->session().prune(age)); }

void Client::sweep_uploads(Duration age) { impl_->run(impl_->session().sweep_uploads(age)); }

Source Client::module(const std::string& name, uint64_t version) {
  Request request;
  request.mutable_get_module()->set_module(name);
  request.mutable_get_module()->set_version(version);
  return impl_->ask(request).pushed_sources(0);
}

std::vector<ModuleVersion> Client::push(const Program& package, const std::string& user,
                                        bool is_whole_package, const packages::CabalFile& cabal) {
  return impl_->run(impl_->session().push(package, user, is_whole_package, cabal));
}

void Client::check_push(const Program& package, const std::string& user, const packages::CabalFile& cabal) {
  impl_->run(impl_->session().push(package, user, /*is_whole_package=*/true, cabal, /*only_checks=*/true));
}

Program Client::resolve(const Program& program, const Versions& pins) {
  return impl_->run(impl_->session().resolve(program, pins));
}

std::vector<ModuleVersion> Client::modules(const std::string& name) {
  Request request;
  request.mutable_list_modules()->set_name(name);
  const Reply reply = impl_->ask(request);
  return {reply.modules().begin(), reply.modules().end()};
}

net::Identity Client::add_user(const std::string& name) {
  Request request;
  request.mutable_add_user()->set_name(name);
  return {name, impl_->ask(request).users(0).serial()};
}

void Client::revoke_user(const std::string& name) {
  Request request;
  request.mutable_revoke_user()->set_name(name);
  impl_->ask(request);
}

void Client::set_allowance(const SetAllowance& change) {
  Request request;
  *request.mutable_set_allowance() = change;
  impl_->ask(request);
}

std::vector<User> Client::users() {
  Request request;
  request.mutable_list_users();
  const Reply reply = impl_->ask(request);
  return {reply.users().begin(), reply.users().end()};
}

NodeList Client::nodes() {
  Request request;
  request.mutable_list_nodes();
  const Reply reply = impl_->ask(request);
  NodeList list{{reply.nodes().begin(), reply.nodes().end()},
                {reply.data().begin(), reply.data().end()},
                reply.results_may_be_lost()};
  std::ranges::sort(list.nodes, {}, [](const NodeState& node) { return node.name(); });
  return list;
}

Usage Client::usage(GetUsage::Jobs jobs) {
  Request request;
  request.mutable_get_usage()->set_jobs(jobs);
  const Reply reply = impl_->ask(request);
  Usage sums = reply.usage();
  sums.set_is_incomplete(reply.incomplete());
  std::ranges::sort(*sums.mutable_unfinished(), {}, &JobStatus::submitted_unix_ms);
  return sums;
}

void Client::accept_loss() {
  Request request;
  request.mutable_accept_loss();
  impl_->ask(request);
}

void Client::back_up(const std::filesystem::path& file) {
  BackupDraft draft(file);
  const auto transact = [&](const Disk::Change& change) { draft.table().transact(change); };
  // The file at hand may lack the cluster's id. A replica of release 0.9.0 or before does not tell it.
  Request request;
  request.mutable_back_up()->mutable_after();
  const Reply page = impl_->ask(request);
  const Hash cluster = page.data().empty() ? impl_->cluster() : Hash::from_bytes(page.data(0));
  draft.finish(cluster, impl_->run(impl_->session().back_up(draft.table(), transact)));
}

void Client::interrupt() { impl_->interrupt(); }

}  // namespace lazuli::store
