#include "machine/side_work.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <csignal>
#include <future>
#include <system_error>
#include <thread>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/processor_time.h"
#include "base/shared_pages.h"

namespace lazuli::machine {
namespace {

constexpr size_t kReadBytes = size_t{64} << 10;

// What a forked copy shares with its parent.
struct Page {
  std::atomic<bool> is_unwanted = false;
  std::atomic<Duration> processor_time{};
};

std::atomic<Duration::rep> forked_time = 0;

// A confined process cannot signal its child, and a snapshot's writer may keep their pipe open. So the child
// looks at the page now and then.
void end_when_unwanted(Page& its_page) {
  static Page* page = nullptr;
  page = &its_page;
  std::signal(SIGALRM, [](int /*number*/) {
    if (page->is_unwanted) _exit(1);
    page->processor_time = process_processor_time();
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
[[noreturn]] void serve(const std::function<std::string()>& compute, pid_t parent, int pipe,
                        Page& page) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  dup2(pipe, STDOUT_FILENO);
  closefrom(STDERR_FILENO + 1);
  end_when_unwanted(page);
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
  SideThread(Compute compute, std::unique_ptr<SideTurn> turn) {
    // The operands and the turn go when the work ends, though nobody may ever come for the bytes.
    const auto task = std::make_shared<std::packaged_task<std::string()>>(
        [compute = std::move(compute), turn = std::move(turn)]() mutable {
          const std::unique_ptr<SideTurn> held = std::move(turn);
          return std::exchange(compute, nullptr)();
        });
    bytes_ = task->get_future();
    try {
      std::thread([task] { (*task)(); }).detach();
    } catch (const std::system_error&) {
      (*task)();
    }
  }

 private:
  std::optional<std::string> take(Duration limit, bool /*is_needed*/) override {
    return bytes_.wait_for(limit) == std::future_status::ready ? std::optional(bytes_.get()) : std::nullopt;
  }

  std::future<std::string> bytes_;
};

class SideProcess : public SideWork {
 public:
  // Takes the turn, unless it throws std::system_error.
  SideProcess(const Compute& compute, std::unique_ptr<SideTurn>& turn);
  SideProcess(const SideProcess&) = delete;
  SideProcess& operator=(const SideProcess&) = delete;
  ~SideProcess() override;

  [[nodiscard]] bool has_died() const override { return has_ended_ && !page_->is_unwanted; }
  [[nodiscard]] bool has_lost_turn() const override { return has_ended_ && page_->is_unwanted; }

 private:
  std::optional<std::string> take(Duration limit, bool is_needed) override;
  void stop();

  SharedPages::Pointer<Page> page_ = SharedPages::make<Page>();
  pid_t pid_ = 0;
  Descriptor pipe_;
  std::string received_;
  Duration counted_{};
  bool has_ended_ = false;
  std::unique_ptr<SideTurn> turn_;  // It goes first, since another thread may call stop() until then.
};

SideProcess::SideProcess(const Compute& compute, std::unique_ptr<SideTurn>& turn) {
  if (!page_) throw std::system_error(ENOMEM, std::system_category());
  std::array ends{-1, -1};
  const bool has_pipe = pipe2(ends.data(), O_CLOEXEC) == 0;
  pipe_ = Descriptor(ends[0]);
  const Descriptor other_end(ends[1]);
  const pid_t parent = getpid();
  pid_ = has_pipe ? fork() : -1;
  if (pid_ < 0) throw std::system_error(errno, std::system_category());
  if (pid_ == 0) serve(compute, parent, other_end.get(), *page_);
  turn_ = std::move(turn);
  if (turn_) turn_->let_stop([this] { stop(); });
}

SideProcess::~SideProcess() { stop(); }

void SideProcess::stop() {
  if (page_->is_unwanted.exchange(true)) return;
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) continue;
}

std::optional<std::string> SideProcess::take(Duration limit, bool is_needed) {
  if (turn_) turn_->on_awaited(is_needed);
  const Duration used = page_->processor_time;
  forked_time += (used - std::exchange(counted_, used)).count();
  pollfd ready{pipe_.get(), POLLIN, 0};
  const Time end = now() + limit;
  const timespec timeout{limit / 1s, limit % 1s / 1ns};
  while (ppoll(&ready, 1, &timeout, nullptr) > 0) {
    std::array<char, kReadBytes> buffer;
    const ssize_t size = read(pipe_.get(), buffer.data(), buffer.size());
    has_ended_ = size <= 0;
    if (has_ended_) break;
    received_.append(buffer.data(), size);
    if (received_.size() >= sizeof(uint64_t) &&
        ByteReader(received_).word() == received_.size() - sizeof(uint64_t))
      return std::move(received_.erase(0, sizeof(uint64_t)));
    if (now() >= end) break;
  }
  return std::nullopt;
}

}  // namespace

std::unique_ptr<SideWork> SideWork::in_thread(Compute compute, std::unique_ptr<SideTurn> turn) {
  return std::make_unique<SideThread>(std::move(compute), std::move(turn));
}

std::unique_ptr<SideWork> SideWork::in_process(Compute compute, std::unique_ptr<SideTurn> turn) {
  try {
    return std::make_unique<SideProcess>(compute, turn);
  } catch (const std::system_error&) {
    return in_thread(std::move(compute), std::move(turn));
  }
}

std::optional<std::string> SideWork::wait(Duration limit, bool is_needed) {
  const Time start = now();
  std::optional<std::string> bytes = take(limit, is_needed);
  waited_ += now() - start;
  return bytes;
}

Duration SideWork::forked_processor_time() { return Duration(forked_time.load()); }

}  // namespace lazuli::machine
