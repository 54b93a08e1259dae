// The store as a user's program sees it: blocking calls, over sockets.
//
// Each call tries the replicas in turn, and throws StoreError, whose text is meant for the user.
// Thread safety: one thread at a time, except for interrupt().
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/time.h"
#include "net/config.h"
#include "store/protocol.pb.h"
#include "store/records.pb.h"
#include "store/store_error.h"
#include "store/submission.h"

namespace lazuli::store {

// Thrown by the call that Client::interrupt ended.
class Interrupted : public Error {
 public:
  Interrupted() : Error("interrupted") {}
};

// Of a submission that was acknowledged.
struct Receipt {
  std::string key;
  std::string repeat_key;    // The --id that names this very job again: see Note [Repeats].
  bool is_repeat = false;    // An earlier submission made the job.
  bool is_outdated = false;  // It has other code or data than this one would have got.
};

struct JobFilter {
  std::string id_prefix;  // In bytes.
  std::string key;
  // The rest is only for when those two are empty.
  std::optional<std::string> user;
  std::optional<std::string> label;
  std::vector<JobState> states;
  size_t last = 0;        // Only so many of the newest, unless it is 0.
  bool is_brief = false;  // Of a finished job's counters, only `run_seconds` is wanted.
};

struct NodeList {
  std::vector<NodeState> nodes;              // By name.
  std::vector<std::string> absent_replicas;  // Their addresses.
  bool results_may_be_lost = false;
};

inline constexpr std::string_view kIncompleteListMessage =
    "some jobs are left out until the third replica is back, or full disks have room";

struct JobList {
  std::vector<JobStatus> jobs;  // Oldest first.
  // False while a restarted replica has not heard from both of its peers: jobs may then be missing.
  bool complete = true;
  std::set<std::string> users_of_deleted;  // Whose deleted jobs had the filter's key.
  std::set<std::string> ids_of_deleted;
  bool has_forgotten_keys = false;  // Further ones may have had it.
};

// "queued", "running", "saved", "failed", "cancelled" or "held".
std::string_view state_name(JobState state);

// "error", "time", "cpu", "memory", "quota", "dependency" or "cluster". Empty unless the job has failed.
std::string_view failure_kind(const JobStatus& status);

// Throws StoreError (kRejected) if the id is a sweep's.
void require_single(const Hash& job);
// Throws StoreError (kRejected), with the job's error or its state, unless it is saved.
void require_saved(const JobStatus& status);

class Client {
 public:
  using Sink = std::function<void(std::string_view)>;
  // A row's status has only its id, its own words as `arguments`, its state and its error.
  using RowSink = std::function<void(const JobStatus& row, std::string_view output, const Files& files)>;
  using Observer = std::function<void(const JobStatus&)>;

  explicit Client(const net::ClusterConfig& config);
  ~Client();

  // Returns the job's id once a majority has stored the job. If the error is kUnknown, its text gives the
  // `--id` to repeat the submission with. After any other error the submission never runs.
  Hash submit(const Submission& submission);
  // Submits a job that goes on from the last snapshot of one that has stopped. It has that one's memory
  // limit.
  Hash resume(const Hash& job, const JobLimits& limits, const std::string& key);
  // Of the last submission. After kUnknown it has only the keys.
  [[nodiscard]] const Receipt& receipt() const;
  JobStatus status(const Hash& job);
  // Returns as soon as the job is saved, failed or cancelled, and outlasts any outage of the store. Calls
  // `observer`, if set, about four times a second until then.
  JobStatus wait(const Hash& job, const Observer& observer = {});
  // Throws kRejected, with the job's error, unless it is saved. After wait(), it needs no further request.
  Manifest saved(const Hash& job);
  // These two call `sink` only once all has been fetched and checked. The first gives standard output.
  void result(const Hash& job, const Manifest& saved, const Sink& sink);
  void file(const Hash& job, Files files, const std::string& path, const Sink& sink);
  // Gives each piece of standard output, checked, as it comes.
  void output(const Hash& job, const Manifest& saved, const Sink& sink);
  // Gives each page that those files have a part in, checked, as it comes.
  void pages(const Hash& job, const Files& files, const Sink& sink);
  // Gives a sweep's rows in order, each as it is now, with its whole result if it is saved.
  void rows(const Hash& sweep, const RowSink& sink);
  // Likewise the first few of those rows. Returns how many.
  size_t some_rows(const Hash& sweep, const std::vector<uint32_t>& numbers, const RowSink& sink);
  // Gives each once it has ended, and outlasts any outage of the store.
  void follow_rows(const Hash& sweep, const RowSink& sink);
  // Like wait(), but also gives `sink` the job's output so far, and then as it comes.
  JobStatus watch(const Hash& job, const Sink& sink, const Observer& observer);
  // What was submitted, with the whole program.
  JobRecord job(const Hash& job);
  // Gives each piece, checked, as it comes.
  void input(const Hash& job, const Manifest& manifest, const Sink& sink);
  // The user's own jobs; everyone's for a holder of the cluster key.
  JobList list(const JobFilter& filter = {});
  // Returns the job's final status, which is not CANCELLED if it finished first.
  JobStatus cancel(const Hash& job);
  // Holds or releases it, and returns its status.
  JobStatus hold(const Hash& job, bool is_held);
  // The timeline so far, as its root wrote it.
  std::string trace(const Hash& job);

  // Deletes a finished job, with its input and result.
  void remove(const Hash& job);
  // Deletes the listed jobs that are finished and were submitted at least `age` ago, and returns how many.
  // Also calls sweep_uploads.
  size_t prune(Duration age);
  // Deletes inputs that no job has, and whose submissions began at least `age` ago, or a day ago. Does
  // nothing while a replica is away.
  void sweep_uploads(Duration age);

  // Checks modules, and publishes all or none, with one number. They may import the library and other pushed
  // modules. One file is published with the rest of its package, and only its own version is returned. `user`
  // is as in Submission.
  std::vector<ModuleVersion> push(const Program& package, const std::string& user = {},
                                  bool is_whole_package = false, const packages::CabalFile& cabal = {});
  // Throws what a push of this whole package would, as far as its sources show. It publishes nothing.
  void check_push(const Program& package, const std::string& user, const packages::CabalFile& cabal);
  // The program, with the pushed modules that it needs appended.
  Program resolve(const Program& program, const Versions& pins = {});
  // Version 0 is the newest.
  Source module(const std::string& name, uint64_t version);
  // Every version of one module, oldest first; or, given no name, the newest version of every module.
  std::vector<ModuleVersion> modules(const std::string& name = {});

  // Returns once a majority has stored it.
  DataVersion put(const NewData& data);
  // What a job of the user's would get. Version 0 is the newest. The owner may be empty.
  DataVersion find_data(const std::string& name, uint64_t version, const std::string& owner);
  // The copies that the job has so far of other jobs' results.
  std::vector<DataVersion> fed_data(const Hash& job);
  // Every version that the user may use, of one name or of all, oldest first.
  std::vector<DataVersion> list_data(const std::string& name = {});
  // Gives each piece, checked, as it comes. Through a job that has it, it can be read after its deletion.
  void read_data(const DataVersion& data, const std::optional<Hash>& job, const Sink& sink);
  // Version 0 means all, with those of puts that may yet land. Returns false if there was none. `user` is as
  // in Submission.
  bool remove_data(const std::string& name, uint64_t version, const std::string& user);

  // These need the cluster key. add_user returns the identity for Credential::for_user, and revokes any
  // earlier credential of that name.
  net::Identity add_user(const std::string& name);
  void revoke_user(const std::string& name);
  void set_allowance(const SetAllowance& change);
  std::vector<User> users();
  // Ends the warning that results may be lost, and admits the users again.
  void accept_loss();
  // The file gets all that was acknowledged before the call, or else does not change.
  void back_up(const std::filesystem::path& file);

  NodeList nodes();
  // The sums over those jobs. The unfinished ones are oldest first.
  Usage usage(GetUsage::Jobs jobs);

  // Makes the current call, or else the next, throw Interrupted. Safe in a signal handler.
  // A commit that has been sent is awaited, since a cancellation could overtake it.
  void interrupt();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace lazuli::store
