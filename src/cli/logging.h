// Sends the log to standard error, as text or as one JSON object a line.
#pragma once

#include <string>

namespace lazuli::cli {

// Warnings, as text.
void start_command_log();
// It never blocks: see log_writer.h. `process` names the node or replica in every line. `format` is "text" or
// "json".
void start_server_log(const std::string& process, const std::string& level, const std::string& format);

}  // namespace lazuli::cli
