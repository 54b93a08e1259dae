// How the command line names data:
//
//     NAME[=VERSION]   NAME=user:USER[/VERSION]   NAME=job:JOB[/PATH]
//
// All throw ExitError for wrong usage.
#pragma once

#include <string>
#include <vector>

#include "cli/commands.h"

namespace lazuli::cli {

struct DataName {
  std::string name;
  uint64_t version = 0;  // The newest.
  std::string owner;
  std::string job;  // As the user named it.
  std::string path;

  auto operator<=>(const DataName&) const = default;
};

DataName parse_data_name(const std::string& text);
// What follows the "=".
std::string source_text(const store::Feed& feed);
// Those of --data, each once, by name.
std::vector<DataName> data_names(const ProgramOptions& program);
// Of those, the results of jobs.
std::vector<store::Feed> find_feeds(store::Client& client, const ProgramOptions& program);

}  // namespace lazuli::cli
