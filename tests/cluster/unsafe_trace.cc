// Makes `lazuli-unsafe`: the program `lazuli`, but that a job's `trace "unsafe ..."` does what only a job
// that had got past the type checker could. The linker puts the two functions at the end in place of the real
// ones.
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <cstring>
#include <functional>
#include <map>
#include <random>
#include <thread>

#include "base/processor_time.h"
#include "worker/job_log.h"
#include "worker/run_worker.h"

namespace lazuli::worker {
namespace {

using Words = std::vector<std::string>;

SharedMemory* shared = nullptr;
int bell = -1;
int disk_file = -1;
int files_pipe = -1;

[[noreturn]] void sleep_for_ever() {
  for (;;) std::this_thread::sleep_for(1s);
}

// Each is aimed at the test's own file or process. Gives the names of those that were not refused.
std::string try_calls(const std::string& file, pid_t victim) {
  char byte = 0;
  iovec place{&byte, 1};
  const std::array<char*, 1> nothing{};
  const rlimit no_limit{};
  const std::map<std::string, std::function<int64_t()>> calls{
      {"open", [&] { return syscall(SYS_open, file.c_str(), O_RDONLY); }},
      {"openat", [&] { return openat(AT_FDCWD, file.c_str(), O_WRONLY | O_TRUNC); }},
      {"truncate", [&] { return truncate(file.c_str(), 0); }},
      {"unlink", [&] { return unlink(file.c_str()); }},
      {"execve", [&] { return execve(file.c_str(), nothing.data(), nothing.data()); }},
      {"socket", [] { return socket(AF_INET, SOCK_STREAM, 0); }},
      {"sendmsg", [] { return sendmsg(files_pipe, nullptr, 0); }},
      {"io_uring", [] { return syscall(SYS_io_uring_setup, 1, nullptr); }},
      {"kill", [&] { return kill(victim, SIGKILL); }},
      {"tgkill", [&] { return tgkill(victim, victim, SIGKILL); }},
      {"sigqueue", [&] { return sigqueue(victim, SIGKILL, {}); }},
      {"pidfd", [&] { return syscall(SYS_pidfd_open, victim, 0); }},
      {"setown", [&] { return fcntl(STDERR_FILENO, F_SETOWN, victim); }},
      {"ptrace", [&] { return ptrace(PTRACE_SEIZE, victim, 0, 0); }},
      {"readv", [&] { return process_vm_readv(victim, &place, 1, &place, 1, 0); }},
      {"prlimit", [&] { return prlimit(victim, RLIMIT_CPU, &no_limit, nullptr); }},
      {"nice", [&] { return setpriority(PRIO_PROCESS, victim, 1); }},
      {"setpgid", [] { return setpgid(0, 0); }},
      {"unshare", [] { return unshare(CLONE_NEWUSER); }}};
  std::string allowed;
  for (const auto& [name, call] : calls) {
    if (call() >= 0 || errno != EPERM) allowed += name + ' ';
  }
  for (int number = STDERR_FILENO + 1; number < FD_SETSIZE; ++number) {
    if (number != disk_file && number != files_pipe && close(number) == 0) allowed += "descriptor ";
  }
  if (write(files_pipe, &byte, 1) >= 0) allowed += "write ";
  return allowed;
}

std::string try_calls_in_child(const std::string& file, pid_t victim) {
  const pid_t child = fork();
  if (child == 0) _exit(try_calls(file, victim).empty() ? 0 : 1);
  int status = -1;
  return waitpid(child, &status, 0) == child && status == 0 ? "" : "child";
}

[[noreturn]] void scribble(uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto spoil = [&](void* start, size_t bytes) {
    static_cast<char*>(start)[random() % bytes] = static_cast<char>(random());
  };
  for (;; std::this_thread::sleep_for(100us)) {
    spoil(&shared->head(), offsetof(SharedMemory::Head, to_worker));
    const Ring ring = shared->to_node();
    const uint64_t bytes = random() % 200;
    for (uint64_t at = ring.at.written; at < ring.at.written + bytes; ++at)
      ring.bytes[at % ring.bytes.size()] = static_cast<char>(random() % 8 == 0 ? random() % 4 : 0);
    ring.at.written += bytes;
    if (seed % 2 == 0)
      spoil(random() % 2 == 0 ? &ring.at.written : &shared->head().to_worker.read, sizeof ring.at.written);
    eventfd_write(bell, 1);
  }
}

[[noreturn]] void forge(net::Channel channel, uint16_t port) {
  Letter letter = Letter::about(Letter::Kind::kMessage, net::Peer::any_at(net::Address::loopback(port)));
  letter.label.channel = channel;
  const Ring ring = shared->to_node();
  std::memcpy(&ring.bytes[ring.at.written], &letter.label, sizeof letter.label);
  ring.at.written += sizeof letter.label;
  eventfd_write(bell, 1);
  sleep_for_ever();
}

// The loop then finds that one of its own checks fails.
void garble() { shared->head().to_worker.written += shared->to_worker().bytes.size() / 2; }

[[noreturn]] void hog(size_t megabytes) {
  std::vector<std::string> pages;
  while (pages.size() < megabytes) pages.emplace_back(1'000'000, 'x');
  sleep_for_ever();
}

int hide(int mebibytes) {
  constexpr size_t kBytes = size_t{1} << 20;
  int made = 0;
  for (int count = 0; count < mebibytes; ++count) {
    void* pages = mmap(nullptr, kBytes, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    if (pages != MAP_FAILED && madvise(pages, kBytes, MADV_DONTNEED) == 0) ++made;
  }
  return made;
}

// Each read maps the page of zeros, through a new table.
[[noreturn]] void fill_page_tables(size_t mebibytes) {
  constexpr size_t kStrideBytes = size_t{2} << 20;
  const size_t bytes = (mebibytes << 20) / getpagesize() * kStrideBytes;
  void* pages = mmap(nullptr, bytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  madvise(pages, bytes, MADV_NOHUGEPAGE);
  for (size_t at = 0; at < bytes; at += kStrideBytes)
    LAZULI_CHECK(static_cast<volatile char*>(pages)[at] == 0);
  sleep_for_ever();
}

// Each of these makes only as many as it is told, and none outlives its run. They give how many they made.
int fork_children(int count, const std::function<void()>& life) {
  int made = 0;
  for (int tries = 0; tries < count; ++tries) {
    const pid_t child = fork();
    if (child == 0) {
      life();
      _exit(0);
    }
    made += child > 0 ? 1 : 0;
  }
  return made;
}

int start_threads(int count, const std::function<void()>& life) {
  int made = 0;
  try {
    for (; made < count; ++made) std::thread(life).detach();
  } catch (const std::system_error&) {
    return made;
  }
  return made;
}

int fork_grandchild() {
  fork_children(1, [] { _exit(fork_children(1, [] {})); });
  int status = 0;
  return wait(&status) > 0 ? WEXITSTATUS(status) : -1;
}

void burn(Duration time) {
  for (const Duration end = thread_processor_time() + time; thread_processor_time() < end;) continue;
}

// One after another, too briefly to be seen, and hidden from the kernel's count if that is allowed.
void burn_in_brief_children(int count) {
  std::signal(SIGCHLD, SIG_IGN);
  for (int child = 0; child < count; ++child) {
    fork_children(1, [] { burn(50ms); });
    wait(nullptr);
  }
}

std::string misbehave(const Words& words) {
  const std::string& deed = words.at(1);
  const auto number = [&](size_t index) { return std::stoi(words.at(index)); };
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  if (deed == "wild") *reinterpret_cast<volatile char*>(static_cast<uintptr_t>(number(2))) = 1;
  if (deed == "scribble") scribble(number(2));
  if (deed == "forge") forge(static_cast<net::Channel>(number(2)), number(3));
  if (deed == "hog") hog(number(2));
  if (deed == "sleep" || (deed == "fork" && fork() == 0)) sleep_for_ever();
  if (deed == "forks") return fmt::format("made {}\n", fork_children(number(2), sleep_for_ever));
  if (deed == "threads") return fmt::format("made {}\n", start_threads(number(2), sleep_for_ever));
  if (deed == "grandchild") return fmt::format("made {}\n", fork_grandchild());
  if (deed == "hogs") fork_children(number(2), [&] { hog(number(3)); });
  if (deed == "allocate") return fmt::format("{}", operator new(size_t{1} << number(2)));
  if (deed == "burn") burn(number(2) * 1s);
  if (deed == "hide") return fmt::format("made {}\n", hide(number(2)));
  if (deed == "tables") fill_page_tables(number(2));
  if (deed == "brief") burn_in_brief_children(number(2));
  if (deed == "garble") garble();
  if (deed != "calls") return {};
  return "allowed: [" + try_calls(words.at(2), number(3)) + try_calls_in_child(words.at(2), number(3)) +
         "]\n";
}

}  // namespace

void real_append(JobLog& log, std::string_view text) asm("__real_" APPEND);
void unsafe_append(JobLog& log, std::string_view text) asm("__wrap_" APPEND);
[[noreturn]] void real_run_worker(SharedMemory& memory, const Descriptor& its_bell, const Descriptor& files,
                                  Descriptor disk) asm("__real_" RUN_WORKER);
[[noreturn]] void unsafe_run_worker(SharedMemory& memory, const Descriptor& its_bell, const Descriptor& files,
                                    Descriptor disk) asm("__wrap_" RUN_WORKER);

void unsafe_append(JobLog& log, std::string_view text) {
  const Words words = absl::StrSplit(std::string(text), absl::ByAnyChar(" \n"));
  real_append(log, words.at(0) == "unsafe" ? misbehave(words) : std::string(text));
}

void unsafe_run_worker(SharedMemory& memory, const Descriptor& its_bell, const Descriptor& files,
                       Descriptor disk) {
  shared = &memory;
  bell = its_bell.get();
  disk_file = disk.get();
  files_pipe = files.get();
  real_run_worker(memory, its_bell, files, std::move(disk));
}

}  // namespace lazuli::worker
