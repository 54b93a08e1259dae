// The transport over TCP and TLS 1.3, and the outer loop of a program.
//
// Thread safety: the thread that calls run or run_until is the process's thread. An I/O thread keeps
// connections and heartbeats going while that thread is busy. stop() and wake() may be called from any thread
// and from a signal handler. send() and flush() may be called from any thread.
//
// - A message; from a user: 1 GiB; 64 MiB.
// - Queued for one peer before senders are asked to wait; before the link breaks: 4 MiB; 2 GiB.
// - Received and not yet handled, before reading stops: 64 MiB.
// - Idle connections that a process keeps: 64, and any used within 2 s, or 0.1 s for each that is idle.
//
// A node or replica whose loop has made no progress for 5 s stops answering, so the others take it for paused
// until the loop goes on. The loop makes progress while it has a core or waits for one. So this finds a loop
// that is blocked, as on a frozen disk.
//
// A loop that spins is taken for paused too, once it has computed without coming round for 50 s, and 50 s
// more for each GiB that the process holds. If it comes round after all, that process allows twice as long
// from then on, so long work still ends.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/descriptor.h"
#include "net/config.h"
#include "net/transport.h"

namespace lazuli::net {

// Makes each link slower than it is, for benchmarks. Give every process the same values.
struct LinkEmulation {
  Duration round_trip{};
  double bytes_per_second = 0;  // For all that this process sends. 0 is unlimited.
};

inline constexpr Duration kServerStuckAfter = 5s;

struct SocketOptions {
  Credential credential;
  // Unset for a client. Port 0 picks a free port, which self() then gives.
  std::optional<Address> listen;
  // Only replicas talk to users. Any other process refuses them in the handshake.
  bool accept_users = false;
  // Refuses a caller who goes by a name that leads elsewhere: see Note [Namesakes] in switchboard.h.
  bool checks_names = false;
  // Idle connections beyond this many are closed. Those in use, watched or from clients are not.
  size_t pool_connections = 64;
  LinkEmulation emulation;
  // Once the thread that opened the transport has made no progress for this long (see watchdog.h), the I/O
  // thread stops too, so that peers take the process for paused. 0 is never: a client may wait for its input.
  Duration stuck_after{};
  // The process passes messages on for others, which keep the cores busy. So its thread never polls, and asks
  // to be woken ahead of them. Its steps must be short, and small messages leave at their end.
  bool is_relay = false;
  // Where others reach it, if that is not where it listens. It is then self().
  std::optional<Address> advertise;
  // Raise it with any incompatible change to any message.
  uint32_t wire_version = 16;
};

struct TransportCounters {
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  uint64_t open_connections = 0;
  uint64_t handshakes = 0;
  uint64_t refused_connections = 0;
  uint64_t broken_links = 0;
  uint64_t suspicions = 0;  // The breaks that silence caused.
};

class SocketTransport : public Transport {
 public:
  // Throws Error if it cannot listen.
  static std::unique_ptr<SocketTransport> open(const SocketOptions& options);

  // Process::step is called while it is readable. It must outlive every run.
  virtual void wake_on(const Descriptor& descriptor) = 0;

  // Runs the process until `done` (checked after each step), stop() or the deadline. Returns whether it is
  // done. It may be called again, with any process.
  virtual bool run_until(Process& process, const std::function<bool()>& done, Time deadline) = 0;
  void run(Process& process) {
    run_until(process, [] { return false; }, kNever);
  }
  // Ends the current run, or the next if there is none.
  virtual void stop() = 0;
  // Waits until all that was sent has been handed to the kernel, or the time is up. Call it before exiting.
  virtual void flush(Duration limit) = 0;

  // Why the link to an address last broke, for people: "connection refused", "it speaks wire version 2, ...".
  // Empty if it is up or has never broken.
  [[nodiscard]] virtual std::string last_failure(const Address& address) const = 0;
  // Safe on any thread.
  [[nodiscard]] virtual TransportCounters counters() const = 0;
};

// The address of this machine that traffic to `destination` leaves from. Sends nothing. Throws Error.
uint32_t local_ip_towards(const Address& destination);

}  // namespace lazuli::net
