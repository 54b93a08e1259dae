#include "store/services/feeder.h"

#include <absl/cleanup/cleanup.h>

#include "store/chunks.h"
#include "store/output_splitter.h"
#include "store/services/mending.h"

namespace lazuli::store {
namespace {

constexpr Duration kRest = 500ms;
constexpr Duration kTurn = 2s;
constexpr Duration kLinger = 250ms;
constexpr Duration kLingerStep = 10ms;
constexpr size_t kCopiesForEachUser = 2;
constexpr size_t kChunksUnderWay = 8;
constexpr size_t kMostQuotedBytes = 1000;

std::string copy_key(const Hash& job, const Feed& feed) {
  return key_of(Kind::kFeed, submission_of(job), Hash::of(feed.name()).view());
}

Hash source_of(const Feed& feed) { return Hash::from_bytes(feed.job()); }

std::vector<Hash> sources_of(const JobRecord& job) {
  std::vector<Hash> sources;
  for (const Feed& feed : job.feeds()) sources.push_back(source_of(feed));
  if (!job.resumes().empty()) sources.push_back(Hash::from_bytes(job.resumes()));
  return sources;
}

bool may_read(const JobRecord& job, const JobRecord& source) {
  return job.user() == kOperator || job.user() == source.user();
}

// With the chunk that holds it. Nothing if that has been lost.
Task<std::optional<Manifest>> chunks_of(Quorum& quorum, const DataVersion& copy) {
  const std::optional<Record> listed =
      co_await quorum.fetch(key_of(Kind::kChunk, Hash::from_bytes(copy.folder()), copy.hash()));
  if (!listed) co_return std::nullopt;
  auto manifest = decode<Manifest>(listed->value());
  manifest.set_folder(copy.folder());
  manifest.add_chunks(copy.hash());
  co_return manifest;
}

Task<> write_chunk(Quorum& quorum, Record chunk, Future<std::optional<StoreError>> written) {
  try {
    co_await quorum.write(std::move(chunk));
    written.set(std::nullopt);
  } catch (const StoreError& error) {
    written.set(error);
  }
}

Task<> await_writes(std::deque<Future<std::optional<StoreError>>>& writes, size_t most_left) {
  for (; writes.size() > most_left; writes.pop_front()) {
    if (const std::optional<StoreError> error = co_await writes.front())
      throw StoreError(error->kind(), error->what());
  }
}

// Down a chain of jobs, each error quotes the first.
[[noreturn]] void reject_unsaved(const Hash& source, const Outcome& outcome) {
  if (outcome.kind() == Outcome::CANCELLED) reject("job {} has been cancelled", source.hex());
  if (outcome.kind() == Outcome::CLUSTER_FAILURE && outcome.error().starts_with(kDependencyMessage))
    reject("{}", outcome.error().substr(kDependencyMessage.size()));
  reject("job {} failed: {}", source.hex(), outcome.error().substr(0, kMostQuotedBytes));
}

}  // namespace

Task<> mark_sources(Quorum& quorum, const JobRecord& job) {
  if (job.feeds().empty()) co_return;
  std::vector<Hash> sources = sources_of(job);
  if (!job.resumes().empty()) sources = {sources.back()};
  for (const Hash& source : sources) {
    const Hash submission = submission_of(source);
    const JobView seen = co_await read_job(quorum, source);
    const auto owner = seen.deleted ? seen.view.get<JobRecord>(Kind::kTombstone, submission) : seen.job;
    if (!owner) seen.view.require_certain();
    if (!owner || !may_read(job, *owner)) reject("{}", no_such_job_message(source.hex()));
    if (seen.deleted) reject("{}", deleted_job_message(source));
    if (is_sweep(source)) reject("job {} is a sweep: name one of its rows, as SWEEP:N", source.hex());
    JobRecord witnessed;
    witnessed.set_user(owner->user());
    *witnessed.mutable_witnesses() = owner->witnesses();
    // The source's record may be on one replica alone.
    std::vector records{make_record(key_of(Kind::kSource, submission), 0, witnessed.SerializeAsString()),
                        *seen.view.find(Kind::kJob, submission)};
    try {
      co_await quorum.write(std::move(records));
    } catch (const StoreError& error) {
      // This try has proposed nothing.
      unavailable("{}", error.what());
    }
    if (co_await is_deletion_announced(quorum, submission, owner->witnesses()))
      reject("job {} is being deleted", source.hex());
  }
}

Task<bool> is_source(Quorum& quorum, Hash id, const JobRecord& job) {
  const View view = co_await quorum.read({key_of(Kind::kSource, id), tombstone_key(id)});
  if (view.records.empty() && !view.has_every_removal(job.witnesses())) throw_uncertain();
  co_return view.find(Kind::kSource, id) != nullptr;
}

Task<std::optional<DataVersion>> fetch_copy(Quorum& quorum, Hash job, const Feed& feed) {
  const std::optional<Record> record = co_await quorum.fetch(copy_key(job, feed));
  if (!record) co_return std::nullopt;
  co_return decode<DataVersion>(record->value());
}

void Feeder::add(const Hash& id, const std::shared_ptr<const JobRecord>& record) {
  if (record->feeds().empty() || jobs_.contains(id)) return;
  const JobPointer job = jobs_[id] = std::make_shared<Job>(Job{id, record, {}, Future<bool>(executor_)});
  job->copies.resize(record->feeds_size());
  if (!record->resumes().empty()) job->forebears = {Hash::from_bytes(record->resumes())};
  for (const Hash& source : sources_of(*record)) by_source_.emplace(source, id);
  executor_.spawn(follow(job));
}

void Feeder::remove(const Hash& id) {
  const auto entry = jobs_.extract(id);
  if (entry.empty()) return;
  Job& job = *entry.mapped();
  job.ended = true;
  job.resting.set(true);
  for (const Hash& source : sources_of(*job.record)) by_source_.erase({source, id});
  for (const Hash& forebear : job.forebears) by_source_.erase({forebear, id});
}

void Feeder::on_stored(const Record& record) {
  const Hash id = folder_of(record.key());
  const Kind kind = kind_of(record.key());
  if (const auto own = jobs_.find(id); own != jobs_.end()) {
    if (kind == Kind::kFeed) own->second->resting.set(true);
    if (kind == Kind::kChunk && own->second->due_since) own->second->due_since = executor_.now();
  }
  if (kind != Kind::kOutcome) return;
  for (auto each = by_source_.lower_bound({id, {}}); each != by_source_.end() && each->first == id; ++each)
    jobs_.at(each->second)->resting.set(true);
}

const Feed* Feeder::awaited_by(const Hash& job) const {
  const auto found = jobs_.find(submission_of(job));
  if (found == jobs_.end()) return nullptr;
  const Job& fed = *found->second;
  for (int i = 0; i < fed.record->feeds_size(); ++i) {
    if (!fed.copies[i]) return &fed.record->feeds(i);
  }
  return nullptr;
}

void Feeder::add_data(const Hash& job, RootOrder& order) const {
  const auto found = jobs_.find(submission_of(job));
  if (found == jobs_.end()) return;
  for (const std::optional<DataVersion>& copy : found->second->copies) *order.add_data() = copy.value();
}

const Feeder::Job* Feeder::job_needing(const Hash& source) const {
  for (auto each = by_source_.lower_bound({source, {}});
       each != by_source_.end() && submission_of(each->first) == source; ++each) {
    const Job& job = *jobs_.at(each->second);
    for (int i = 0; i < job.record->feeds_size(); ++i) {
      const bool is_from_it = job.record->feeds(i).job() == each->first.view() ||
                              std::ranges::count(job.forebears, each->first) > 0;
      if (is_from_it && !job.copies[i]) return &job;
    }
  }
  return nullptr;
}

Task<bool> Feeder::is_needed(Hash source) {
  // This replica may only just have heard of a job that resumes another.
  std::vector<JobPointer> heirs;
  for (const auto& [id, job] : jobs_) {
    if (!job->forebears.empty() && awaited_by(id) != nullptr) heirs.push_back(job);
  }
  for (const JobPointer& heir : heirs) co_await trace_forebears(*heir);
  for (const Time end = executor_.now() + kLinger; job_needing(source) != nullptr && executor_.now() < end;)
    co_await executor_.sleep(kLingerStep);
  const Job* job = job_needing(source);
  if (job != nullptr && !job->obstacle.empty())
    unavailable("job {} cannot make its copy now: {}", job->id.hex(), job->obstacle);
  co_return job != nullptr;
}

Task<> Feeder::follow(JobPointer job) {
  while (!job->ended) {
    job->resting = Future<bool>(executor_);
    try {
      if (merger_.serving()) co_await advance(*job);
      job->obstacle.clear();
    } catch (const StoreError& error) {
      job->obstacle = error.what();
    }
    if (!job->ended && awaited_by(job->id) == nullptr) co_return on_fed_(job->id);
    job->resting.set_after(kRest, true);
    co_await job->resting;
  }
}

Task<> Feeder::advance(Job& job) {
  co_await trace_forebears(job);
  bool has_work = false;
  for (int i = 0; i < job.record->feeds_size() && !job.ended; ++i) {
    const Feed& feed = job.record->feeds(i);
    if (job.copies[i] || !is_due(job, feed)) continue;
    job.copies[i] = co_await whole_copy(job.id, feed);
    if (!job.copies[i] && has_turn(job)) job.copies[i] = co_await make_copy(job, feed);
    has_work = has_work || !job.copies[i];
  }
  if (!has_work) job.due_since.reset();
}

Task<> Feeder::trace_forebears(Job& job) {
  while (!job.forebears.empty()) {
    const size_t known = job.forebears.size();
    const std::optional<JobRecord> last = co_await fetch_record(quorum_, job.forebears.back());
    // A deletion may be tracing them too.
    if (job.forebears.size() != known) continue;
    if (job.ended || !last || last->resumes().empty()) co_return;
    const Hash next = Hash::from_bytes(last->resumes());
    if (std::ranges::count(job.forebears, next) > 0) co_return;
    by_source_.emplace(job.forebears.emplace_back(next), job.id);
  }
}

// By this replica's records, so that a job which waits for days costs no messages. A full replica may lack
// the source's outcome.
bool Feeder::is_due(const Job& job, const Feed& feed) {
  const Hash source = source_of(feed);
  return ledger_.summary(copy_key(job.id, feed)) || !job.record->resumes().empty() ||
         ledger_.has_ended(source) || !ledger_.has(Kind::kJob, submission_of(source)) ||
         ledger_.room() == Room::kLast;
}

bool Feeder::has_turn(Job& job) {
  Time turn = *(job.due_since = job.due_since.value_or(executor_.now()));
  for (uint64_t replica = job.record->coordinator(); replica % kReplicas != peers_.self(); ++replica) {
    if (peers_.up(replica % kReplicas)) turn += kTurn;
  }
  return executor_.now() >= turn;
}

// What it returns is at a majority.
Task<std::optional<DataVersion>> Feeder::whole_copy(Hash job, const Feed& feed) {
  const std::optional<Record> record = co_await quorum_.fetch(copy_key(job, feed));
  if (!record) co_return std::nullopt;
  const auto copy = decode<DataVersion>(record->value());
  const std::optional<Manifest> chunks = co_await chunks_of(quorum_, copy);
  if (!chunks || co_await has_lost_chunks(quorum_, *chunks)) co_return std::nullopt;
  if (!ledger_.is_shared(record->key())) co_await quorum_.write(*record);
  co_return copy;
}

// Returns nothing if the source has not ended, or if the job now has.
Task<std::optional<DataVersion>> Feeder::make_copy(Job& job, const Feed& feed) {
  std::optional<Manifest> manifest;
  Outcome failure;
  try {
    manifest = co_await inherit(job, feed);
    if (!manifest) manifest = co_await read_source(job, feed);
  } catch (const Error& error) {
    const auto* cause = dynamic_cast<const StoreError*>(&error);
    if (cause != nullptr && cause->worth_retrying()) throw;
    failure.set_kind(Outcome::CLUSTER_FAILURE);
    failure.set_error(fmt::format("{}{}", kDependencyMessage, error.what()));
  }
  if (!failure.error().empty()) {
    // A peer may have made it, and so have let the source be deleted.
    const std::optional<DataVersion> copy = co_await whole_copy(job.id, feed);
    if (!copy) co_await fail(job, std::move(failure));
    co_return copy;
  }
  if (!manifest) co_return std::nullopt;
  DataVersion copy;
  copy.set_name(feed.name());
  copy.set_folder(bytes_of(job.id));
  copy.set_size_bytes(manifest->size_bytes());
  Writes writes;
  copy.set_hash(co_await store_chunk(job, manifest->SerializeAsString(), writes));
  co_await await_writes(writes, 0);
  co_await quorum_.write(make_record(copy_key(job.id, feed), 0, copy.SerializeAsString()));
  co_return copy;
}

Task<std::optional<Manifest>> Feeder::inherit(Job& job, const Feed& feed) {
  for (const Hash& forebear : job.forebears) {
    const Hash old = submission_of(forebear);
    const std::optional<DataVersion> copy = co_await fetch_copy(quorum_, old, feed);
    if (!copy) continue;
    std::optional<Manifest> stored = co_await chunks_of(quorum_, *copy);
    if (!stored) continue;
    stored->mutable_chunks()->RemoveLast();
    if (std::optional<Manifest> made = co_await copy_bytes(job, old, *stored, std::nullopt)) co_return made;
  }
  co_return std::nullopt;
}

// Throws StoreError (kRejected) if the job can never have those bytes.
Task<std::optional<Manifest>> Feeder::read_source(Job& job, const Feed& feed) {
  const Hash source = source_of(feed);
  JobView seen = co_await read_job(quorum_, source);
  co_await write_back(quorum_, source, seen);
  if (seen.deleted) reject("job {} was gone before it could be read", source.hex());
  if (!seen.job || !may_read(*job.record, *seen.job)) {
    seen.view.require_certain();
    reject("the store no longer has job {}", source.hex());
  }
  if (!seen.outcome) co_return std::nullopt;
  if (seen.outcome->kind() != Outcome::SAVED) {
    seen.view.require_certain(seen.job->witnesses());
    reject_unsaved(source, *seen.outcome);
  }

  Manifest stored = seen.outcome->result();
  uint64_t size_bytes = stored.size_bytes();
  std::optional<uint32_t> number;
  if (!feed.path().empty()) {
    const std::optional<Files> only = only_file(std::move(*stored.mutable_written()), feed.path());
    if (!only) reject("job {} wrote no file \"{}\"", source.hex(), feed.path());
    stored = pages_of(*only);
    size_bytes = only->list(0).size_bytes();
    number = only->list(0).number();
  }
  stored.clear_written();
  if (size_bytes > kMaxInputBytes)
    reject("{} would be over the limit of {} GiB for data", feed.name(), kMaxInputBytes >> 30);
  if (std::optional<Manifest> copy = co_await copy_bytes(job, source, stored, number)) co_return copy;
  if (co_await has_lost_chunks(quorum_, seen.outcome->result()) && !co_await take_back(quorum_, source, seen))
    reject("job {} has lost its result", source.hex());
  co_return std::nullopt;
}

// Takes only that file's pieces, if the chunks are pages. Returns nothing if one is missing.
Task<std::optional<Manifest>> Feeder::copy_bytes(Job& job, Hash source, const Manifest& stored,
                                                 std::optional<uint32_t> file) {
  Turnstile& turns = turns_.try_emplace(job.record->user(), executor_, kCopiesForEachUser).first->second;
  const bool is_large = !stored.chunks().empty();
  if (is_large) co_await turns.enter();
  const absl::Cleanup leave = [&] {
    if (is_large) turns.leave();
  };
  Manifest copy;
  std::string rest;
  Writes writes;
  for (int index = 0; index <= stored.chunks_size(); ++index) {
    const bool is_last = index == stored.chunks_size();
    std::string bytes;
    if (is_last) {
      bytes = stored.tail();
    } else {
      std::optional<Record> chunk =
          co_await quorum_.fetch(key_of(Kind::kChunk, source, stored.chunks(index)));
      if (!chunk) co_return std::nullopt;
      bytes = expand_chunk(std::move(*chunk->mutable_value()), plain_bytes_of(stored, index));
    }
    const size_t before = rest.size();
    if (file) {
      for_each_piece(bytes, [&](uint32_t number, std::string_view piece) {
        if (number == file) rest += piece;
      });
    } else {
      rest += bytes;
    }
    copy.set_size_bytes(copy.size_bytes() + rest.size() - before);
    while (rest.size() >= (is_last ? kMaxTailBytes + 1 : kChunkBytes)) {
      copy.add_chunks(co_await store_chunk(job, rest.substr(0, kChunkBytes), writes));
      rest.erase(0, kChunkBytes);
    }
  }
  co_await await_writes(writes, 0);
  copy.set_tail(std::move(rest));
  co_return copy;
}

// Adds its write to those under way, and returns its hash.
Task<std::string> Feeder::store_chunk(Job& job, std::string bytes, Writes& writes) {
  co_await await_writes(writes, kChunksUnderWay - 1);
  if (!job.ended) co_await fail(job, co_await shares_.excess_of(job.id));
  if (job.ended) unavailable("the job has ended");
  Record chunk = chunk_record(job.id, std::move(bytes));
  const std::string hash = chunk.key().substr(chunk.key().size() - sizeof(Hash));
  executor_.spawn(write_chunk(quorum_, std::move(chunk), writes.emplace_back(executor_)));
  co_return hash;
}

// If there is a failure, it always throws, so that nothing more is copied.
Task<> Feeder::fail(Job& job, std::optional<Outcome> failure) {
  if (!failure) co_return;
  co_await settle(quorum_, job.id, *failure);
  unavailable("{}", failure->error());
}

}  // namespace lazuli::store
