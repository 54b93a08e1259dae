// The run.sh that `get` writes.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/hash.h"
#include "store/records.pb.h"

namespace lazuli::cli {

// Where a job's parts were written, from the script's folder. The lists are in the order of the job's record.
struct JobFiles {
  std::filesystem::path input;
  std::filesystem::path main;
  std::vector<std::filesystem::path> attached;
  std::map<std::string, std::pair<std::filesystem::path, uint64_t>> data;  // With sizes, by name.
  std::vector<std::pair<std::string, std::filesystem::path>> kernels;      // With their names.
  std::filesystem::path rows;                                              // Of a sweep.
};

// It attaches each file under the name that the program knows, wherever it had to be written.
std::string run_script(const Hash& id, const store::JobRecord& job, const JobFiles& files, int64_t seed);

}  // namespace lazuli::cli
