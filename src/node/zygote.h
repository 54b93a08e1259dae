// The process that forks a node's workers. It is itself forked before the node reads the cluster's key, so no
// worker has ever held that. It confines each worker before that runs, and ends them all with the node. A
// worker that runs needs nothing from it. One thread.
//
// A worker leads a group of processes that none of its children can leave. It stays a zombie until end(), so
// its id names no other process meanwhile.
#pragma once

#include <spdlog/common.h>
#include <sys/types.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <span>

#include "base/descriptor.h"

namespace lazuli::node {

class Zygote {
 public:
  using Ticket = uint64_t;

  struct News {
    // After kUngated, the worker may have children at any time.
    enum class Kind : uint8_t { kStarted, kRefused, kExited, kSignalled, kGated, kUngated };

    Ticket ticket = 0;
    Kind kind{};
    int number = 0;   // The process's id, errno, the exit code or the signal.
    Descriptor gate;  // With kGated, unless this process had no room for it: see CloneGate.
  };

  // The process must have one thread, and no secret. Throws Error.
  explicit Zygote(spdlog::level::level_enum log_level);
  Zygote(const Zygote&) = delete;
  Zygote& operator=(const Zygote&) = delete;
  ~Zygote();

  // Call it first. Throws Error, with the reason, unless a confined worker can run here.
  void await_readiness();
  // To `log`, it writes lines that begin with their level. The rest are as for worker::run_worker().
  Ticket start(const Descriptor& memory, const Descriptor& bell, const Descriptor& log,
               const Descriptor& files, const Descriptor& disk);
  // Kills the worker and its children.
  void end(Ticket ticket);
  // In case somebody has stopped it.
  void rouse() const;
  // Throws std::system_error if the zygote has died.
  std::optional<News> take_news();
  [[nodiscard]] bool holds_news() const { return !news_.empty(); }
  [[nodiscard]] pid_t pid() const { return pid_; }
  // Readable when more has come.
  [[nodiscard]] const Descriptor& descriptor() const { return socket_; }

 private:
  void ask(Ticket ticket, std::span<const int> descriptors);
  bool receive();

  Descriptor socket_;
  pid_t pid_ = 0;
  Ticket last_ticket_ = 0;
  std::deque<News> news_;
};

}  // namespace lazuli::node
