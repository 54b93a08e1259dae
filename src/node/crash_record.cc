#include "node/crash_record.h"

#include <fcntl.h>
#include <poll.h>
#include <semaphore.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <fstream>
#include <string>
#include <system_error>
#include <tuple>
#include <utility>

#include "net/arrival_signal.h"

namespace lazuli::node {
namespace {

constexpr std::array kFatalSignals{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP};
// A kill that came longer than this before the node's end is not taken for its cause.
constexpr Duration kCountInterval = 1s;
constexpr int kMostWaitForLastWordsMs = 500;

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

// From the first thread that crashes to the messenger.
struct LastWords {
  sem_t call{};
  std::atomic<bool> is_awaited = false;  // The messenger is there, and has not yet told.
  std::atomic<bool> is_taken = false;
  std::optional<Entry> entry;
};

Watched watched;
LastWords last_words;
thread_local const Hash* blamed = nullptr;

void write_entry(const Entry& entry) { std::ignore = pwrite(watched.file, &entry, sizeof entry, 0); }
void clear_entry() { std::ignore = ftruncate(watched.file, 0); }

store::Crash crash_of(const Entry& entry) {
  store::Crash crash;
  crash.set_job(std::string(entry.job.view()));
  crash.set_incarnation(entry.incarnation);
  crash.set_cause(entry.signal == 0 ? "was killed by the kernel for want of memory"
                                    : "crashed with signal " + std::to_string(entry.signal));
  return crash;
}

void say_last_words(const Entry& entry) {
  if (last_words.is_awaited && !last_words.is_taken.exchange(true)) {
    last_words.entry = entry;
    sem_post(&last_words.call);
  }
  for (int waited_ms = 0; last_words.is_awaited && waited_ms < kMostWaitForLastWordsMs; ++waited_ms)
    poll(nullptr, 0, 1);
}

void on_fatal_signal(int signal, siginfo_t* info, void* /*context*/) {
  // A forked child has the handler too.
  if (blamed != nullptr && getpid() == watched.process) {
    const Entry entry{watched.incarnation, *blamed, signal};
    write_entry(entry);
    say_last_words(entry);
  }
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
    previous_ = crash_of(last);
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
  if (!messenger_.joinable()) return;
  sem_post(&last_words.call);
  messenger_.join();
  sem_destroy(&last_words.call);
}

void CrashRecord::set_last_words(std::function<void(const store::Crash&)> tell) {
  sem_init(&last_words.call, 0, 0);
  try {
    messenger_ = std::thread([tell = std::move(tell)] {
      sigset_t all;
      sigfillset(&all);
      pthread_sigmask(SIG_SETMASK, &all, nullptr);
      while (sem_wait(&last_words.call) != 0) continue;
      if (last_words.entry) tell(crash_of(*last_words.entry));
      last_words.is_awaited = false;
    });
    last_words.is_awaited = true;
  } catch (const std::system_error&) {
    sem_destroy(&last_words.call);  // The file still tells.
  }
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
