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
  std::string name;  // What is no function is in brackets.
  double seconds = 0;
  double share = 0;
};

std::vector<ProfilePart> profile_parts(const store::Stats& stats);
Table profile_table(const std::vector<ProfilePart>& parts);

}  // namespace lazuli::cli
