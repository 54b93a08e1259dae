// What a job writes with Debug.Trace or to stderr. Only its start and its end are kept. Thread-safe.
#pragma once

#include <mutex>
#include <string>
#include <string_view>

namespace lazuli::worker {

class JobLog {
 public:
  static constexpr size_t kMaxBytes = size_t{32} << 10;

  static void shorten(std::string& text) {
    constexpr std::string_view kGap = "\n[...]\n";
    if (text.size() > kMaxBytes) text.replace(kMaxBytes / 2, text.size() - kMaxBytes + kGap.size(), kGap);
  }

  void append(std::string_view text) {
    const std::scoped_lock lock(mutex_);
    text_.append(text);
    if (text_.size() > 2 * kMaxBytes) shorten(text_);
  }

  std::string text() {
    const std::scoped_lock lock(mutex_);
    shorten(text_);
    return text_;
  }

 private:
  std::mutex mutex_;
  std::string text_;
};

}  // namespace lazuli::worker
