// What a job writes with Debug.Trace or to stderr. Only its start and its end are kept. Thread-safe.
#pragma once

#include <mutex>
#include <string>
#include <string_view>

namespace lazuli::worker {

class JobLog {
 public:
  static constexpr size_t kMaxBytes = size_t{32} << 10;

  static void shorten(std::string& text);

  void append(std::string_view text);
  std::string text();

 private:
  std::mutex mutex_;
  std::string text_;
};

}  // namespace lazuli::worker
