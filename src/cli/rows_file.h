// The file that --each names: one row for each line that is not blank.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "store/sweep.pb.h"

namespace lazuli::cli {

// Splits each line as a shell would, but expands nothing. Throws ExitError, with the name and the line.
std::vector<store::Row> parse_rows(std::string_view text, const std::string& name);
// Likewise. It may be a pipe.
std::vector<store::Row> read_rows(const std::string& path);
// A line that gives that row, with its end.
std::string line_of(const google::protobuf::RepeatedPtrField<std::string>& words);

}  // namespace lazuli::cli
