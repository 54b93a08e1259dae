// What `result` and `run` give: a job's output, or a line of JSON for each row of a sweep, and the files.
#pragma once

#include "cli/format.h"
#include "store/client.h"

namespace lazuli::cli {

// A line's `args`, `state`, `failure_kind` and `error`.
Json outcome_json(const store::JobStatus& status);

struct Reading {
  std::string output_dir;  // For the files, unless it is empty. If they cannot go there, the rest is printed.
  bool waits = false;      // For rows that turn out to have lost their results, and run again.
};

void print_result(store::Client& client, const Hash& job, const Reading& reading,
                  const store::Client::Sink& print);
// Prints every line or none. Then it throws ExitError if any is not of a saved result. Each row's files go to
// a folder with its number.
void print_result_lines(store::Client& client, const Hash& job, const Reading& reading);
// Prints each row's line once it has ended. Then it throws likewise.
void follow_result_lines(store::Client& client, const Hash& job);

}  // namespace lazuli::cli
