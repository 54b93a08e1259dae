// The program's exit codes. Users' scripts depend on them. A plain Error exits with kFailed.
#pragma once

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

// Prints the message, and returns the exit code for it.
int report(const std::exception& error);
int report(std::string_view message, int code);

}  // namespace lazuli::cli
