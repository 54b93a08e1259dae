// Errors that a caller can handle are thrown as Error. Invariants are checked in every build. A broken one
// stops the process, unless it concerns only one job's data: that must not end a node which others share.
#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace lazuli {

class Error : public std::runtime_error {
 public:
  template <typename... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

[[noreturn]] void check_failed(const char* condition, const char* file, int line);
// Throws std::logic_error.
[[noreturn]] void job_check_failed(const char* condition, const char* file, int line);

}  // namespace lazuli

#define LAZULI_CHECK(condition)                      \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? static_cast<void>(0)                        \
       : ::lazuli::check_failed(#condition, __FILE__, __LINE__))

#define LAZULI_CHECK_JOB(condition)                  \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? static_cast<void>(0)                        \
       : ::lazuli::job_check_failed(#condition, __FILE__, __LINE__))
