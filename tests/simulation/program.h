// A compiled program with its arguments.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "code/executable.h"
#include "store/job.pb.h"

namespace lazuli::simulation {

struct Answer {
  std::string output;
  std::string error;  // If there is one, the output is empty.
  std::map<std::string, std::string> files;

  bool operator==(const Answer&) const = default;
};

// By path.
std::map<std::string, std::string> contents_of(const store::Files& files,
                                               const std::vector<std::string>& pages);

struct Program {
  // Throws Error.
  static Program compile(const std::filesystem::path& main_file, std::vector<std::string> arguments);
  // As `lazuli eval` would, perhaps in its second run.
  [[nodiscard]] Answer evaluate(bool searches_in_order = false) const;

  store::Program source;
  code::Executable executable;
  std::vector<std::string> arguments;
  std::string input;                        // Only a cluster reads these two.
  std::map<std::string, std::string> data;  // Stored, by name.
};

}  // namespace lazuli::simulation
