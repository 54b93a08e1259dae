#include "machine/side_work.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <future>
#include <system_error>
#include <thread>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "heap/heap.h"

namespace lazuli::machine {
namespace {

constexpr size_t kReadBytes = size_t{64} << 10;

// A confined process cannot signal its child. So the child looks now and then whether its pipe has a reader.
void end_when_unwanted() {
  std::signal(SIGALRM, [](int /*number*/) {
    if (pollfd pipe{STDOUT_FILENO, 0, 0}; poll(&pipe, 1, 0) > 0) _exit(1);
  });
  sigset_t others;
  sigfillset(&others);
  sigdelset(&others, SIGALRM);
  sigprocmask(SIG_SETMASK, &others, nullptr);
  constexpr timeval kInterval{0, 2000};
  constexpr itimerval kTimer{kInterval, kInterval};
  setitimer(ITIMER_REAL, &kTimer, nullptr);
}

// The count goes first, so that a copy that dies half-way is noticed.
[[noreturn]] void serve(const std::function<std::string()>& compute, pid_t parent, int pipe) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  dup2(pipe, STDOUT_FILENO);
  closefrom(STDERR_FILENO + 1);
  end_when_unwanted();
  const std::string bytes = compute();
  ByteWriter count;
  count.word(bytes.size());
  for (std::string_view rest : {count.view(), std::string_view(bytes)}) {
    while (!rest.empty()) {
      const ssize_t written = TEMP_FAILURE_RETRY(write(STDOUT_FILENO, rest.data(), rest.size()));
      if (written < 0) _exit(1);
      rest.remove_prefix(written);
    }
  }
  _exit(0);
}

class SideThread : public SideWork {
 public:
  explicit SideThread(Compute compute) {
    const auto task = std::make_shared<std::packaged_task<std::string()>>(std::move(compute));
    bytes_ = task->get_future();
    try {
      std::thread([task] { (*task)(); }).detach();
    } catch (const std::system_error&) {
      (*task)();
    }
  }

 private:
  std::optional<std::string> take(Duration limit) override {
    return bytes_.wait_for(limit) == std::future_status::ready ? std::optional(bytes_.get()) : std::nullopt;
  }

  std::future<std::string> bytes_;
};

class SideProcess : public SideWork {
 public:
  // Throws std::system_error.
  explicit SideProcess(const Compute& compute);
  SideProcess(const SideProcess&) = delete;
  SideProcess& operator=(const SideProcess&) = delete;
  ~SideProcess() override;

 private:
  std::optional<std::string> take(Duration limit) override;

  pid_t pid_ = 0;
  Descriptor pipe_;
  std::string received_;
};

SideProcess::SideProcess(const Compute& compute) {
  std::array ends{-1, -1};
  const bool has_pipe = pipe2(ends.data(), O_CLOEXEC) == 0;
  pipe_ = Descriptor(ends[0]);
  const Descriptor other_end(ends[1]);
  const pid_t parent = getpid();
  pid_ = has_pipe ? fork() : -1;
  if (pid_ < 0) throw std::system_error(errno, std::system_category());
  if (pid_ == 0) serve(compute, parent, other_end.get());
}

SideProcess::~SideProcess() {
  pipe_.close();
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) continue;
}

std::optional<std::string> SideProcess::take(Duration limit) {
  pollfd ready{pipe_.get(), POLLIN, 0};
  const Time end = now() + limit;
  const timespec timeout{limit / 1s, limit % 1s / 1ns};
  while (now() < end && ppoll(&ready, 1, &timeout, nullptr) > 0) {
    std::array<char, kReadBytes> buffer;
    const ssize_t size = read(pipe_.get(), buffer.data(), buffer.size());
    if (size <= 0) throw heap::OutOfMemory("out of memory: the process for a long operation has died");
    received_.append(buffer.data(), size);
    if (received_.size() < sizeof(uint64_t)) continue;
    if (ByteReader in(received_); in.word() == received_.size() - sizeof(uint64_t)) {
      return std::move(received_.erase(0, sizeof(uint64_t)));
    }
  }
  return std::nullopt;
}

// Forked copies share it, and may die while they hold it.
pthread_mutex_t* make_shared_mutex() {
  void* memory =
      mmap(nullptr, sizeof(pthread_mutex_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw heap::OutOfMemory("out of memory: no room for a long operation");
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  auto* mutex = static_cast<pthread_mutex_t*>(memory);
  pthread_mutex_init(mutex, &attributes);
  return mutex;
}

}  // namespace

std::unique_ptr<SideWork> SideWork::in_thread(Compute compute) {
  return std::make_unique<SideThread>(std::move(compute));
}

std::unique_ptr<SideWork> SideWork::in_process(const Compute& compute) {
  try {
    return std::make_unique<SideProcess>(compute);
  } catch (const std::system_error&) {
    return in_thread(compute);
  }
}

SideWork::Compute SideWork::in_turn(Compute compute) {
  static pthread_mutex_t* const turn = make_shared_mutex();
  return [compute = std::move(compute)] {
    if (pthread_mutex_lock(turn) == EOWNERDEAD) pthread_mutex_consistent(turn);
    const absl::Cleanup pass_on = [] { pthread_mutex_unlock(turn); };
    return compute();
  };
}

std::optional<std::string> SideWork::wait(Duration limit) {
  const Time start = now();
  std::optional<std::string> bytes = take(limit);
  waited_ += now() - start;
  return bytes;
}

}  // namespace lazuli::machine
