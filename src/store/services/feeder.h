// Gives jobs the results of other jobs, as data. One thread.
//
// Note [Feeds]
// A feed names the output, or one file, of another job: its source. Once that is saved, a replica copies the
// bytes into the fed job's own folder, and then writes a record that describes them as stored data. So nodes
// read them as they do any data, they count against the job's user, and they go when the job does.
//
//                 the source is saved           the chunks, and then their record, are at a majority
//     waiting -------------------------> copying ---------------------------------------------------> fed
//        |  it ends otherwise, or is gone   |  no such file, too large, lost, or over the quota
//        +----------------------------------+----------------------------------------------------> failed
//
// Every replica follows every feed, and they take turns at copying. Two that copy at once write the same
// records. Each checks the copy for itself before it starts the job, so after a loss it is made again.
// A job that resumes another has that one's copies for its sources, and the copies of any that that one
// resumes in its turn: it may have ended before it had its own.
//
// A submission marks the source, and then looks for an announcement of its deletion. A deletion announces
// itself, and then looks for the mark. If it finds one, it waits until no job lacks its copy. A
// submission looks again once its job exists, and if it then finds the announcement, it is acknowledged only
// with its copy.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "store/rpc/turnstile.h"
#include "store/services/disk_shares.h"
#include "store/services/job_records.h"

namespace lazuli::store {

// Each of these throws StoreError. This one does unless the job's user may read all its sources.
Task<> mark_sources(Quorum& quorum, const JobRecord& job);
// Whether any job has been submitted with it, or with one of its rows, for a source.
Task<bool> is_source(Quorum& quorum, Hash id, const JobRecord& job);
// Nothing if it has not been made.
Task<std::optional<DataVersion>> fetch_copy(Quorum& quorum, Hash job, const Feed& feed);

class Feeder {
 public:
  Feeder(Executor& executor, const Peers& peers, Ledger& ledger, Merger& merger, Quorum& quorum,
         DiskShares& shares, std::function<void(const Hash&)> on_fed)
      : executor_(executor),
        peers_(peers),
        ledger_(ledger),
        merger_(merger),
        quorum_(quorum),
        shares_(shares),
        on_fed_(std::move(on_fed)) {}

  // These two are for every unfinished job that has a record of its own.
  void add(const Hash& id, const std::shared_ptr<const JobRecord>& record);
  void remove(const Hash& id);
  void on_stored(const Record& record);

  // One that the job, or its sweep, is still without. Null if there is none.
  [[nodiscard]] const Feed* awaited_by(const Hash& job) const;
  // For a job that awaits none.
  void add_data(const Hash& job, RootOrder& order) const;
  // Whether a job still lacks its copy of that one's bytes after a moment. Throws StoreError if the copying
  // is stuck.
  Task<bool> is_needed(Hash source);

 private:
  struct Job {
    Hash id;
    std::shared_ptr<const JobRecord> record;
    std::vector<std::optional<DataVersion>> copies;  // For each feed.
    Future<bool> resting;
    std::vector<Hash> forebears;    // The job that it resumes, the one that that resumes, and so on.
    std::optional<Time> due_since;  // When there was first something to do, or a peer last did some of it.
    std::string obstacle;           // What ended the last try.
    bool ended = false;
  };
  using JobPointer = std::shared_ptr<Job>;
  using Writes = std::deque<Future<std::optional<StoreError>>>;

  [[nodiscard]] const Job* job_needing(const Hash& source) const;
  Task<> follow(JobPointer job);
  Task<> advance(Job& job);
  Task<> trace_forebears(Job& job);
  bool is_due(const Job& job, const Feed& feed);
  bool has_turn(Job& job);
  Task<std::optional<DataVersion>> whole_copy(Hash job, const Feed& feed);
  Task<std::optional<DataVersion>> make_copy(Job& job, const Feed& feed);
  Task<std::optional<Manifest>> inherit(Job& job, const Feed& feed);
  Task<std::optional<Manifest>> read_source(Job& job, const Feed& feed);
  Task<std::optional<Manifest>> copy_bytes(Job& job, Hash source, const Manifest& stored,
                                           std::optional<uint32_t> file);
  Task<std::string> store_chunk(Job& job, std::string bytes, Writes& writes);
  Task<> fail(Job& job, std::optional<Outcome> failure);

  Executor& executor_;
  const Peers& peers_;
  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  DiskShares& shares_;
  const std::function<void(const Hash&)> on_fed_;

  std::map<Hash, JobPointer> jobs_;            // Those with feeds.
  std::set<std::pair<Hash, Hash>> by_source_;  // Each source with each of those.
  std::map<std::string, Turnstile> turns_;     // By user. A copy holds some chunks in memory.
};

}  // namespace lazuli::store
