// The program's exit codes. Users' scripts depend on them. A plain Error exits with kFailed.
#pragma once

#include <string>
#include <string_view>

#include "base/error.h"

namespace lazuli::cli {

inline constexpr int kFailed = 1;
inline constexpr int kWrongUsage = 2;
inline constexpr int kUnavailable = 69;
inline constexpr int kUnknown = 75;

class ExitError : public Error {
 public:
  ExitError(int code, std::string_view message) : Error("{}", message), code_(code) {}

  [[nodiscard]] int code() const { return code_; }

 private:
  int code_;
};

int exit_code_of(const std::exception& error);
// Whether the same command may succeed later, with nothing changed by its user.
bool may_pass(const std::exception& error);

// Prints the message, and returns the exit code for it.
int report(const std::exception& error);
int report(std::string_view message, int code);

// For a submission whose outcome is unknown.
void note_key_to_repeat(const std::string& key);
// For --report-to: a line of JSON with the exit code, and the last failure that was reported.
void write_report(int descriptor, int code);

}  // namespace lazuli::cli
