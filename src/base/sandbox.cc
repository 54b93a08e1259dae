#include "base/sandbox.h"

#include <fcntl.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <array>
#include <csignal>
#include <memory>

#include "base/descriptor.h"
#include "base/error.h"

namespace lazuli {
namespace {

// Whatever their arguments, these act only on the caller, its children, or a descriptor that it has.
// clang-format off
constexpr std::array kHarmlessCalls{
    SCMP_SYS(brk), SCMP_SYS(mprotect), SCMP_SYS(mremap), SCMP_SYS(munmap),
    SCMP_SYS(futex), SCMP_SYS(sched_yield), SCMP_SYS(sched_getaffinity), SCMP_SYS(getcpu), SCMP_SYS(rseq),
    SCMP_SYS(set_robust_list), SCMP_SYS(arch_prctl), SCMP_SYS(getpid), SCMP_SYS(getppid), SCMP_SYS(gettid),
    SCMP_SYS(wait4), SCMP_SYS(exit), SCMP_SYS(exit_group),
    SCMP_SYS(rt_sigaction), SCMP_SYS(rt_sigprocmask), SCMP_SYS(rt_sigreturn), SCMP_SYS(sigaltstack),
    SCMP_SYS(restart_syscall), SCMP_SYS(setitimer),
    SCMP_SYS(clock_gettime), SCMP_SYS(gettimeofday), SCMP_SYS(clock_nanosleep), SCMP_SYS(nanosleep),
    SCMP_SYS(getrandom), SCMP_SYS(getrusage), SCMP_SYS(sysinfo),
    SCMP_SYS(read), SCMP_SYS(write), SCMP_SYS(writev), SCMP_SYS(poll), SCMP_SYS(ppoll), SCMP_SYS(pipe2),
    SCMP_SYS(dup2), SCMP_SYS(close), SCMP_SYS(close_range),
    SCMP_SYS(pread64), SCMP_SYS(pwrite64), SCMP_SYS(lseek), SCMP_SYS(fstatfs), SCMP_SYS(recvmsg)};
// clang-format on

// All that fork() and pthread_create() ask for.
constexpr uint64_t kCloneFlags = CSIGNAL | CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD |
                                 CLONE_SYSVSEM | CLONE_SETTLS | CLONE_PARENT_SETTID | CLONE_CHILD_SETTID |
                                 CLONE_CHILD_CLEARTID;

void check(int result) {
  if (result < 0) throw Error("cannot make a filter of system calls: {}", system_reason(-result));
}

void add_rules(scmp_filter_ctx rules) {
  const auto allow = [&](int call, std::initializer_list<scmp_arg_cmp> conditions = {}) {
    check(seccomp_rule_add_array(rules, SCMP_ACT_ALLOW, call, conditions.size(), conditions.begin()));
  };
  check(seccomp_attr_set(rules, SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_KILL_PROCESS));
  for (const int call : kHarmlessCalls) allow(call);
  // See base/shared_pages.h.
  allow(SCMP_SYS(mmap), {{3, SCMP_CMP_MASKED_EQ, MAP_SHARED, 0}});
  allow(SCMP_SYS(madvise), {{2, SCMP_CMP_LT, MADV_HWPOISON}});
  allow(SCMP_SYS(fallocate), {{1, SCMP_CMP_EQ, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE}});
  allow(SCMP_SYS(clone), {{0, SCMP_CMP_MASKED_EQ, ~kCloneFlags, 0}});
  allow(SCMP_SYS(prctl), {{0, SCMP_CMP_EQ, PR_SET_NAME}});
  allow(SCMP_SYS(prctl), {{0, SCMP_CMP_EQ, PR_SET_PDEATHSIG}, {1, SCMP_CMP_EQ, SIGKILL}});
  // Its flags are in memory, where no filter can see them. The C library then uses clone.
  check(seccomp_rule_add_array(rules, SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(clone3), 0, nullptr));
}

}  // namespace

Sandbox::Sandbox() {
  const std::unique_ptr<void, decltype(&seccomp_release)> rules(seccomp_init(SCMP_ACT_ERRNO(EPERM)),
                                                                &seccomp_release);
  if (!rules) throw Error("cannot make a filter of system calls");
  add_rules(rules.get());
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) check(-errno);
  const Descriptor from(ends[0]);
  const Descriptor to(ends[1]);
  check(seccomp_export_bpf(rules.get(), to.get()));
  filter_.resize(BPF_MAXINSNS);
  const ssize_t bytes = read(from.get(), filter_.data(), filter_.size() * sizeof(sock_filter));
  if (bytes < 0) check(-errno);
  filter_.resize(bytes / sizeof(sock_filter));
}

void Sandbox::enter() const {
  std::vector<sock_filter> filter = filter_;
  const sock_fprog program{static_cast<uint16_t>(filter.size()), filter.data()};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0)
    throw Error("the kernel refuses a seccomp filter: {}", system_reason());
}

}  // namespace lazuli
