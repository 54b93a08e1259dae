#include "node/crash_record.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <string>
#include <tuple>
#include <utility>

#include "net/arrival_signal.h"

namespace lazuli::node {
namespace {

constexpr std::array kFatalSignals{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP};
// A kill that came longer than this before the node's end is not taken for its cause.
constexpr Duration kCountInterval = 1s;

// The whole file, unless that is empty.
struct Entry {
  uint64_t incarnation = 0;
  Hash job;
  int64_t signal = 0;  // If it is 0, the job is the largest, and the next two say how the machine stood.
  uint64_t boot = 0;
  uint64_t kills_for_memory = 0;
};

// What the handler needs.
struct Watched {
  pid_t process = 0;
  int file = -1;
  uint64_t incarnation = 0;
  std::array<struct sigaction, NSIG> actions_before{};
};

Watched watched;
thread_local const Hash* blamed = nullptr;

void write_entry(const Entry& entry) { std::ignore = pwrite(watched.file, &entry, sizeof entry, 0); }
void clear_entry() { std::ignore = ftruncate(watched.file, 0); }

void on_fatal_signal(int signal, siginfo_t* info, void* /*context*/) {
  // A forked child has the handler too.
  if (blamed != nullptr && getpid() == watched.process) write_entry({watched.incarnation, *blamed, signal});
  sigaction(signal, &watched.actions_before[signal], nullptr);
  // A fault comes again by itself, with its address.
  if (info->si_code <= 0 || signal == SIGTRAP) std::ignore = raise(signal);
}

}  // namespace

CrashRecord::Blame::Blame(const std::optional<Hash>& job)
    : outer_(std::exchange(blamed, job ? &*job : nullptr)) {}

CrashRecord::Blame::~Blame() { blamed = outer_; }

CrashRecord::CrashRecord(const std::filesystem::path& file, uint64_t incarnation, std::filesystem::path root)
    : root_(std::move(root)) {
  std::error_code ignored;
  std::filesystem::create_directories(file.parent_path(), ignored);
  file_ = Descriptor(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  Entry last;
  if (pread(file_.get(), &last, sizeof last, 0) == sizeof last &&
      (last.signal != 0 || (last.boot == boot() && last.kills_for_memory < kills_for_memory()))) {
    previous_.set_job(std::string(last.job.view()));
    previous_.set_incarnation(last.incarnation);
    previous_.set_cause(last.signal == 0 ? "was killed by the kernel for want of memory"
                                         : "crashed with signal " + std::to_string(last.signal));
  }
  watched = {getpid(), file_.get(), incarnation};
  clear_entry();

  watch_this_thread();
  struct sigaction action{};
  action.sa_sigaction = &on_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigfillset(&action.sa_mask);
  for (const int signal : kFatalSignals) sigaction(signal, &action, &watched.actions_before.at(signal));
}

CrashRecord::~CrashRecord() {
  for (const int signal : kFatalSignals) sigaction(signal, &watched.actions_before[signal], nullptr);
  clear_entry();
}

void CrashRecord::watch_this_thread() {
  net::ensure_signal_stack();
  sigset_t fatal;
  sigemptyset(&fatal);
  for (const int signal : kFatalSignals) sigaddset(&fatal, signal);
  pthread_sigmask(SIG_UNBLOCK, &fatal, nullptr);
}

void CrashRecord::set_largest_job(const std::optional<Hash>& job, Time now) {
  if (job == largest_ && (!job || now < written_at_ + kCountInterval)) return;
  largest_ = job;
  written_at_ = now;
  if (!job) return clear_entry();
  write_entry({watched.incarnation, *job, 0, boot(), kills_for_memory()});
}

uint64_t CrashRecord::boot() const {
  std::string id;
  std::ifstream(root_ / "proc/sys/kernel/random/boot_id") >> id;
  return Hash::of(id).prefix();
}

// On the whole machine, since a node's control group may be made anew with it.
uint64_t CrashRecord::kills_for_memory() const {
  std::ifstream counters(root_ / "proc/vmstat");
  std::string name;
  for (uint64_t count = 0; counters >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return 0;
}

}  // namespace lazuli::node
