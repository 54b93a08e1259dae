#include "base/error.h"

#include <cstdio>
#include <cstdlib>

namespace lazuli {

void check_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "lazuli: internal error at {}:{}: {}\n", file, line, condition);
  std::abort();
}

void job_check_failed(const char* condition, const char* file, int line) {
  throw std::logic_error(fmt::format("a check failed at {}:{}: {}", file, line, condition));
}

}  // namespace lazuli
