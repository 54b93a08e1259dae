#include "worker/job_log.h"

namespace lazuli::worker {

void JobLog::shorten(std::string& text) {
  constexpr std::string_view kGap = "\n[...]\n";
  if (text.size() > kMaxBytes) text.replace(kMaxBytes / 2, text.size() - kMaxBytes + kGap.size(), kGap);
}

void JobLog::append(std::string_view text) {
  const std::scoped_lock lock(mutex_);
  text_.append(text);
  if (text_.size() > 2 * kMaxBytes) shorten(text_);
}

std::string JobLog::text() {
  const std::scoped_lock lock(mutex_);
  shorten(text_);
  return text_;
}

}  // namespace lazuli::worker
