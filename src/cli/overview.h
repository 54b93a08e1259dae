// What the cluster is doing and where a job's time went, as the terminal and the web page show them.
#pragma once

#include <string>
#include <vector>

#include "cli/format.h"
#include "store/protocol.pb.h"

namespace lazuli::cli {

// Each user's unfinished jobs, by name.
Table shares_table(const store::Usage& usage);
// Of another user's job it has only figures, and "-" for an id.
Table running_table(const store::Usage& usage);

struct ProfilePart {
  std::string name;   // What is no function is in brackets.
  double amount = 0;  // In seconds, or in bytes.
  double share = 0;
  bool is_local = false;  // It lies within the last part that is not.
};

std::vector<ProfilePart> profile_parts(const store::Stats& stats);
Table profile_table(const std::vector<ProfilePart>& parts);
std::vector<ProfilePart> heap_parts(const store::Stats& stats);
Table heap_table(const std::vector<ProfilePart>& parts);

}  // namespace lazuli::cli
