#include "cli/supervisor.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/time.h"
#include "cli/exit.h"
#include "cli/process.h"

namespace lazuli::cli {
namespace {

constexpr Duration kYouth = 2s;
constexpr Duration kFirstDelay = 100ms;
constexpr Duration kLongestDelay = 10s;

struct Child {
  const Supervised* spec = nullptr;
  pid_t pid = 0;
  int runs = 0;
  Time start{};  // Of its last run, or of its next if it has no pid.
  Duration delay{};
};

class Supervisor {
 public:
  Supervisor(const std::vector<Supervised>& specs, Duration grace) : grace_(grace) {
    for (const Supervised& spec : specs) children_.push_back({&spec});
    sigemptyset(&signals_);
    for (const int number : {SIGTERM, SIGINT, SIGCHLD}) sigaddset(&signals_, number);
    std::signal(SIGCHLD, SIG_DFL);
    sigprocmask(SIG_BLOCK, &signals_, nullptr);
  }
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

  ~Supervisor() {
    signal_all(SIGTERM);
    for (const Time deadline = now() + grace_; std::ranges::any_of(children_, &Child::pid);) {
      if (now() > deadline) signal_all(SIGKILL);
      next_signal();
      for (int status = 0; reap(status) != nullptr;) continue;
    }
  }

  void run() {
    do {
      int status = 0;
      while (Child* child = reap(status)) plan_restart(*child, status);
      for (Child& child : children_) {
        if (child.pid == 0 && child.start <= now()) start(child);
      }
    } while (!asks_to_stop(next_signal()));
  }

 private:
  static bool asks_to_stop(int number) { return number == SIGTERM || number == SIGINT; }

  int next_signal() {
    const timespec limit{0, kFirstDelay.count()};
    return sigtimedwait(&signals_, nullptr, &limit);
  }

  Child* reap(int& status) {
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      const auto found = std::ranges::find(children_, pid, &Child::pid);
      if (found == children_.end()) continue;
      found->pid = 0;
      return &*found;
    }
    return nullptr;
  }

  static Duration longer(Duration delay) { return std::clamp(2 * delay, kFirstDelay, kLongestDelay); }

  // A refusal, as at a limit on processes, may pass, and is no reason to stop the other children.
  static void start(Child& child) {
    child.start = now();
    try {
      child.pid = launch({.arguments = child.spec->arguments, .signal_when_orphaned = SIGTERM});
      ++child.runs;
    } catch (const Error& error) {
      spdlog::warn("{} will be tried again: {}", child.spec->name, error.what());
      child.delay = longer(child.delay);
      child.start += child.delay;
    }
  }

  static void plan_restart(Child& child, int status) {
    const bool young = now() - child.start < kYouth;
    if (young && child.runs == 1 && WIFEXITED(status) && WEXITSTATUS(status) != 0) {
      throw ExitError(WEXITSTATUS(status), fmt::format("{} could not start", child.spec->name));
    }
    child.delay = young ? longer(child.delay) : 0s;
    child.start = now() + child.delay;
    spdlog::warn("{} ended with {} {}, and will be started again", child.spec->name,
                 WIFEXITED(status) ? "exit code" : "signal",
                 WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status));
  }

  void signal_all(int number) const {
    for (const Child& child : children_) {
      if (child.pid != 0) kill(child.pid, number);
    }
  }

  Duration grace_;
  std::vector<Child> children_;
  sigset_t signals_{};
};

}  // namespace

void supervise(const std::vector<Supervised>& children, Duration grace) { Supervisor(children, grace).run(); }

}  // namespace lazuli::cli
