#include "node/process_group.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

#include "base/memory.h"
#include "base/processor_time.h"

namespace lazuli::node {
namespace {

namespace fs = std::filesystem;

// A whole group that is being stopped can look so once.
constexpr int kLooksToContinue = 2;
constexpr int kLooksToKill = 6;

std::string state_of(pid_t process) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), text, '\0');
  return text.substr(text.rfind(')') + 1, 2);
}

size_t threads_of(pid_t process) {
  // The folder has a link for each, and the usual two.
  struct stat folder{};
  return stat(fmt::format("/proc/{}/task", process).c_str(), &folder) == 0 && folder.st_nlink > 2
             ? folder.st_nlink - 2
             : 1;
}

Duration time_of_awaited_children(pid_t process) {
  constexpr int kFieldsBefore = 13;  // From the end of its name, which may hold any byte.
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (int field = 0; field < kFieldsBefore; ++field) fields >> text;
  int64_t user_ticks = 0;
  int64_t system_ticks = 0;
  fields >> user_ticks >> system_ticks;
  return Duration(1s) / sysconf(_SC_CLK_TCK) * (user_ticks + system_ticks);
}

size_t proportional_bytes(pid_t process) {
  std::ifstream summary(fmt::format("/proc/{}/smaps_rollup", process));
  size_t kibibytes = 0;
  for (std::string word; summary >> word && word != "Pss:";) continue;
  summary >> kibibytes;
  return kibibytes << 10;
}

}  // namespace

bool is_stopped(pid_t process) {
  const std::string state = state_of(process);
  return state == " T" || state == " t";
}

bool is_held_up(pid_t process) { return is_stopped(process) || state_of(process) == " D"; }

Duration ProcessGroup::Member::processor_time() const { return has_clock ? read_clock(clock) : Duration{}; }

ProcessGroup::ProcessGroup(pid_t leader) : leader_(leader) {}

void ProcessGroup::find_children() {
  of_ended_children_ = std::max(of_ended_children_, time_of_awaited_children(leader_.pid));
  children_.clear();
  std::error_code error;
  for (fs::directory_iterator each("/proc", error); each != fs::directory_iterator(); each.increment(error)) {
    if (pid_t pid = 0; absl::SimpleAtoi(each->path().filename().native(), &pid) && pid != leader_.pid &&
                       getpgid(pid) == leader_.pid)
      children_.emplace_back(pid);
  }
}

void ProcessGroup::forget_ended_children() {
  if (std::erase_if(children_, [&](const Member& child) { return getpgid(child.pid) != leader_.pid; }) > 0)
    of_ended_children_ = std::max(of_ended_children_, time_of_awaited_children(leader_.pid));
}

void ProcessGroup::rouse_children() {
  std::map<pid_t, Stop> before = std::exchange(stops_, {});
  for (const Member& child : children_) {
    if (!is_stopped(child.pid) || is_stopped(leader_.pid)) continue;
    Stop& stop = stops_[child.pid] = {child.processor_time(), 1};
    if (stop.processor_time == before[child.pid].processor_time) stop.looks += before[child.pid].looks;
    if (stop.looks >= kLooksToContinue) kill(child.pid, stop.looks >= kLooksToKill ? SIGKILL : SIGCONT);
  }
}

size_t ProcessGroup::threads() const {
  size_t count = threads_of(leader_.pid);
  for (const Member& child : children_) count += threads_of(child.pid);
  return count;
}

bool ProcessGroup::is_thread_of_leader(pid_t thread) const { return tgkill(leader_.pid, thread, 0) == 0; }

// The clock of a child that has been waited for reads 0, so none counts twice.
Duration ProcessGroup::processor_time() const {
  Duration time = leader_.processor_time() + of_ended_children_;
  for (const Member& child : children_) time += child.processor_time();
  return most_time_ = std::max(most_time_, time);
}

size_t ProcessGroup::sum_over_children(size_t (*measure)(pid_t)) const {
  size_t sum = 0;
  for (const Member& child : children_) sum += measure(child.pid) + page_table_bytes(child.pid);
  return sum;
}

size_t ProcessGroup::childrens_resident_bytes() const { return sum_over_children(resident_bytes); }

size_t ProcessGroup::childrens_proportional_bytes() const { return sum_over_children(proportional_bytes); }

}  // namespace lazuli::node
