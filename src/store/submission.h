// What a user hands over to start a job.
#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/hash.h"
#include "packages/manifest.h"
#include "store/job.pb.h"

namespace lazuli::store {

using packages::Versions;

// Fills the start of the buffer, and returns how much: 0 at the end.
using Reader = std::function<size_t(std::span<char>)>;

struct Submission {
  // The main module first, then the user's own modules. Other imports are looked up among pushed modules.
  Program program;
  std::vector<std::string> arguments;
  std::vector<Row> rows;  // If there are any, it is a sweep.
  // Called only if the compiled program can use its input. Unset means an empty input.
  Reader read_input;
  std::map<std::string, Reader> files;             // By name.
  Versions data;                                   // Stored data to attach. Version 0 is the newest.
  std::map<std::string, std::string> data_owners;  // For those of its names that say whose they mean.
  std::vector<Feed> feeds;                         // In the order of their names.
  // As far as they are known beforehand, so that a refusal need not wait for the upload.
  uint64_t input_bytes = 0;
  uint64_t file_bytes = 0;
  // The same key, program, arguments and input name the same job. Empty means a fresh key.
  std::string key;
  std::string label;
  JobLimits limits;
  // Pushed modules to take at a given version and not at their newest.
  Versions versions;
  // Only for holders of the cluster key: whose job it is. Empty means "operator".
  std::string user;
};

// What a user hands over to store data.
struct NewData {
  std::string name;
  Reader read;
  uint64_t size_bytes = 0;  // As far as it is known beforehand.
  std::optional<Hash> job;  // If set, the data is its result.
  bool is_shared = false;
  std::string user;  // As in Submission.
};

}  // namespace lazuli::store
