// Finds jobs by their --id keys. The JobIndex feeds it. One thread.
//
// Releases up to 0.2.0 did not store a job's key. But the id is a hash of the key and of what was stored, so
// each look-up tries its key on those jobs. A key that fits is added to the job's record.
//
// The key is gone for good if such a job was deleted before that, or if release 0.3.0 or an earlier one
// deleted the job. Their tombstones are empty, as those of uploads were until 0.5.0, and name no user either.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "store/services/job_records.h"

namespace lazuli::store {

class KeyIndex {
 public:
  KeyIndex(Executor& executor, Ledger& ledger, Quorum& quorum)
      : executor_(executor), ledger_(ledger), quorum_(quorum) {}

  // The job's record, or its tombstone.
  void note(Kind kind, const Hash& id, const JobRecord& job);
  void clear();

  // Summaries of the records, or else the tombstones, of the jobs with the key. They include all of the
  // asker's that it had been told of at the call, and may include others'. Throws StoreError.
  Task<std::vector<Record>> find(const net::Identity& asker, std::string key);
  // After find(): whether a deleted job of the asker's may have had a key that is gone.
  [[nodiscard]] bool has_forgotten_keys(const net::Identity& asker) const;

 private:
  void note_tombstone(const Hash& id, const JobRecord& remains);
  void add(const std::string& key, const Hash& id);
  Task<> try_on_keyless(const net::Identity& asker, const std::string& key);

  Executor& executor_;
  Ledger& ledger_;
  Quorum& quorum_;
  absl::flat_hash_map<std::string, std::vector<Hash>> jobs_;  // Some have been deleted.
  std::map<Hash, std::string> keyless_;                       // With their users.
  std::set<std::string> users_of_keyless_;                    // Of those that have been deleted.
  std::set<Hash> empty_tombstones_;
  std::set<Hash> uploads_;  // Those of them that a job's tombstone names.
};

}  // namespace lazuli::store
