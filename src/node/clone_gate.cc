#include "node/clone_gate.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <utility>

#include "machine/side_turn.h"

namespace lazuli::node {
namespace {

// That of a snapshot, and some that have been given up and are about to end.
constexpr size_t kMostWriters = 3;

}  // namespace

// The Sandbox follows, and sees to calls of other architectures.
Descriptor CloneGate::enter() {
  auto filter = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clone, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
      // The children of one that ignores SIGCHLD would vanish with their processor time.
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_rt_sigaction, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SIGCHLD, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
  const sock_fprog program{filter.size(), filter.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  Descriptor calls(static_cast<int>(
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program)));
  // Before Linux 5.5, a call could be refused but not allowed.
  seccomp_notif_resp to_nobody{.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  if (ioctl(calls.get(), SECCOMP_IOCTL_NOTIF_SEND, &to_nobody) != 0 && errno != ENOENT) calls.close();
  return calls;
}

CloneGate::CloneGate(Descriptor calls, pid_t worker, size_t evaluators)
    : calls_(std::move(calls)),
      group_(worker),
      // The thread of an operation may still be ending when that of the next begins.
      most_threads_((1 + kMostWriters) * evaluators + 2 * machine::SideTurn::most_at_once(evaluators)),
      most_children_(kMostWriters + machine::SideTurn::most_at_once(evaluators)) {}

bool CloneGate::answer() {
  seccomp_notif call{};
  if (ioctl(calls_.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) return false;
  const bool is_fork = (call.data.args[0] & CLONE_THREAD) == 0;
  const bool is_allowed =
      (!is_fork || group_.is_thread_of_leader(static_cast<pid_t>(call.pid))) && has_room(is_fork);
  seccomp_notif_resp reply{.id = call.id};
  if (is_allowed) {
    reply.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
  } else {
    reply.error = -EAGAIN;
  }
  // It fails if a signal has interrupted the call, which then comes again.
  if (ioctl(calls_.get(), SECCOMP_IOCTL_NOTIF_SEND, &reply) != 0 || !is_allowed) return false;
  ++threads_;
  if (is_fork) ++children_;
  return is_fork;
}

bool CloneGate::has_room(bool is_fork) {
  const auto fits = [&] { return threads_ < most_threads_ && (!is_fork || children_ < most_children_); };
  if (fits()) return true;
  if (children_ > group_.children()) {
    group_.find_children();
  } else {
    group_.forget_ended_children();
  }
  children_ = group_.children();
  threads_ = group_.threads();
  return fits();
}

}  // namespace lazuli::node
