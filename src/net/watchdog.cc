#include "net/watchdog.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <utility>

#include "base/error.h"
#include "base/memory.h"
#include "base/processor_time.h"

namespace lazuli::net {
namespace {

namespace fs = std::filesystem;

// A blocked thread still runs its signal handlers, which take less than one part in so many of its time.
constexpr int kLeastBusyParts = 20;
// For a round, and as much again for each GiB. One thread collects a GiB in a few seconds.
constexpr int kPatiencesPerAllowance = 10;

fs::path threads_of(pid_t process) {
  return process == getpid() ? "/proc/self/task" : fmt::format("/proc/{}/task", process);
}
fs::path folder_of(pid_t thread) { return threads_of(getpid()) / std::to_string(thread); }

bool is_runnable(const fs::path& thread) {
  std::string line;
  std::getline(std::ifstream(thread / "stat"), line);
  return line.substr(line.rfind(')') + 1).starts_with(" R");
}

bool is_another_runnable(pid_t process) {
  std::error_code error;
  for (fs::directory_iterator each(threads_of(process), error); each != fs::directory_iterator();
       each.increment(error)) {
    if (each->path() != folder_of(gettid()) && is_runnable(each->path())) return true;
  }
  return false;
}

}  // namespace

Duration Watchdog::usual_allowance(Duration patience) { return kPatiencesPerAllowance * patience; }

Watchdog::Watchdog(Duration patience, pid_t process, Duration least_allowance)
    : patience_(patience), process_(process), least_allowance_(least_allowance) {
  clock_getcpuclockid(process, &clock_);
}

Watchdog::Watchdog(Duration patience)
    : patience_(patience),
      process_(getpid()),
      thread_(gettid()),
      least_allowance_(usual_allowance(patience)) {
  LAZULI_CHECK(pthread_getcpuclockid(pthread_self(), &clock_) == 0);
}

void Watchdog::on_round() {
  if (std::exchange(is_spinning_, false)) least_allowance_ = 2 * computed_;
  last_.reset();
  without_progress_ = computed_ = {};
  peak_bytes_ = 0;
}

void Watchdog::look(Time now) {
  const Reading after{now, read_clock(clock_)};
  const std::optional<Reading> before = std::exchange(last_, after);
  if (!before) return;
  const Duration span = now - before->when;
  const Duration computed = after.processor_time - before->processor_time;
  const bool has_progressed =
      computed >= span / kLeastBusyParts ||
      (thread_ == 0 ? is_another_runnable(process_) : is_runnable(folder_of(thread_)));
  // A longer gap was a pause of the whole process.
  const Duration gap = std::min(span, 2 * kLookInterval);
  without_progress_ = has_progressed ? Duration{} : without_progress_ + gap;
  if (has_progressed) charge(std::min(computed, gap));
}

void Watchdog::charge(Duration computed) {
  computed_ += computed;
  peak_bytes_ = std::max(peak_bytes_, resident_bytes(process_));
  const double gibibytes = static_cast<double>(peak_bytes_) / (1 << 30);
  if (computed_ > least_allowance_ + gibibytes * kPatiencesPerAllowance * patience_) is_spinning_ = true;
}

}  // namespace lazuli::net
