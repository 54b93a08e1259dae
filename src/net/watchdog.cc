#include "net/watchdog.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <utility>

#include "base/awaiting.h"
#include "base/error.h"
#include "base/processor_time.h"

namespace lazuli::net {
namespace {

namespace fs = std::filesystem;

constexpr const char* kThreads = "/proc/self/task";
// A blocked thread still runs its signal handlers, which take less than one part in so many of its time.
constexpr int kLeastBusyParts = 20;

fs::path folder_of(pid_t thread) { return fs::path(kThreads) / std::to_string(thread); }

bool is_runnable(const fs::path& thread) {
  std::string line;
  std::getline(std::ifstream(thread / "stat"), line);
  return line.substr(line.rfind(')') + 1).starts_with(" R");
}

bool is_another_runnable() {
  std::error_code error;
  for (fs::directory_iterator each(kThreads, error); each != fs::directory_iterator();
       each.increment(error)) {
    if (each->path() != folder_of(gettid()) && is_runnable(each->path())) return true;
  }
  return false;
}

}  // namespace

Watchdog::Watchdog(Duration patience)
    : patience_(patience), thread_(gettid()), awaits_threads_(AwaitingThreads::flag()) {
  LAZULI_CHECK(pthread_getcpuclockid(pthread_self(), &clock_) == 0);
}

void Watchdog::on_round() {
  last_.reset();
  without_progress_ = {};
}

void Watchdog::look(Time now) {
  const Reading after{now, read_clock(clock_), process_processor_time() - thread_processor_time()};
  const std::optional<Reading> before = std::exchange(last_, after);
  if (!before) return;
  // A longer gap was a pause of the whole process.
  const Duration gap = std::min(now - before->when, 2 * kLookInterval);
  without_progress_ = has_progressed(*before, after) ? Duration{} : without_progress_ + gap;
}

bool Watchdog::has_progressed(const Reading& before, const Reading& after) const {
  const Duration least = (after.when - before.when) / kLeastBusyParts;
  if (awaits_threads_) return after.others_time - before.others_time >= least || is_another_runnable();
  return after.loop_time - before.loop_time >= least || is_runnable(folder_of(thread_));
}

}  // namespace lazuli::net
