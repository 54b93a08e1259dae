// A client's protocol logic. Client runs it over sockets, and tests run it under the simulator. Client's
// header says what each operation promises. One thread. All throw StoreError.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "packages/catalogue.h"
#include "store/backup.h"
#include "store/chunk_writer.h"
#include "store/client.h"
#include "store/row_ids.h"
#include "store/rpc/replica_caller.h"

namespace lazuli::store {

class Session : public net::Process {
 public:
  // Makes fresh keys from `secret`, which must differ between sessions. `date` gives the time since 1970.
  Session(net::Transport& transport, std::vector<net::Address> replicas, const Hash& secret,
          std::function<Duration()> date, std::optional<Hash> followed = {});
  ~Session() override { executor_.clear(); }

  void on_message(net::Message message, Time now) override;
  void on_peer_lost(const net::Peer& peer, Time now) override;
  Time step(Time now) override { return executor_.run(now); }

  [[nodiscard]] Executor& executor() { return executor_; }
  // True while a submission may have taken effect and its caller has not been told.
  [[nodiscard]] bool is_committing() const { return is_committing_; }

  [[nodiscard]] const Receipt& receipt() const { return receipt_; }
  // The job that it has been told exists, and for which it waits through outages.
  [[nodiscard]] std::optional<Hash> followed() const { return followed_; }
  [[nodiscard]] bool is_turned_away() const { return caller_.is_turned_away(); }

  // `user` is the credential's, and is empty for the cluster key.
  Task<Hash> submit(Submission submission, std::string user);
  Task<Hash> resume(Hash job, JobLimits limits, std::string key);
  Task<JobStatus> status(Hash job);
  Task<JobStatus> wait(Hash job, Client::Observer observer);
  Task<Manifest> saved(Hash job);
  // Gives each piece, checked, as it comes: the caller holds them back until this returns.
  Task<> result(Hash job, Client::Sink sink);
  Task<> download(Hash job, ChunkWriter::Stream stream, Manifest manifest, Client::Sink sink);
  Task<> rows(Hash sweep, Client::RowSink sink);
  // Gives the sink the first of those rows, and as many after it as the reply has.
  Task<Reply> some_rows(Hash sweep, std::span<const uint32_t> numbers, const Client::RowSink& sink);
  Task<> follow_rows(Hash sweep, Client::RowSink sink);
  Task<JobStatus> watch(Hash job, Client::Sink sink, Client::Observer observer);
  Task<std::string> trace(Hash job);
  Task<JobList> list(JobFilter filter = {});
  Task<JobStatus> cancel(Hash job);
  Task<std::vector<ModuleVersion>> push(Program package, std::string user, bool is_whole_package = false,
                                        packages::CabalFile cabal = {}, bool only_checks = false);
  Task<Program> resolve(Program program, Versions pins);
  Task<DataVersion> put(NewData data);
  Task<DataVersion> find_data(std::string name, uint64_t version, std::string user, std::string owner = {});
  Task<> read_data(DataVersion data, std::optional<Hash> job, Client::Sink sink);
  Task<bool> remove_data(std::string name, uint64_t version, std::string user = {});
  Task<> remove(Hash job);
  Task<size_t> prune(Duration age);
  Task<> sweep_uploads(Duration age);
  Task<Epoch> back_up(Table& table, Transact transact) {
    return copy_store(rpc_, caller_.replicas(), table, std::move(transact));
  }
  // For the requests that need nothing but a reply. It takes a change of a user, a hold or a deletion,
  // through both of its steps.
  Task<Reply> ask(Request request);

 private:
  // Long enough for a replica to start again, or for the transport to give up on a silent one.
  static constexpr Duration kPatience = 3s;

  // The store has no room for a submission, which a repeat does not need.
  using Refusal = std::optional<StoreError>;
  // Puts such an error there, unless that is null, and throws any other.
  static Task<> note_refusal(Task<> task, Refusal* refusal);

  // Makes the choice again and again, until the catalogue has all that it asks for.
  Task<> choose(std::string user, std::function<void(packages::Catalogue&)> choice);
  Task<Prepare> lock(Program program, Versions pins);
  // Gives a push of one file the other modules of its package.
  Task<> complete(Push& push);
  Task<> append(ChunkWriter& writer, const Reader& read, Refusal* refusal);
  // With `refusal`, it reads on to the end even if the store has no room.
  Task<Manifest> upload(const Submission& submission, std::string nonce, Refusal* refusal = nullptr);
  Task<> upload_pages(std::vector<std::string> pages, std::string nonce);
  Task<> discard_upload(std::string nonce);
  Task<> try_briefly(Request request);
  // Gives the commit its data and its whole program. Returns whether that reads its input.
  Task<bool> prepare(const Submission& submission, Commit& commit);
  // Likewise, but it takes them from the job that the given origin names, if that exists.
  Task<bool> prepare_repeat(const Submission& submission, std::string user, Commit& commit);
  Task<bool> has_been_submitted(std::string user, const Commit& commit);
  Task<std::pair<Hash, JobRecord>> find_work(Hash job, Commit resuming);
  Task<> copy_input(Hash job, const Manifest& input, std::string nonce);
  Task<> choose_origin(std::string user, Commit& commit);
  Task<> commit_or_find(Request request, std::string user, Refusal refusal);
  Task<> send_commit(Request request, Hash job);
  Task<> fetch_chunk(Hash job, ChunkWriter::Stream stream, const Manifest& manifest, int index,
                     Future<Reply> reply);
  Task<> transfer(Hash job, Request request, Future<Reply> reply);
  using Asker = std::function<Task<>(int, Future<Reply>)>;
  // Has several requests under way, and takes their replies in order.
  Task<> for_each_chunk(int chunks, Asker ask_about, std::function<void(int, Reply&)> take = {});
  // The sink gets the chunks in those replies, and the tail.
  Task<> read_chunks(const Manifest& manifest, Asker ask_about, Client::Sink sink);
  Task<Manifest> copy_result(Hash job, std::string nonce);
  Task<Reply> get_status(Hash job, bool linger, bool followed);
  // It, or its sweep.
  [[nodiscard]] bool follows(const Hash& job) const {
    return followed_ == job || followed_ == submission_of(job);
  }
  [[nodiscard]] Duration patience_for(const Hash& job, Duration otherwise) const;
  std::string fresh_name();

  bool is_committing_ = false;  // It outlives the executor's tasks.
  Executor executor_;
  Rpc rpc_;
  ReplicaCaller caller_;
  Hash secret_;
  std::function<Duration()> date_;
  std::optional<Hash> followed_;
  Receipt receipt_;
  Reply last_saved_;  // The last status that said SAVED, with its manifest.
};

}  // namespace lazuli::store
